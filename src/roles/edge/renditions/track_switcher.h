// Tells players where to change tracks, and reserves the capacity that a change needs.
#pragma once

#include <map>

#include "roles/edge/players/player_sessions.h"

namespace fogrelay::edge {

// The index of the highest of `stream`'s renditions whose mean rate is within `max_rate`, or of the
// lowest. A `max_rate` of zero is no limit. `excluded_ids` count as above it. The stream must have
// a rendition.
[[nodiscard]] std::size_t find_rendition_index(const EdgeStream& stream, Bitrate max_rate,
                                               std::span<const TrackId> excluded_ids = {});

// The highest live rendition within both `track` and `max_rate`, or the lowest. The stream must
// have one.
[[nodiscard]] const EdgeTrack* limit_track(const EdgeTrack& track, Bitrate max_rate,
                                           std::span<const TrackId> excluded_ids);

// Without update.exclusion, the result has only update.max_rate.
[[nodiscard]] RenditionExclusion get_exclusion(const PlayerUpdate& update);

// True if the two tracks have recently had a keyframe in common.
[[nodiscard]] bool are_aligned(const EdgeTrack& track, const EdgeTrack& target);

// A session has one track at a time. The player gives up the old one before it takes the new one,
// so neither its line nor the system carries both. See journal/rendition-switch.md.
class TrackSwitcher {
 public:
  // The references must outlive *this.
  TrackSwitcher(EdgeContext& context, PlayerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Offers `target` at each keyframe, until the player takes it or the offer ends.
  void offer_switch(TimePoint now, PeerIndex peer, const EdgeTrack& target, double edge_share = 1);
  // Starts the switch that the player's max_rate or a stopped rendition requires, and ends an offer
  // that they rule out. Returns true if it started one.
  bool apply_limits(TimePoint now, PeerIndex peer);
  // Sends a TrackSwitch if a switch is pending and its keyframe has arrived.
  void send_switch(TimePoint now, PeerIndex peer);
  // For a player whose track left the catalog before this edge started: offers the lowest rendition
  // of its stream, from which RenditionPlanner restores it. Without a recent keyframe, the offer
  // follows at the next one.
  void offer_live_track(TimePoint now, PeerIndex peer, const PlayerUpdate& update,
                        std::uint64_t stream_id);
  // Call in each tick. While the edge lacks the capacity for a loss of fog nodes, it offers every
  // player the lowest rendition at each recent keyframe, and with that refuses further direct
  // stripes. A player keeps these offers, and takes one once it lacks stripes.
  void offer_step_downs(TimePoint now);
  // The same for `peer` alone, also while the edge does not lack capacity.
  void offer_step_down(TimePoint now, PeerIndex peer);
  // True if offer_step_downs has named a keyframe from `sequence` on, which must be set, and its
  // refusal is in force.
  [[nodiscard]] bool has_offered_step_down(TimePoint now, PeerIndex peer,
                                           SequenceNumber sequence) const;
  // Call when the player names `track`. If that is a change, its direct stripes end.
  void set_track(TimePoint now, PeerIndex peer, const EdgeTrack& track);
  void cancel_switch(PeerIndex peer);
  void remove_player(PeerIndex peer);
  void push_chunk(TimePoint now, const ChunkHeader& header);
  // Call a few times per second: ends expired offers, and applies every player's limits.
  // Until the next call, players whose track has stopped may add `spare_rate` to the audience.
  void update_switches(TimePoint now, ByteRate spare_rate);

  // What offer_switch reserves: the player may need `edge_share` of a higher `target` from the
  // edge.
  [[nodiscard]] ByteRate get_reserved_rate(PeerIndex peer, const EdgeTrack& target,
                                           double edge_share = 1) const;
  // What the pending switch of `peer` has reserved.
  [[nodiscard]] ByteRate get_pending_rate(PeerIndex peer) const;
  [[nodiscard]] std::uint64_t get_switch_count() const { return switch_count_; }

 private:
  struct PendingSwitch {
    TimePoint start_time;
    bool is_required = false;
    Reservation reservation;
  };
  // Of offer_live_track.
  struct PendingOffer {
    TimePoint request_time;
    const EdgeTrack* target = nullptr;
    TrackSwitch message;
  };
  // The end of a stopped track, which the index names and the edge has not received.
  struct MissingEnd {
    SequenceNumber sequence;
    TimePoint notice_time;
  };
  // An upper bound of the origin time of the last chunk of the stopped `track` if the edge lacks
  // that chunk, and otherwise infinite_past.
  [[nodiscard]] TimePoint get_missing_end_time(TimePoint now, const EdgeTrack& track);
  // Does nothing unless the target has a recent keyframe.
  [[nodiscard]] std::vector<SwitchPosition> list_step_down_positions(TimePoint now,
                                                                     const EdgeTrack& track) const;
  void send_step_down_offers(TimePoint now, PeerIndex peer,
                             std::span<const SwitchPosition> positions);
  void send_pending_offer(TimePoint now, PeerIndex peer, const PendingOffer& offer);
  [[nodiscard]] std::uint32_t count_reserved_stripes(PeerIndex peer, const EdgeTrack& target,
                                                     double edge_share) const;
  // Otherwise it counts the switch against the spare capacity.
  [[nodiscard]] bool must_defer_switch(TimePoint now, EdgeSession& session);
  void send_switch(TimePoint now, PeerIndex peer, TimePoint min_origin_time);
  // Completes the status of `message`, which has only its start_sequence.
  void send_offer(TimePoint now, PeerIndex peer, const EdgeTrack& target, TrackSwitch message);

  EdgeContext& context_;
  PlayerSessions& sessions_;
  std::map<PeerIndex, PendingSwitch> pending_switches_;
  std::map<PeerIndex, PendingOffer> pending_offers_;
  std::map<TrackId, MissingEnd> missing_ends_;
  // By PeerIndex, during a request surge: the keyframe of the latest offer of offer_step_downs.
  std::vector<SequenceNumber> step_down_sequences_;
  TimePoint refusal_end_time_ = infinite_past;  // Of the latest offer of offer_step_downs.
  PeerIndex step_down_slice_index_ = 0;
  ByteRate spare_rate_;
  TimePoint switching_end_time_ = infinite_past;
  std::uint64_t switch_count_ = 0;
};

}  // namespace fogrelay::edge
