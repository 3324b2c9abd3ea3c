#include "roles/player/renditions/step_down_policy.h"

namespace fogrelay::player {
namespace {

// All are shares of the playout deadline. From either of these two on, a switch has no time to
// spare: the first is of a held keyframe, and the second of the playback delay.
constexpr double due_age_ratio = 0.625;
constexpr double due_delay_ratio = 0.6;
constexpr double min_blocked_ratio = 0.25;  // Below this playback delay, the supply still suffices.
// Of the playback delay and the edge's queue together. Both overstate the wait by up to a chunk.
constexpr double max_arrival_ratio = 1.25;

}  // namespace

bool must_step_down(const SupplyOutlook& outlook, Duration playout_deadline) {
  if (outlook.loss_count == 0) return false;
  // The edge refuses all its players, and has no CPU time for their further requests.
  if (outlook.is_offer_refusal_in_force && outlook.lacks_stripes && outlook.can_step_down_unasked &&
      !outlook.has_recent_stall) {
    return true;
  }
  // Otherwise the player waits as long as it can, for its sources or for another edge.
  const Duration delay = outlook.playback_delay;
  if (delay <= scale_duration(playout_deadline, due_delay_ratio) &&
      outlook.held_keyframe_age.value_or(0us) <= scale_duration(playout_deadline, due_age_ratio)) {
    return false;
  }
  const bool is_refused = outlook.is_offer_refusal_in_force || outlook.is_grant_refused;
  if (is_refused && outlook.lacks_stripes &&
      delay > scale_duration(playout_deadline, min_blocked_ratio))
    return outlook.loss_count > 1 || delay > playout_deadline / 2;
  // What the edge has granted would arrive after the deadline.
  return (is_refused || outlook.is_repair_refused) && outlook.held_keyframe_age &&
         outlook.is_blocked &&
         delay + outlook.edge_queue_delay > scale_duration(playout_deadline, max_arrival_ratio);
}

}  // namespace fogrelay::player
