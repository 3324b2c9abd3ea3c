#include "media/ingest/program_splitter.h"

#include <fmt/format.h>

namespace fogrelay::ingest {

InputPipeline& ProgramSplitter::add_pipeline(std::function<void(const InputData&)> handle_input,
                                             std::optional<std::uint16_t> program_number) {
  return pipelines_.emplace_back(std::move(handle_input), program_number);
}

void ProgramSplitter::add_bytes(TimePoint now, const std::string& sender_name, ByteView bytes) {
  for (InputPipeline& pipeline : pipelines_) {
    pipeline.add_bytes(now, qualify_name(sender_name, pipeline), bytes);
  }
}

void ProgramSplitter::add_frames(TimePoint now, const std::string& sender_name, ByteView packets) {
  for (InputPipeline& pipeline : pipelines_) {
    pipeline.add_frames(now, qualify_name(sender_name, pipeline), packets);
  }
}

void ProgramSplitter::add_datagram(TimePoint now, const std::string& sender_name,
                                   ByteView datagram) {
  for (InputPipeline& pipeline : pipelines_) {
    pipeline.add_datagram(now, qualify_name(sender_name, pipeline), datagram);
  }
}

void ProgramSplitter::handle_timeout(TimePoint now) {
  for (InputPipeline& pipeline : pipelines_) pipeline.handle_timeout(now);
}

void ProgramSplitter::remove_sender(const std::string& sender_name) {
  for (InputPipeline& pipeline : pipelines_) {
    pipeline.remove_sender(qualify_name(sender_name, pipeline));
  }
}

TimePoint ProgramSplitter::get_eviction_rank(const std::string& sender_name) const {
  TimePoint rank = infinite_past;
  for (const InputPipeline& pipeline : pipelines_) {
    rank = std::max(rank, pipeline.get_eviction_rank(qualify_name(sender_name, pipeline)));
  }
  return rank;
}

void ProgramSplitter::collect_metrics(MetricSink& sink) const {
  for (const InputPipeline& pipeline : pipelines_) pipeline.collect_metrics(sink);
}

std::string ProgramSplitter::qualify_name(const std::string& sender_name,
                                          const InputPipeline& pipeline) const {
  if (pipelines_.size() == 1) return sender_name;
  return fmt::format("{} (program {})", sender_name, pipeline.get_program_number().value_or(0));
}

}  // namespace fogrelay::ingest
