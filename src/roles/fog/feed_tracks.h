// What a fog node knows of each track, and which tracks it has itself fed.
#pragma once

#include <map>

#include "base/map_lookup.h"
#include "roles/fog/feed_gaps.h"
#include "roles/fog/index_relay.h"

namespace fogrelay::fog {

struct FeedTrack {
  TrackId id;
  bool is_live = false;  // Statuses list it.
  TimePoint listing_time = infinite_past;
  double stripe_rate = 0;  // Planned wire bytes per second.
  Duration chunk_interval = 100ms;
  SequenceNumber latest_sequence;  // Received or reported.
  FeedGaps gaps;
  TimePoint data_time = infinite_past;     // When the highest chunk arrived.
  TimePoint advance_time = infinite_past;  // When latest_sequence last rose.
  TimePoint use_time = infinite_past;      // When it last had a subscriber.
  std::uint8_t secondary_count = 0;        // The most that a subscriber has.
  SequenceNumber start_sequence;  // If set, the next update asks for the chunks from it on.
  bool is_held = false;
  bool is_new = false;  // No edge has been asked for it yet.
};

// A node serves any track. It holds those that have subscribers, and always at least one, whose
// arrival shows that the feed works. See journal/fog-renditions.md.
class FeedTracks {
 public:
  explicit FeedTracks(TrackId initial_id);

  // Returns true if `status` names a new chunk of the primary track.
  bool handle_status(TimePoint now, const FeedStatus& status);
  // Call regularly for each track with subscribers, and then select_tracks.
  void record_use(TimePoint now, TrackId id) { tracks_.at(id).use_time = now; }
  // Returns true if the track's feed must grow. `start_sequence` may be unset.
  bool extend_feed(TrackId id, std::uint8_t secondary_count, SequenceNumber start_sequence);
  // Returns true if the held tracks have changed.
  [[nodiscard]] bool select_tracks(TimePoint now);

  // The held track with the highest rate.
  [[nodiscard]] FeedTrack& get_primary() { return *primary_; }
  [[nodiscard]] const FeedTrack& get_primary() const { return *primary_; }
  [[nodiscard]] const FeedTrack* find_track(TrackId id) const { return find_value(tracks_, id); }
  [[nodiscard]] std::map<TrackId, FeedTrack>& get_tracks() { return tracks_; }
  [[nodiscard]] const std::map<TrackId, FeedTrack>& get_tracks() const { return tracks_; }
  [[nodiscard]] std::size_t get_held_count() const { return held_count_; }
  // The highest stripe rate of a live track, which is the size of a slot. It is 0 until an edge has
  // answered.
  [[nodiscard]] double get_slot_rate() const { return slot_rate_; }
  [[nodiscard]] TrackId get_slot_track_id() const { return slot_track_id_; }
  // When an edge last reported FeedStatus::may_have_starved_players.
  [[nodiscard]] TimePoint get_starvation_time() const { return starvation_time_; }
  // Those of the next update.
  [[nodiscard]] std::vector<SubstituteRequest>& get_substitute_requests() {
    return substitute_requests_;
  }
  [[nodiscard]] IndexRelay& get_index_relay() { return index_relay_; }
  [[nodiscard]] const IndexRelay& get_index_relay() const { return index_relay_; }

 private:
  void update_track(TimePoint now, const TrackStatus& status);

  std::map<TrackId, FeedTrack> tracks_;  // None is ever removed.
  FeedTrack* primary_;
  std::size_t held_count_ = 1;
  double slot_rate_ = 0;
  TrackId slot_track_id_;
  TimePoint status_time_ = infinite_past;
  TimePoint starvation_time_ = infinite_past;
  std::vector<SubstituteRequest> substitute_requests_;
  IndexRelay index_relay_;
};

}  // namespace fogrelay::fog
