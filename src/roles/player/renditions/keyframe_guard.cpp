#include "roles/player/renditions/keyframe_guard.h"

namespace fogrelay::player {
namespace {

// The delay of the output must not alternate with the load of the edge.
constexpr Duration guard_duration = 60s;

// These bound the age of a held keyframe, as shares of the playout deadline. The first is a delay
// of every interval, so it covers only the time that a player needs to notice a silent source.
constexpr double max_calm_age_ratio = 0.25;
constexpr double max_risk_age_ratio = 0.8;
// A power cut takes adjacent nodes, so from this many sites on, one of 20% takes all nodes of a
// site. No node then sends substitutes, and the edges can finish only the end of an interval.
constexpr std::size_t min_regional_site_count = 5;
constexpr double max_regional_age_ratio = 0.6;

}  // namespace

void KeyframeGuard::handle_hold_request(TimePoint now) { end_time_ = now + guard_duration; }

void KeyframeGuard::update_hold(const HeldKeyframe& keyframe, std::size_t site_count) {
  const double max_age_ratio = keyframe.is_at_risk                     ? max_risk_age_ratio
                               : site_count >= min_regional_site_count ? max_regional_age_ratio
                                                                       : max_calm_age_ratio;
  if (keyframe.has_ready_successor ||
      keyframe.age > scale_duration(playout_deadline_, max_age_ratio)) {
    first_sequence_ = keyframe.sequence.get_next();
  }
}

}  // namespace fogrelay::player
