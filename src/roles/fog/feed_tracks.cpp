#include "roles/fog/feed_tracks.h"

#include <algorithm>
#include <utility>

namespace fogrelay::fog {
namespace {

constexpr Duration linger_duration = 2s;   // After the last subscriber.
constexpr Duration idle_timeout = 3s;      // Without a chunk, while another track has some.
constexpr Duration listing_timeout = 30s;  // It exceeds two turns of the largest catalog.

}  // namespace

FeedTracks::FeedTracks(TrackId initial_id)
    : tracks_{{initial_id, {.id = initial_id, .is_held = true}}},
      primary_(&tracks_.at(initial_id)) {}

bool FeedTracks::handle_status(TimePoint now, const FeedStatus& status) {
  const SequenceNumber previous_sequence = primary_->latest_sequence;
  status_time_ = now;
  if (status.may_have_starved_players) starvation_time_ = now;
  update_track(
      now, {status.track_id, status.latest_sequence, status.stripe_rate, status.chunk_interval});
  for (const TrackStatus& other : status.other_tracks) update_track(now, other);
  slot_rate_ = 0;
  for (auto& [id, track] : tracks_) {
    const bool is_listed_in_turn = track.is_held ? status.omits_fed_tracks : status.omits_tracks;
    track.is_live = track.listing_time == now || (track.is_live && is_listed_in_turn &&
                                                  now - track.listing_time < listing_timeout);
    if (!track.is_live || track.stripe_rate <= slot_rate_) continue;
    slot_rate_ = track.stripe_rate;
    slot_track_id_ = id;
  }
  return primary_->latest_sequence > previous_sequence;
}

void FeedTracks::update_track(TimePoint now, const TrackStatus& status) {
  if (status.chunk_interval <= 0us) return;
  FeedTrack& track = tracks_[status.track_id];
  track.id = status.track_id;
  track.listing_time = now;
  track.stripe_rate = status.stripe_rate.get_bytes_per_second();
  track.chunk_interval = status.chunk_interval;
  if (status.latest_sequence <= track.latest_sequence) return;
  track.latest_sequence = status.latest_sequence;
  track.advance_time = now;
}

bool FeedTracks::extend_feed(TrackId id, std::uint8_t secondary_count,
                             SequenceNumber start_sequence) {
  FeedTrack& track = tracks_.at(id);
  const bool has_grown = secondary_count > track.secondary_count;
  if (has_grown) track.secondary_count = secondary_count;
  if (start_sequence.is_set() &&
      (!track.start_sequence.is_set() || start_sequence < track.start_sequence)) {
    track.start_sequence = start_sequence;
  }
  return has_grown || start_sequence.is_set();
}

bool FeedTracks::select_tracks(TimePoint now) {
  TimePoint advance_time = infinite_past;
  for (const auto& [id, track] : tracks_) advance_time = std::max(advance_time, track.advance_time);
  const auto is_used = [&](const FeedTrack& track) {
    return now - track.use_time < linger_duration;
  };
  const auto get_rank = [&](const FeedTrack& track) {
    return std::tuple{track.is_live, advance_time - track.advance_time < idle_timeout,
                      is_used(track) ? track.stripe_rate : 0};
  };
  for (auto& [id, track] : tracks_) {
    if (get_rank(track) > get_rank(*primary_)) primary_ = &track;
  }
  bool has_changed = false;
  for (auto& [id, track] : tracks_) {
    const bool is_held = &track == primary_ || is_used(track);
    if (std::exchange(track.is_held, is_held) == is_held) continue;
    has_changed = true;
    held_count_ = is_held ? held_count_ + 1 : held_count_ - 1;
    track.is_new = is_held;
    // The position of a track that statuses list in turn is too old to resume from.
    const bool is_position_current = track.listing_time == status_time_;
    track.gaps.restart_feed(is_position_current ? track.latest_sequence : SequenceNumber{});
  }
  return has_changed;
}

}  // namespace fogrelay::fog
