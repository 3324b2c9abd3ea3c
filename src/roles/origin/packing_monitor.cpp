#include "roles/origin/packing_monitor.h"

#include <cmath>

#include "roles/origin/logging.h"

namespace fogrelay::origin {
namespace {

// Of input at the declared rate, so that the few packets of a pause do not make a window.
constexpr Duration window_duration = 2s;
constexpr std::size_t max_window_count = 30;
// The record bytes of a valid stream can exceed its stuffing by this share, which needs no alarm.
constexpr double alarm_tolerance = 0.002;

}  // namespace

PackingMonitor::PackingMonitor(const OriginConfig& config)
    : config_{config},
      expected_ratio_{uses_packing(config.cluster->settings, config.payload_alignment)
                          ? guaranteed_packing_ratio
                          : 1},
      declared_ratio_{expected_ratio_} {}

void PackingMonitor::add_chunk(const ChunkDraft& draft, const ChunkContent& content,
                               Bitrate mean_rate) {
  if (!uses_packing(config_.cluster->settings, config_.payload_alignment)) return;
  if (draft.format == TrackFormat::cmaf) {
    expected_ratio_ = declared_ratio_ = 1;
    return;
  }
  window_.duration += draft.duration;
  window_.payload_size += draft.payload.size();
  window_.sealed_payload_size += content.payload.size();
  window_.sealed_preamble_size += content.preamble.size();
  if (draft.packed) {
    window_.excess_size += static_cast<double>(content.payload.size()) -
                           (expected_ratio_ * static_cast<double>(draft.payload.size()));
  }
  const auto window_size = static_cast<double>(window_.payload_size);
  if (window_size < mean_rate.get_bytes_per_second() * to_seconds(window_duration)) return;
  const bool had_shortfall = has_shortfall();
  // Preambles do not grow when an input below the declared rate rises to that rate.
  const double declared_size =
      std::max(window_size, mean_rate.get_bytes_per_second() * to_seconds(window_.duration));
  window_ratios_.push_back(
      {.total = (static_cast<double>(window_.sealed_payload_size) / window_size) +
                (static_cast<double>(window_.sealed_preamble_size) / declared_size),
       .excess = window_.excess_size / window_size});
  if (window_ratios_.size() > max_window_count) window_ratios_.pop_front();
  window_ = {};

  declared_ratio_ = std::max(expected_ratio_, get_max_ratio(&WindowRatios::total));
  if (has_shortfall() == had_shortfall) return;
  if (had_shortfall) {
    write_log(config_, OriginLogLevel::info, "packing saves the expected share of the input again");
  } else {
    write_log(config_, OriginLogLevel::warning,
              "packing saves {:.2f}% of the input instead of at least {:.2f}%, so edges plan for a "
              "higher rate; check the encoder's continuity counters",
              100 * (1 - expected_ratio_ - get_max_ratio(&WindowRatios::excess)),
              100 * (1 - expected_ratio_));
  }
}

Bitrate PackingMonitor::get_packed_rate(Bitrate unpacked_rate) const {
  return {static_cast<std::uint64_t>(
      std::llround(static_cast<double>(unpacked_rate.bits_per_second) * declared_ratio_))};
}

bool PackingMonitor::has_shortfall() const {
  return get_max_ratio(&WindowRatios::excess) > alarm_tolerance;
}

double PackingMonitor::get_max_ratio(double WindowRatios::*ratio) const {
  return window_ratios_.empty() ? 0 : std::ranges::max(window_ratios_, {}, ratio).*ratio;
}

double PackingMonitor::get_measured_ratio() const {
  return window_ratios_.empty() ? expected_ratio_ : window_ratios_.back().total;
}

}  // namespace fogrelay::origin
