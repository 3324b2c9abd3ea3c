// Decides for how long a player holds a keyframe in case its sources fail. A played keyframe
// commits the player to its whole interval. See journal/regional-cut.md.
#pragma once

#include "base/units.h"
#include "wire/track.h"

namespace fogrelay::player {

struct HeldKeyframe {
  SequenceNumber sequence;
  Duration age{};                    // Since it reached the origin.
  bool has_ready_successor = false;  // A later keyframe is ready, and can be replaced instead.
  bool is_at_risk = false;           // The player would skip if its supply stayed as it is.
};

class KeyframeGuard {
 public:
  explicit KeyframeGuard(Duration playout_deadline) : playout_deadline_(playout_deadline) {}

  // Call for each EdgeStatus::should_hold_keyframes of the home edge.
  void handle_hold_request(TimePoint now);
  // Ends the hold of `keyframe` once it has reached its maximum age, which depends on the cluster's
  // `site_count`.
  void update_hold(const HeldKeyframe& keyframe, std::size_t site_count);
  void change_track() { first_sequence_ = {}; }

  [[nodiscard]] bool is_requested(TimePoint now) const { return now < end_time_; }
  // No earlier keyframe is held. Unset until the first hold on this track has ended.
  [[nodiscard]] SequenceNumber get_first_sequence() const { return first_sequence_; }

 private:
  Duration playout_deadline_;
  TimePoint end_time_ = infinite_past;
  SequenceNumber first_sequence_;
};

}  // namespace fogrelay::player
