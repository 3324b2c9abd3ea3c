#include "roles/origin/input_clock.h"

#include <algorithm>
#include <utility>

#include "policy/capacity.h"

namespace fogrelay::origin {
namespace {

constexpr Duration window_duration = 1s;
// The lag is stable if its minimum differs less between two windows.
constexpr Duration max_stable_change = 100ms;
constexpr Duration max_recovered_lag = 50ms;
// A timestamp starts another time base if it is this much earlier than its predecessor, or later
// than a live one.
constexpr Duration max_backward_step = 500ms;
constexpr Duration max_forward_step = 2s;
constexpr double min_burst_speed = 1.5;
constexpr Duration max_burst_deficit = 100ms;
constexpr Duration max_segment_duration = 15s;

}  // namespace

void InputClock::resume_stream(TimePoint arrival_time, MediaTime media_time) {
  if (media_time_) return;
  media_time_ = media_time;
  arrival_time_ = arrival_time;
  previous_min_lag_ = 0us;
}

Duration InputClock::add_input(TimePoint now, const InputData& input) {
  if (!input.media_time) return 0us;
  const Duration elapsed = media_time_ ? now - arrival_time_ : 0us;
  const Duration step = *input.media_time - media_time_.value_or(*input.media_time);
  media_time_ = input.media_time;
  arrival_time_ = now;
  if (window_ && now - window_->start_time >= window_duration) {
    close_window(*window_);
    window_.reset();
  }
  if (step < -max_backward_step || step > elapsed + std::max(lag_, 0us) + max_forward_step) {
    lag_ = 0us;
    is_recovering_ = false;
    window_.reset();
    return 0us;
  }

  const Duration previous_lag = get_lag();
  lag_ += elapsed - step;
  const Window window = window_.value_or(Window{now, lag_, lag_});
  window_ = {window.start_time, std::min(window.min_lag, lag_), std::max(window.max_lag, lag_)};
  const Duration budget = get_backlog_budget(settings_);
  is_recovering_ = get_lag() > (is_recovering_ ? max_recovered_lag : budget);
  burst_deficit_ = std::clamp(burst_deficit_ + scale_duration(elapsed, min_burst_speed) - step, 0us,
                              2 * max_burst_deficit);
  if (elapsed - step > budget) burst_deficit_ = 0us;  // A stall normally ends with a burst.
  return previous_lag - get_lag();
}

void InputClock::close_window(const Window& window) {
  const Duration change = window.min_lag - previous_min_lag_.value_or(window.min_lag);
  previous_min_lag_ = window.min_lag;
  if (std::chrono::abs(change) > max_stable_change) return;
  const bool has_long_burst = window.max_lag - window.min_lag > get_stream_backlog_limit(settings_);
  // A segment precedes a silence, and the burst after a stall precedes live input.
  sends_segments_ = has_long_burst && is_in_burst();
  const Duration usual_lag = has_long_burst && !sends_segments_ ? lag_ : window.max_lag;
  lag_ -= usual_lag;
  previous_min_lag_ = window.min_lag - usual_lag;
}

Duration InputClock::get_segment_duration() const {
  if (!sends_segments_ || !window_) return 0us;
  return std::min(window_->max_lag - lag_, max_segment_duration);
}

bool InputClock::is_in_burst() const { return burst_deficit_ < max_burst_deficit; }

}  // namespace fogrelay::origin
