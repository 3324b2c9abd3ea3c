// Counts a fog node's subscriptions by track, and weighs them by their stripe rates.
#pragma once

#include <cmath>
#include <functional>

#include "roles/fog/feed_tracks.h"

namespace fogrelay::fog {

inline constexpr double load_tolerance = 1e-6;  // In slots. It covers rounding errors.

struct SubscriptionCounts {
  int served = 0;
  int ending = 0;
  int needed = 0;  // These four include no ending subscription.
  int revocable = 0;
  int native = 0;      // Needed, and not on WebRTC.
  int unreported = 0;  // Needed by a player that reaches no edge.
};

class SlotUsage {
 public:
  using Kind = int SubscriptionCounts::*;

  // `tracks` must outlive *this.
  explicit SlotUsage(const FeedTracks& tracks) : tracks_(tracks) {}

  // The node must know the track.
  [[nodiscard]] SubscriptionCounts& get_counts(TrackId id) { return counts_[id]; }
  [[nodiscard]] const std::map<TrackId, SubscriptionCounts>& get_counts() const { return counts_; }
  // The sum of get_weight(track) over the subscriptions of `kind`.
  [[nodiscard]] double sum_weights(Kind kind, const auto& get_weight) const {
    double sum = 0;
    for (const auto& [id, counts] : counts_)
      sum += counts.*kind * std::invoke(get_weight, tracks_.get_tracks().at(id));
    return sum;
  }
  // The share of a slot that one stripe of `track` takes.
  [[nodiscard]] double get_size(const FeedTrack& track) const {
    return tracks_.get_slot_rate() > 0 ? track.stripe_rate / tracks_.get_slot_rate() : 1;
  }
  // In slots.
  [[nodiscard]] double get_load(Kind kind) const {
    return sum_weights(kind, [&](const FeedTrack& track) { return get_size(track); });
  }
  // The slots that the load takes in whole or in part.
  [[nodiscard]] std::uint32_t count_slots(Kind kind) const {
    return static_cast<std::uint32_t>(std::ceil(get_load(kind) - load_tolerance));
  }

 private:
  const FeedTracks& tracks_;
  std::map<TrackId, SubscriptionCounts> counts_;
};

}  // namespace fogrelay::fog
