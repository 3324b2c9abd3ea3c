#include "policy/stream_evidence.h"

#include <algorithm>

namespace fogrelay::inline policy {
namespace {

// Lets the estimate recover from a player's clock that is slow, or that has stopped for a time.
constexpr double max_clock_ratio = 1.02;
constexpr Duration max_age = 24h * 30;  // Its milliseconds fit in 32 bits.

// A modified player can send any value.
Duration clamp_age(Duration age) { return std::clamp(age, Duration{}, max_age); }

}  // namespace

StreamClaim RunningStream::make_claim(TimePoint now) const {
  const auto get_age_ms = [now](TimePoint time) {
    return static_cast<std::uint32_t>(clamp_age(now - time) / 1ms);
  };
  return {viewer_id, player_id, get_age_ms(start_time), get_age_ms(update_time)};
}

std::optional<RunningStream> StreamEvidence::add_update(TimePoint now, std::uint64_t viewer_id,
                                                        const PlayerUpdate& update,
                                                        std::optional<TimePoint> admission_time) {
  // An update may have been delayed for any time, so the player's clock dates it.
  const Duration send_time = std::max(Duration{}, update.send_time);
  const Duration elapsed = scale_duration(clamp_age(send_time - send_time_), max_clock_ratio);
  update_time_ = update_time_ == infinite_future ? now : std::min(now, update_time_ + elapsed);
  send_time_ = send_time;
  first_time_ = std::min(first_time_, update_time_);
  if (now - claim_time_ < stream_claim_interval) return std::nullopt;
  claim_time_ = now;
  // Players of earlier releases state no age.
  const bool has_age = update.session_age > 0us;
  return RunningStream{.viewer_id = viewer_id,
                       .player_id = update.player_id,
                       .start_time = has_age ? update_time_ - clamp_age(update.session_age)
                                             : admission_time.value_or(first_time_),
                       .update_time = update_time_};
}

}  // namespace fogrelay::inline policy
