// The sessions of an edge's players, and what they commit the edge to.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "roles/edge/edge_context.h"
#include "roles/edge/players/held_sessions.h"

namespace fogrelay::edge {

// A session outlives its channel: unless the player has left, the edge holds the session's
// reservations for the grace period.
class PlayerSessions {
 public:
  // `context` must outlive *this.
  explicit PlayerSessions(EdgeContext& context) : context_(context) {
    sessions_.reserve(ChannelServerOptions{}.max_peer_count);  // As ChannelServer does.
  }

  using DequeueHandler = std::function<void(PeerIndex peer, const QueuePosition& position)>;
  // It is called whenever a session leaves state::Queued, or enters it again.
  void set_dequeue_handler(DequeueHandler handler) { handle_dequeue_ = std::move(handler); }

  [[nodiscard]] EdgeSession& get_session(PeerIndex peer);
  // Changes the session's state. If that ends its lease, this releases all that it has reserved.
  void apply_event(TimePoint now, PeerIndex peer, const SessionEvent& event);
  void prefetch_session(PeerIndex peer) const {
    if (peer < sessions_.size()) prefetch_object(sessions_[peer]);
  }
  // One more than the highest index that has had a session.
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  // Applies authorize_viewer to the stream of `track`. Call it before a key, a stripe or a lease of
  // `track` goes to `peer`.
  [[nodiscard]] MatchAccess authorize_track(TimePoint now, PeerIndex peer, const EdgeTrack& track,
                                            ByteView lease = {});
  // Returns nullptr if the edge does not carry the track, or the viewer may not watch it.
  [[nodiscard]] EdgeTrack* find_track(TimePoint now, PeerIndex peer, TrackId id, ByteView lease);
  // Moves the session of the sender of `update` to `peer`, from the held ones or from another
  // channel, which it closes. Returns false, with no effect, if a later update has arrived.
  // The edge must carry update.track_id, which becomes the track of a new session.
  [[nodiscard]] bool attach_session(TimePoint now, PeerIndex peer, const PlayerUpdate& update);
  // Call when the channel closes.
  void detach_session(PeerIndex peer);
  // Ends the session, and closes its channel. If the player `may_restart`, joins must leave its
  // entitlement free for the grace period.
  void handle_leave(TimePoint now, PeerIndex peer, bool may_restart);
  // Ends an admitted session of the same viewer that has recently left, or whose renewal is
  // overdue, and gives its entitlement to the waiting `peer`. Returns its new priority, or nullopt
  // if there is none, or its match has ended. A player that has run beside a session is another
  // device, and does not replace it.
  [[nodiscard]] std::optional<JoinPriority> take_over_session(TimePoint now, PeerIndex peer,
                                                              TimePoint player_start_time);
  // Ends the held sessions whose grace period is over.
  void remove_expired(TimePoint now);
  [[nodiscard]] bool is_lease_valid(TimePoint time, PeerIndex peer, ByteView lease) const;
  // True if `lease` proves a recent admission, even if it has expired.
  [[nodiscard]] bool was_admitted(TimePoint now, PeerIndex peer, ByteView lease) const;
  // Takes the admitted rendition from `lease`, even if that has expired.
  void read_admitted_track(PeerIndex peer, ByteView lease);
  // Adopts a lease from any edge. Returns true if the session now has one.
  bool adopt_lease(TimePoint now, PeerIndex peer, const EdgeTrack& track, ByteView lease);
  // While the stream does not list the admitted rendition, the current one stands in for it.
  [[nodiscard]] const EdgeTrack& get_admitted_track(const EdgeSession& session) const;
  // True if the session may get neither a repair nor a further direct stripe.
  [[nodiscard]] bool is_throttled(TimePoint now, const EdgeSession& session) const {
    return (now < session.throttle_end_time && !session.is_home) ||
           is_admitted_in_overload(session);
  }
  // Call after changing a session.
  void update_reservations(TimePoint now, PeerIndex peer);
  // Returns false, with no effect, unless the ledger has the egress beyond `kept_rate`.
  [[nodiscard]] bool try_grant_stripes(TimePoint now, PeerIndex peer, StripeMask mask,
                                       Demand demand, ByteRate kept_rate);
  void release_direct_stripes(TimePoint now, PeerIndex peer);
  // Admitted players whose channel has closed.
  [[nodiscard]] std::size_t get_held_count() const { return held_sessions_.get_lease_count(); }
  // Each session's direct_mask, by PeerIndex. It is dense because every chunk scans it.
  [[nodiscard]] const std::vector<DirectGrant>& get_direct_grants() const { return direct_grants_; }
  [[nodiscard]] std::vector<PeerIndex> list_direct_peers() const;

  // The fields of a status that do not depend on a request.
  [[nodiscard]] EdgeStatus make_status(TimePoint now, PeerIndex peer);

 private:
  // True if another edge has admitted the player during this edge's present overload.
  [[nodiscard]] bool is_admitted_in_overload(const EdgeSession& session) const;
  [[nodiscard]] Usage describe_supply(PeerIndex peer, StripeMask direct_mask) const;
  using SessionPredicate = std::function<bool(const EdgeSession&)>;
  // Ends the first session of the viewer that satisfies `is_match`, and closes its channel.
  std::optional<EdgeSession> take_session(TimePoint now, std::uint64_t viewer_id,
                                          const SessionPredicate& is_match);
  // Ends the session whose admission another edge has given to the holder of `lease`.
  void end_predecessor(TimePoint now, const Lease& lease);
  // Lets a successor have what `session` had.
  void release_to_successor(const EdgeSession& session);

  EdgeContext& context_;
  std::vector<EdgeSession> sessions_;
  std::vector<DirectGrant> direct_grants_;
  std::map<PlayerKey, PeerIndex> attached_peers_;
  HeldSessions held_sessions_;
  DequeueHandler handle_dequeue_;
  std::map<PlayerKey, TimePoint> takeover_times_;  // Of silent players, which may still run.
};

}  // namespace fogrelay::edge
