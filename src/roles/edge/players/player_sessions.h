// An edge's state for each player, and what that state commits the edge to.
#pragma once

#include <map>
#include <vector>

#include "policy/join_room.h"
#include "policy/stream_evidence.h"
#include "roles/edge/edge_context.h"
#include "roles/edge/players/join_classes.h"
#include "transport/lease_issuer.h"
#include "transport/playback_counts.h"

namespace fogrelay::edge {

inline constexpr Duration pacing_interval = 50ms;
inline constexpr Duration waiting_retry_interval = 3s;
inline constexpr Duration renewal_timeout = 3s;  // After it, a player counts as out of contact.

// Names one running player. A viewer can have several.
struct PlayerKey {
  std::uint64_t viewer_id = 0;
  std::uint64_t player_id = 0;
  auto operator<=>(const PlayerKey&) const = default;
};

// In the order of admission.
enum class JoinPriority : std::uint8_t {
  reserved_restart,  // A viewer's new process, for which the edges have held the bandwidth.
  rejoin,            // A running player whose earlier session has ended.
  restart,
  first_join,
};

struct QueuePosition {
  JoinPriority priority = JoinPriority::first_join;
  TimePoint start_time = infinite_future;  // Set if the player has waited since before the edge.
  std::uint64_t arrival_index = 0;
  auto operator<=>(const QueuePosition&) const = default;
};

enum class SessionState : std::uint8_t {
  unadmitted,
  announced,    // The edge has admitted a player that may have left the queue.
  discovering,  // The player has confirmed its admission, and searches for fog nodes.
  streaming,    // It has finished that search, or has presented a lease.
};

struct DirectGrant {
  StripeMask mask = 0;
  TrackId track_id;
  std::uint8_t burst_count = data_stripe_count;  // The most stripes of a chunk per pacing_interval.
};

struct EdgeSession {
  std::optional<PlayerKey> key;             // From the first PlayerUpdate.
  const EdgeTrack* track = nullptr;         // Set with `key` or a lease.
  const EdgeTrack* next_track = nullptr;    // Set while a switch is pending.
  std::optional<TimePoint> limit_time;      // Since when max_rate has excluded `track`.
  TimePoint switch_time;                    // When `track` was selected.
  ByteRate previous_fog_rate;               // What it had from fog nodes before that.
  TimePoint decline_time = infinite_past;   // When an offer of a switch last expired.
  std::vector<TrackId> excluded_track_ids;  // See RenditionExclusion.
  Bitrate max_rate;                         // These two are as in the last PlayerUpdate.
  SequenceNumber playback_sequence;
  std::optional<MatchId> match;  // PlayerUpdate::match of the latest accepted update.
  Bitrate pacing_rate;           // Of direct stripes. Zero: unpaced.

  // The members below 8 bytes are adjacent, to avoid padding: a site has 40,000 sessions.
  bool is_first_join = false;
  SessionState state = SessionState::unadmitted;
  std::optional<TrackId> admitted_track_id;  // From the admission or the lease.
  bool is_searching = false;                 // It has yet to report its first fog nodes on `track`.
  bool is_admission_reliable = false;        // It was sent on the current, reliable connection.
  bool has_left = false;                     // The viewer was admitted, and has stopped its player.
  // The session has moved to TCP. Repairs that UDP lost may have emptied repair_bucket.
  bool may_overdraw_repairs = false;
  JoinClass join_class{};
  bool is_home = false;  // These five are as in the last PlayerUpdate.
  bool is_downlink_slow = false;
  bool needs_start = false;
  std::uint32_t fog_stripe_count = 0;
  std::uint32_t other_direct_count = 0;
  StripeMask direct_mask = 0;

  TimePoint throttle_end_time = infinite_past;  // After StreamVerdict::excess_stripes.
  std::optional<TimePoint> refusal_end_time;
  std::optional<TimePoint> move_end_time;  // Until then the player is asked to use another edge.
  LeaseIssuer lease_issuer;
  std::optional<TimePoint> admission_time;  // Set if this edge admitted the player.
  TimePoint renewal_time;
  std::optional<Duration> send_time;
  SequenceNumber start_sequence;
  std::optional<QueuePosition> queue_position;    // Set while the player waits for admission.
  TimePoint player_start_time = infinite_future;  // Of a waiting player, at the latest.
  TokenBucket repair_bucket{0, 1e9};              // These two are in stripes.
  TokenBucket ordinary_repair_bucket{0, 1e9};
  TokenBucket padded_reply_bucket{0.1, 16};  // One path measurement at an RTT of 0.5 s.
  // When the edge last refused a repair that the player's downlink could not carry, and any other.
  TimePoint downlink_refusal_time = infinite_past;
  TimePoint capacity_refusal_time = infinite_past;
  Shortfall shortfall = Shortfall::none;
  TimePoint shortfall_time;  // Of the latest refusal or withdrawal.
  Reservation supply;        // On `track`.
  Reservation entitlement;   // It outlives a switch, a stopped rendition and an absence.
  StreamEvidence stream_evidence;
  PlaybackTotals received_totals;

  [[nodiscard]] bool has_lease() const { return state != SessionState::unadmitted; }
  [[nodiscard]] bool has_shortfall() const { return shortfall != Shortfall::none; }
  [[nodiscard]] bool is_confirmed() const { return state >= SessionState::discovering; }
  [[nodiscard]] bool is_streaming() const { return state == SessionState::streaming; }
  // True until a player has had time to find fog nodes after its admission or switch.
  [[nodiscard]] bool is_settling(TimePoint now) const {
    return now - switch_time < settling_duration;
  }
  [[nodiscard]] bool is_switching(TimePoint now) const {
    return next_track != nullptr || (is_settling(now) && switch_time != admission_time);
  }
  [[nodiscard]] std::uint32_t count_supplied_stripes(StripeMask mask) const {
    return count_stripes(mask) + fog_stripe_count + other_direct_count;
  }
  [[nodiscard]] bool has_priority(JoinPriority priority) const {
    return queue_position && queue_position->priority == priority;
  }
  // True if the player waits in place of an admitted one of the same viewer.
  [[nodiscard]] bool is_restart() const {
    return has_priority(JoinPriority::reserved_restart) || has_priority(JoinPriority::restart);
  }
  [[nodiscard]] bool is_rejoining() const {
    return queue_position && !has_priority(JoinPriority::first_join);
  }
};

// A session outlives its channel: unless the player has left, the edge holds the session's
// reservations for the grace period.
class PlayerSessions {
 public:
  // `context` must outlive *this.
  explicit PlayerSessions(EdgeContext& context) : context_(context) {
    sessions_.reserve(ChannelServerOptions{}.max_peer_count);  // As ChannelServer does.
  }

  [[nodiscard]] EdgeSession& get_session(PeerIndex peer);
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
  // Releases the lease and the direct stripes.
  void end_session(TimePoint now, PeerIndex peer);
  // Ends the session, and closes its channel. If the player `may_restart`, joins must leave its
  // entitlement free for the grace period.
  void handle_leave(TimePoint now, PeerIndex peer, bool may_restart);
  // Ends an admitted session of the same viewer that has recently left, or whose renewal is
  // overdue, and gives its entitlement to the waiting `peer`. Returns its new priority, or nullopt
  // if there is none. A player that has run beside a session is another device, and does not
  // replace it.
  [[nodiscard]] std::optional<JoinPriority> take_over_session(TimePoint now, PeerIndex peer);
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
  [[nodiscard]] std::size_t get_held_count() const;
  // Each session's direct_mask, by PeerIndex. It is dense because every chunk scans it.
  [[nodiscard]] const std::vector<DirectGrant>& get_direct_grants() const { return direct_grants_; }
  [[nodiscard]] std::vector<PeerIndex> list_direct_peers() const;

  // The fields of a status that do not depend on a request.
  [[nodiscard]] EdgeStatus make_status(TimePoint now, PeerIndex peer);

 private:
  // True if another edge has admitted the player during this edge's present overload.
  [[nodiscard]] bool is_admitted_in_overload(const EdgeSession& session) const;
  [[nodiscard]] Usage describe_supply(PeerIndex peer, StripeMask direct_mask) const;
  // Lets a successor have what `session` had.
  void release_to_successor(const EdgeSession& session);

  EdgeContext& context_;
  std::vector<EdgeSession> sessions_;
  std::vector<DirectGrant> direct_grants_;
  std::map<PlayerKey, PeerIndex> attached_peers_;
  std::map<PlayerKey, EdgeSession> held_sessions_;
  std::map<PlayerKey, TimePoint> takeover_times_;  // Of silent players, which may still run.
};

}  // namespace fogrelay::edge
