// Decides whether this edge is overloaded: its egress is saturated while players skip.
#pragma once

#include <deque>
#include <optional>

#include "policy/byte_rate.h"

namespace fogrelay::edge {

struct SkipCounts {
  double player_count = 0;
  double skipping_count = 0;
  double impaired_count = 0;  // The part of skipping_count that is silent, or has a slow line.
};

// A large audience always has impaired players, and joins and switches saturate an edge for
// moments. Impaired players therefore count only together with a lasting saturation.
class OverloadDetector {
 public:
  // Call a few times per second. `capacity` is the rate that the edge can sustain.
  void add_egress_sample(TimePoint now, std::uint64_t sent_byte_count, ByteRate capacity);
  // The edge's egress queues, or has been nearly full for two seconds.
  void record_saturation(TimePoint now) { burst_time_ = saturation_time_ = now; }
  // The edge's egress has been nearly full for a second, or may be dropping its requests.
  void record_burst(TimePoint now) { burst_time_ = now; }
  // Call at each tick, for each group of players that the edge may serve.
  void record_skips(TimePoint now, const SkipCounts& counts);

  [[nodiscard]] bool is_saturated(TimePoint now) const { return is_recent(now, burst_time_); }
  // As of the last record_skips. Returns nullopt if the edge is not overloaded.
  [[nodiscard]] std::optional<TimePoint> get_overload_start_time() const { return start_time_; }
  // What the edge could have sent besides in the last second, without a saturation.
  [[nodiscard]] ByteRate get_idle_rate() const { return idle_rate_; }

 private:
  [[nodiscard]] static bool is_recent(TimePoint now, TimePoint time) { return time > now - 2s; }

  std::deque<std::pair<TimePoint, std::uint64_t>> sent_byte_counts_;
  ByteRate idle_rate_;
  TimePoint unsaturated_time_;
  TimePoint burst_time_ = infinite_past;
  TimePoint saturation_time_ = infinite_past;
  TimePoint skip_time_ = infinite_past;
  TimePoint impairment_time_ = infinite_past;
  std::optional<TimePoint> start_time_;
};

}  // namespace fogrelay::edge
