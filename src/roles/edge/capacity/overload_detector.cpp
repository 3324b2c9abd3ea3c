#include "roles/edge/capacity/overload_detector.h"

namespace fogrelay::edge {
namespace {

constexpr double max_skipping_share = 0.005;
// With impaired players. They skip steadily, so this needs no margin for the delay of reports.
constexpr double max_impaired_share = 0.01;
constexpr double saturated_utilization = 0.9;
constexpr Duration saturation_window = 1s;
constexpr Duration max_burst_duration = 1125ms;  // Beyond the window: four samples.

}  // namespace

void OverloadDetector::add_egress_sample(TimePoint now, std::uint64_t sent_byte_count,
                                         ByteRate capacity) {
  sent_byte_counts_.emplace_back(now, sent_byte_count);
  const auto [start_time, start_count] = sent_byte_counts_.front();
  if (now - start_time < saturation_window) return;
  sent_byte_counts_.pop_front();
  const ByteRate sent_rate{static_cast<double>(sent_byte_count - start_count) /
                           to_seconds(now - start_time)};
  idle_rate_ = clamp_to_positive(capacity * saturated_utilization - sent_rate);
  if (sent_rate <= capacity * saturated_utilization) {
    unsaturated_time_ = now;
  } else if (now - unsaturated_time_ > max_burst_duration) {
    record_saturation(now);
  } else {
    record_burst(now);
  }
}

void OverloadDetector::record_skips(TimePoint now, const SkipCounts& counts) {
  if (counts.skipping_count > max_impaired_share * counts.player_count) impairment_time_ = now;
  if (counts.skipping_count - counts.impaired_count > max_skipping_share * counts.player_count)
    skip_time_ = now;
  const bool is_overloaded = (is_recent(now, skip_time_) && is_saturated(now)) ||
                             (is_recent(now, impairment_time_) && is_recent(now, saturation_time_));
  start_time_ = is_overloaded ? std::optional{start_time_.value_or(now)} : std::nullopt;
}

}  // namespace fogrelay::edge
