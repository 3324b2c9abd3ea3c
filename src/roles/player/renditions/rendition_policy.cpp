#include "roles/player/renditions/rendition_policy.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

// A switch takes two round trips, and two more if a stripe is lost.
constexpr double max_raise_delay_ratio = 0.7;
constexpr double max_fetch_ratio = 0.8;  // By this age, the first chunk must be complete.
constexpr double max_wait_ratio = 0.3;   // For the chunks before the keyframe.
// A player without video that has declined offers for this long takes a keyframe of any age.
constexpr std::int64_t max_decline_ratio = 2;

}  // namespace

RateLimit get_rate_limit(const RenditionState& state, Duration playout_deadline) {
  RateLimit limit;
  const auto add_limit = [&](Bitrate rate, SwitchReason reason = {}) {
    if (rate != Bitrate{} && (limit.max_rate == Bitrate{} || rate < limit.max_rate))
      limit = {rate, reason};
  };
  add_limit(state.ceiling, SwitchReason::ceiling);
  add_limit(state.downlink_limit, SwitchReason::slow_downlink);
  // Only the lowest rendition frees enough capacity at once for all players of a large cut.
  // A raise that fails at once shows only that the supply does not carry the higher rendition.
  const bool has_raise_failed = state.is_raise_recent && state.current_rate > state.admitted_rate;
  if (state.is_starved)
    add_limit(has_raise_failed ? state.admitted_rate : lowest_rate, SwitchReason::shortage);
  if (state.is_short)
    add_limit(state.is_raise_recent ? state.admitted_rate : lowest_rate, SwitchReason::shortage);
  // Lateness never limits a player below its entitlement, so its edge keeps the shortfall.
  if (!state.is_stable || state.playback_delay + 4 * state.rtt >
                              scale_duration(playout_deadline, max_raise_delay_ratio)) {
    add_limit(std::max(state.current_rate, state.admitted_rate));
  }
  return limit;
}

SwitchReason get_switch_reason(const RenditionState& state, const RateLimit& limit,
                               Bitrate target_rate) {
  if (target_rate > state.current_rate) {
    return target_rate > state.admitted_rate ? SwitchReason::raised : SwitchReason::restored;
  }
  return limit.excludes_rate(state.current_rate) ? limit.reason : SwitchReason::revoked;
}

bool lacks_video(const RenditionState& state, const RateLimit& limit, const OfferState& offer,
                 Duration playout_deadline) {
  return offer.has_stopped ||
         (limit.excludes_rate(state.current_rate) && offer.target_rate < state.current_rate &&
          state.playback_delay > playout_deadline);
}

OfferAnswer choose_answer(const RenditionState& state, const RateLimit& limit,
                          const OfferState& offer, Duration playout_deadline) {
  using enum OfferAnswer;
  if (offer.target_rate == Bitrate{}) return decline;
  const Duration max_age = scale_duration(playout_deadline, max_fetch_ratio);
  // Without video a player has nothing to lose, so only its request must reach the edge in time.
  if (lacks_video(state, limit, offer, playout_deadline)
          ? offer.keyframe_age + state.rtt / 2 > max_age &&
                offer.decline_duration < max_decline_ratio * playout_deadline
          : offer.keyframe_age + state.rtt > max_age) {
    return decline;
  }
  const bool has_timed_out = offer.wait_duration > scale_duration(playout_deadline, max_wait_ratio);
  if (!offer.is_usable) return has_timed_out ? decline : wait;
  if (!offer.has_stopped) {
    const SwitchReason reason = get_switch_reason(state, limit, offer.target_rate);
    // The present sources would not deliver the rest, or have the upload for it only after the
    // switch.
    if (reason == SwitchReason::slow_downlink ||
        (reason == SwitchReason::shortage && (!state.is_short || state.has_substitutes)))
      return take;
    // A narrow line has no spare capacity for the backlog with which the higher rendition starts.
    const double max_delay_ratio = state.downlink_limit == Bitrate{} ? 1 : max_raise_delay_ratio;
    // The edge may have answered a limit that has since changed.
    if (offer.target_rate > state.current_rate
            ? limit.excludes_rate(offer.target_rate) || !state.is_stable ||
                  state.playback_delay > scale_duration(playout_deadline, max_delay_ratio) ||
                  (has_timed_out && reason == SwitchReason::raised)
            : reason == SwitchReason::revoked && offer.target_rate < state.admitted_rate) {
      return decline;
    }
  }
  return offer.is_reached || has_timed_out ? take : wait;
}

}  // namespace fogrelay::player
