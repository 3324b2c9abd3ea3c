#include "policy/stream_evidence.h"

#include <algorithm>
#include <utility>

namespace fogrelay::inline policy {
namespace {

// Lets the estimate recover from a player's clock that is slow, or that has stopped for a time.
constexpr double max_clock_ratio = 1.02;
// A modified player can stop its clock. Once the updates of this many claim intervals appear
// delayed, the edge dates the session's updates by their arrival.
constexpr std::uint8_t max_delayed_claim_count = 5;
constexpr Duration max_update_delay = 1s;
constexpr Duration max_age = 24h * 30;  // Its milliseconds fit in 32 bits.

// A modified player can send any value.
Duration clamp_age(Duration age) { return std::clamp(age, Duration{}, max_age); }

}  // namespace

StreamClaim RunningStream::make_claim(TimePoint now) const {
  const auto get_age_ms = [now](TimePoint time) {
    return static_cast<std::uint32_t>(clamp_age(now - time) / 1ms);
  };
  StreamClaim result = claim;
  result.start_age_ms = get_age_ms(start_time);
  result.update_age_ms = get_age_ms(update_time);
  return result;
}

void StreamEvidence::add_update(TimePoint now, const PlayerUpdate& update) {
  // An update may have been delayed for any time, so the player's clock dates it.
  const Duration send_time = std::max(Duration{}, update.send_time);
  const Duration elapsed = scale_duration(clamp_age(send_time - send_time_), max_clock_ratio);
  const bool uses_arrival_time =
      update_time_ == infinite_future || delayed_claim_count_ == max_delayed_claim_count;
  update_time_ = uses_arrival_time ? now : std::min(now, update_time_ + elapsed);
  send_time_ = send_time;
  has_delayed_update_ |= now - update_time_ > max_update_delay;
  // The age restarts after a long absence, and is zero until the player knows of its admission.
  const TimePoint start_time = update_time_ - clamp_age(update.session_age);
  start_time_ = update.session_age > 0us ? start_time : std::min(start_time_, start_time);
  run_time_ = std::max(run_time_, update_time_);
  has_evidence_ = true;
}

void StreamEvidence::add_repair(TimePoint now, std::uint32_t stripe_count) {
  repair_count_ += stripe_count;
  start_time_ = std::min(start_time_, now);
  run_time_ = now;
  has_evidence_ = true;
}

void StreamEvidence::set_direct_count(TimePoint now, std::uint32_t stripe_count) {
  direct_duration_ += std::exchange(direct_count_, stripe_count) * (now - direct_time_);
  direct_time_ = now;
}

std::optional<RunningStream> StreamEvidence::take_claim(TimePoint now, StreamClaim claim,
                                                        Duration chunk_interval) {
  if (std::exchange(has_delayed_update_, false) && delayed_claim_count_ < max_delayed_claim_count)
    ++delayed_claim_count_;
  set_direct_count(now, direct_count_);
  const Duration duration =
      std::exchange(direct_duration_, {}) + std::exchange(repair_count_, 0) * chunk_interval;
  claim.stripe_count =
      static_cast<std::uint32_t>((duration + stream_claim_interval / 2) / stream_claim_interval);
  const bool is_running = std::exchange(has_evidence_, false) || claim.stripe_count > 0;
  if (!is_running || run_time_ == infinite_past) return std::nullopt;
  return RunningStream{claim, start_time_, run_time_};
}

}  // namespace fogrelay::inline policy
