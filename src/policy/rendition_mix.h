// How a cluster's capacity is divided among the renditions of its viewers. See
// journal/entitlements.md.
#pragma once

#include <span>

#include "policy/byte_rate.h"

namespace fogrelay::inline policy {

// The wire rate of each rendition of a stream to one player, highest first. It is not empty.
using LadderRates = std::span<const ByteRate>;

// Estimates for the whole cluster and all its streams.
struct Audience {
  ByteRate capacity;       // From get_viewer_capacity.
  ByteRate admitted_rate;  // Of the players' entitlements.
  ByteRate playing_rate;   // Of the renditions that they play or are switching to.
  ByteRate lowered_rate;   // The lowered players' part of playing_rate.
  double join_rate = 0;    // The recent increase of player_count in one second.
  double player_count = 0;
  double expected_count = 0;  // The forecast, or 0.
  double lowered_count = 0;   // They wait for capacity to return to their entitlement.
  double waiting_count = 0;   // They wait for capacity to be admitted.

  [[nodiscard]] ByteRate get_mean_entitlement() const {
    return admitted_rate / std::max(1.0, player_count);
  }
  // What the return of the lowered players to their entitlements adds to playing_rate.
  [[nodiscard]] ByteRate get_restoration_rate() const {
    return clamp_to_positive(get_mean_entitlement() * lowered_count - lowered_rate);
  }
};

// The rate that players can receive while edges keep their reserves. `edge_rate` excludes feeds.
// Each byte from fog nodes needs `cut_ratio` of reserve, and every byte `repair_ratio`.
[[nodiscard]] ByteRate get_viewer_capacity(ByteRate edge_rate, ByteRate fog_rate, double cut_ratio,
                                           double repair_ratio);

// The index of the highest rendition within `budget`, or of the lowest.
[[nodiscard]] std::size_t find_rendition(LadderRates ladder, ByteRate budget);

// The mean entitlement of further joins, between the lowest and the highest of `ladder`. Without a
// forecast it is the highest, and beyond the forecast the lowest.
[[nodiscard]] ByteRate get_join_budget(LadderRates ladder, const Audience& audience);

// The most that a join without fog nodes may take of one edge's `free_rate`. The edge has
// `direct_viewer_count` such viewers, and their share of the expected joins will be the same.
[[nodiscard]] ByteRate get_direct_entitlement(ByteRate free_rate, double direct_viewer_count,
                                              const Audience& audience);

// The rendition of the next join: one of the two around `budget`. `credit` is what earlier joins
// have left of their budgets.
[[nodiscard]] std::size_t choose_join_rendition(LadderRates ladder, ByteRate budget,
                                                ByteRate credit);

// By how much players may be raised above their entitlements, with room for the restorations and
// the next joins. If it is negative, that much is to be revoked. Joins beyond the forecast take
// `lowest_rate`.
[[nodiscard]] ByteRate get_raise_budget(const Audience& audience, ByteRate lowest_rate);

// The share of a higher rendition's stripes that a player's own fog nodes lack the slots for, if
// the switch fills the fog nodes to `fog_utilization`. See journal/fast-restoration.md.
[[nodiscard]] double get_refused_share(double fog_utilization);

// The rate that each lowered player gets if they share what is free.
[[nodiscard]] ByteRate get_restore_level(const Audience& audience);

}  // namespace fogrelay::inline policy
