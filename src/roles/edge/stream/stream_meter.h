// Derives the cost of one stripe from the stream's declared and measured rates.
#pragma once

#include <deque>

#include "policy/capacity.h"
#include "wire/coding/chunk.h"

namespace fogrelay::edge {

class StreamMeter {
 public:
  // `settings` must outlive *this.
  explicit StreamMeter(const Settings& settings) : settings_(settings) {}

  // Call for each chunk that is the newest so far.
  void add_chunk(const ChunkHeader& header, std::size_t sealed_size);
  // Call in a break, in which no chunk's header tells of a new declaration. Needs a first chunk.
  void set_declared_rate(Bitrate rate);
  // For the greater of the declared and the measured rate. Zero before the first chunk.
  [[nodiscard]] const StripeCost& get_planning_cost() const { return planning_cost_; }
  // The usual time between chunks. It exceeds the planning interval while the stream is quiet.
  [[nodiscard]] Duration get_chunk_interval() const { return chunk_interval_; }
  [[nodiscard]] bool is_above_declared_rate() const { return is_above_declared_rate_; }
  // That of a link as fast as the declared planning rate.
  [[nodiscard]] Duration get_backlog() const { return backlog_; }
  // The cost of a stripe in the last seconds over the planning cost, and at most 1.
  [[nodiscard]] double get_recent_cost_ratio() const { return recent_cost_ratio_; }

 private:
  struct Sample {
    Duration time{};  // Continues across epochs and missing chunks.
    std::uint64_t preceding_byte_count = 0;
  };
  [[nodiscard]] Bitrate measure_rate(const Sample& first, Duration tolerance) const;
  // The time since the previous chunk. `send_duration`: of the new chunk, at the declared rate.
  [[nodiscard]] Duration measure_interval(Duration origin_time, Duration send_duration);

  const Settings& settings_;
  Duration stall_credit_{};    // The part of the last stall that no burst has made up for.
  Duration burst_duration_{};  // Since that stall ended.
  std::deque<Sample> samples_;
  std::uint64_t byte_count_ = 0;
  SequenceNumber sequence_;  // These two are of the newest chunk.
  Duration origin_time_{};
  Bitrate declared_rate_;
  Duration backlog_{};
  Duration excess_time_{};  // When the stream was last above its declared rate.
  static constexpr Duration min_conformance_window = 2s;
  Duration conformance_window_ = min_conformance_window;
  double recent_cost_ratio_ = 1;
  bool is_above_declared_rate_ = false;
  StripeCost planning_cost_;
  Duration chunk_interval_{};
};

}  // namespace fogrelay::edge
