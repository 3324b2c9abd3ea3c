// An edge's players as they will be once the joins and switches in progress have ended.
#pragma once

#include "roles/edge/renditions/track_switcher.h"

namespace fogrelay::edge {

// A player that can switch. The indices are into its stream's renditions.
struct SwitchCandidate {
  PeerIndex peer = 0;
  const EdgeTrack* track = nullptr;
  TimePoint switch_time;
  std::size_t index = 0;
  std::size_t bound_index = 0;  // It goes no further.
  double edge_share = 0;        // The part of a change of its rate that falls on the edge.
  std::uint32_t direct_count = 0;
  std::uint32_t source_count = 0;  // As in EdgeSession.
  std::vector<TrackId> excluded_track_ids;

  // Of the renditions from the next one to the bound, the aligned one nearest to `level`. Returns
  // nullptr if none is aligned.
  [[nodiscard]] const EdgeTrack* find_target(ByteRate level) const;
};

struct AudienceSurvey {
  // Each list starts with the lowest rendition, and among equals with the cheapest for the edge.
  std::vector<SwitchCandidate> lowered;  // Below the entitlement, for no cause of their own.
  std::vector<SwitchCandidate> raisable;
  std::vector<SwitchCandidate> raised;
  ByteRate headroom;
  ByteRate switching_rate;  // That switches take from the edge only until they have ended.
  // The same for joins and for a burst of repairs, as far as the reserve for a cut may cover them
  // while fog slots are idle.
  ByteRate joining_rate;
  ByteRate playing_change;  // By the pending switches.
  ByteRate revoked_rate;    // Of the targets of those that go down.
  ByteRate revocable_rate;  // That players have above their entitlements.
  ByteRate lowered_rate;    // These two include the players that are returning only in part.
  std::uint32_t lowered_count = 0;
  std::uint32_t returning_count =
      0;                        // Players that have yet to take the offer of their entitlement.
  std::size_t below_count = 0;  // Players that now play below and above their admitted rendition.
  std::size_t above_count = 0;
  std::uint32_t direct_viewer_count = 0;  // Players that cannot use fog nodes.

  // `reserved_rate` is what the pending switch of `session` has reserved.
  void add_switch(const EdgeSession& session, ByteRate reserved_rate, double edge_share);
  // What further joins may take of switching_rate and joining_rate. A switch may find no fog slots
  // and keep its direct stripes, and then only a revocation can return them.
  [[nodiscard]] ByteRate get_temporary_rate() const {
    return std::min(switching_rate, revocable_rate) + joining_rate;
  }
  // True if `candidate` is at least two renditions below a raised player.
  [[nodiscard]] bool is_far_below(const SwitchCandidate& candidate) const {
    return !raised.empty() && candidate.index >= raised.back().index + 2;
  }
};

// `fog_edge_share` is the SwitchCandidate::edge_share of a player that finds fog nodes.
[[nodiscard]] AudienceSurvey survey_audience(TimePoint now, const Ledger& ledger,
                                             PlayerSessions& sessions,
                                             const TrackSwitcher& switcher,
                                             const JoinClasses& join_classes,
                                             double fog_edge_share);

}  // namespace fogrelay::edge
