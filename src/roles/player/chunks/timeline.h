// A player's subscriptions, whose ranges meet on the stream's timeline. See
// journal/rendition-switch.md.
#pragma once

#include <map>
#include <memory>

#include "roles/player/chunks/subscription.h"
#include "roles/player/fog/fog_sources.h"

namespace fogrelay::player {

// There is one subscription, and during a switch also the previous one, which ends at the keyframe
// where the current one starts. The current one releases nothing until the previous one has
// released or logged every chunk, so no moment plays twice and none is omitted without a record.
class Timeline {
 public:
  // The references must outlive *this.
  Timeline(const ClusterInfo& cluster, const PlayerHooks& hooks, Network& network, Random& random,
           PlaybackLog& log);

  // Replaces a subscription that has released nothing.
  void select_track(TimePoint now, TrackId track_id);
  // Ends the current subscription at the keyframe of `offer`, and starts that of its track there.
  // Requires that there is no previous one, and that playback has not passed the keyframe.
  void switch_track(TimePoint now, const TrackSwitch& offer, TimePoint receive_time, Duration rtt);
  // The output learns it before the first chunk, skip or gap of the current subscription.
  void set_rendition(const RenditionChange& rendition) { log_.set_rendition(rendition); }
  // Returns the stripe, if `packet` completes one of the current track.
  std::optional<Stripe> handle_edge_stripe(TimePoint now, EdgeConnection& edge,
                                           const StripePacket& packet);
  // Ignores `packet` unless it is of an ended fog subscription.
  void handle_retired_stripe(TimePoint now, const StripePacket& packet);
  // No chunk of the current track from `end_sequence` on is played or logged after this call.
  void set_match_end(TimePoint now, SequenceNumber end_sequence);
  // Requires set_match_end.
  [[nodiscard]] bool has_unreleased_chunks() const;
  // Plays the verified chunks whose deadlines may have passed, and logs the missing ones before.
  void release_overdue_chunks(TimePoint now);
  // Calls release_overdue_chunks, and leaves the log at the position of the last switch.
  void end_session(TimePoint now);
  // Logs the remaining chunks of the match as skips.
  void end_match(TimePoint now);
  // See PlaybackLog::update_index.
  void handle_index_update(TimePoint now, const IndexUpdate& update,
                           std::span<const Key256> origin_keys);
  // The first one is for the current track.
  [[nodiscard]] std::vector<IndexRequest> make_index_requests() const;
  // True if the player has missed chunks, and no edge with the stream answers.
  [[nodiscard]] bool needs_relayed_index(TimePoint now) const;
  // A sequence number of the current track within the match, at or before the playback position.
  // It is not set until an edge has named a chunk.
  [[nodiscard]] SequenceNumber find_match_position() const;
  // A player without an admission plays nothing, but logs the chunks that it still receives.
  void set_suspended(bool is_suspended);
  // Call when the indices of the edges change.
  void forget_repairs();
  // Plays, skips and logs what is due.
  void run_tick(TimePoint now);

  [[nodiscard]] Subscription& get_current() const { return *current_.subscription; }
  [[nodiscard]] Subscription* find_previous() const { return previous_.subscription.get(); }
  // These two are of the current subscription.
  [[nodiscard]] StreamInfo& get_stream() const { return get_current().get_stream(); }
  [[nodiscard]] ChunkAssembler& get_assembler() const { return get_current().get_assembler(); }
  [[nodiscard]] FogSources& get_fog() { return fog_; }
  // The age of the current subscription's last ready chunk, or else the time since its start.
  [[nodiscard]] Duration get_playback_delay(TimePoint now) const;
  // Of the known chunks of both subscriptions.
  [[nodiscard]] std::uint32_t count_missing_stripes() const;
  [[nodiscard]] PlaybackLog& get_log() const { return log_; }
  // These three cover all subscriptions of the session.
  [[nodiscard]] const PlaybackCounters& get_counters() const { return log_.get_counters(); }
  [[nodiscard]] AssemblyCounters sum_assembly_counters() const;
  [[nodiscard]] bool has_released() const { return sum_assembly_counters().has_released(); }
  [[nodiscard]] bool has_switched() const { return has_switched_; }
  // The newest chunk of a track that the player has left, of which it may have discarded stripes.
  [[nodiscard]] SequenceNumber get_discarded_sequence(TrackId track_id) const;

 private:
  struct Segment {
    std::unique_ptr<Subscription> subscription;
    std::optional<SequenceNumber> gap_sequence;  // Its track stopped there.
    std::optional<SequenceNumber> match_end_sequence;
  };

  struct LeftTrack {
    StripeReceiver receiver;
    SequenceNumber discarded_sequence;
  };

  // A fog node's stripe of a track that the player has left, and may return to.
  struct LeftStripe {
    TimePoint receive_time;
    StripeHeader header;
    Bytes data;
    std::uint64_t node_id = 0;
  };

  // Makes the current segment the previous one.
  void append_segment(TimePoint now, TrackId track_id, SequenceNumber start_sequence = {});
  void finish_previous(TimePoint now);
  void add_left_stripe(TimePoint now, const Stripe& stripe, std::uint64_t node_id);

  const ClusterInfo& cluster_;
  const PlayerHooks& hooks_;
  PlaybackLog& log_;
  Segment previous_;
  Segment current_;
  std::map<TrackId, LeftTrack> left_tracks_;
  std::vector<LeftStripe> left_stripes_;
  FogSources fog_;  // They serve the current subscription.
  TimePoint switch_time_;
  TimePoint start_time_;  // When the current subscription last lacked its start.
  AssemblyCounters earlier_counters_;
  bool has_switched_ = false;
  bool is_suspended_ = false;
};

}  // namespace fogrelay::player
