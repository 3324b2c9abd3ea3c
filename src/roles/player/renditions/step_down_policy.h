// Decides whether a player would skip unless it took the lowest rendition. See
// journal/step-down-on-refusal.md.
#pragma once

#include <optional>

#include "base/units.h"

namespace fogrelay::player {

// What a player that has recently lost sources knows of its supply.
struct SupplyOutlook {
  std::size_t loss_count = 0;  // Of fog stripes.
  // Its sources, its direct stripes and the replacements that it awaits give fewer than it needs.
  // Or a stall has left a gap that a switch would replace.
  bool lacks_stripes = false;
  bool has_recent_stall = false;  // As in SourceLosses.
  bool is_blocked = false;        // The first chunk that is not ready lacks stripes.
  Duration playback_delay{};      // Of the last ready chunk, so a hold does not add to it.
  std::optional<Duration> held_keyframe_age;
  Duration edge_queue_delay{};
  bool can_step_down_unasked = false;  // It may take an offer that it has not requested.
  // The refusals of its edges: with an offer, of a request for direct stripes, and of a repair.
  bool is_offer_refusal_in_force = false;
  bool is_grant_refused = false;
  bool is_repair_refused = false;
};

[[nodiscard]] bool must_step_down(const SupplyOutlook& outlook, Duration playout_deadline);

}  // namespace fogrelay::player
