// Passes what one source receives to one InputPipeline for each track that it carries.
#pragma once

#include <deque>

#include "media/ingest/input_pipeline.h"

namespace fogrelay::ingest {

// The methods that InputPipeline also has call it for every pipeline. They are thread-safe.
class ProgramSplitter {
 public:
  // Call it before any input.
  InputPipeline& add_pipeline(std::function<void(const InputData&)> handle_input,
                              std::optional<std::uint16_t> program_number);

  void add_bytes(TimePoint now, const std::string& sender_name, ByteView bytes);
  void add_frames(TimePoint now, const std::string& sender_name, ByteView packets);
  void add_datagram(TimePoint now, const std::string& sender_name, ByteView datagram);
  void handle_timeout(TimePoint now);
  void remove_sender(const std::string& sender_name);
  [[nodiscard]] TimePoint get_eviction_rank(const std::string& sender_name) const;
  void collect_metrics(MetricSink& sink) const;

  // For a source that produces each track by itself. Indices follow the calls of add_pipeline.
  [[nodiscard]] InputPipeline& get_pipeline(std::size_t index) { return pipelines_.at(index); }

 private:
  // Names the program too, so that the log tells the pipelines of a multiplex apart.
  [[nodiscard]] std::string qualify_name(const std::string& sender_name,
                                         const InputPipeline& pipeline) const;

  std::deque<InputPipeline> pipelines_;
};

}  // namespace fogrelay::ingest
