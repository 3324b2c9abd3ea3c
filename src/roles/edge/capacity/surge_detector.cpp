#include "roles/edge/capacity/surge_detector.h"

namespace fogrelay::edge {
namespace {

constexpr Duration loss_time_constant = 1s;
constexpr Duration delay_time_constant = 100ms;
constexpr double min_lost_count = 0.08;  // For each player.
constexpr Duration min_input_delay = 20ms;
// At a full site. The offers take CPU time too, so they must precede the peak of the requests.
constexpr double max_lost_count = 3000;
constexpr Duration hold_duration = 2s;

}  // namespace

void SurgeDetector::run_tick(TimePoint now, int player_count) {
  is_input_queued_ = total_delay_ > scale_duration(min_input_delay, message_count_);
  if (lost_count_ > min_lost_count * player_count &&
      (is_input_queued_ || lost_count_ > max_lost_count * capacity_ratio_)) {
    end_time_ = now + hold_duration;
  }
  const double elapsed = to_seconds(now - std::exchange(tick_time_, now));
  lost_count_ *= std::exp(-elapsed / to_seconds(loss_time_constant));
  const double delay_weight = std::exp(-elapsed / to_seconds(delay_time_constant));
  total_delay_ = scale_duration(total_delay_, delay_weight);
  message_count_ *= delay_weight;
}

}  // namespace fogrelay::edge
