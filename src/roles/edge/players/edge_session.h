// What an edge knows of one player.
#pragma once

#include <vector>

#include "policy/join_room.h"
#include "policy/stream_evidence.h"
#include "roles/edge/players/join_classes.h"
#include "roles/edge/players/session_state.h"
#include "roles/edge/stream/edge_track.h"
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

struct DirectGrant {
  StripeMask mask = 0;
  TrackId track_id;
  std::uint8_t burst_count = data_stripe_count;  // The most stripes of a chunk per pacing_interval.
};

struct EdgeSession {
  SessionState state;                       // Only PlayerSessions::apply_event changes it.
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
  // Peer::match at that update or at a later admission. Any later request may advance Peer::match.
  std::optional<MatchId> join_match;
  Bitrate pacing_rate;  // Of direct stripes. Zero: unpaced.

  // The members below 8 bytes are adjacent, to avoid padding: a site has 40,000 sessions.
  std::optional<TrackId> admitted_track_id;  // From the admission or the lease.
  bool has_switched = false;                 // Since its admission.
  bool is_searching = false;                 // It has yet to report its first fog nodes on `track`.
  // The session has moved to TCP. Repairs that UDP lost may have emptied repair_bucket.
  bool may_overdraw_repairs = false;
  JoinClass join_class{};
  std::uint8_t source_count = 0;  // The needed fog stripes that a switch would keep.
  bool is_home = false;           // These six are as in the last PlayerUpdate.
  bool is_first_join = false;
  bool is_downlink_slow = false;
  bool needs_start = false;
  std::uint32_t fog_stripe_count = 0;
  std::uint32_t other_direct_count = 0;
  StripeMask direct_mask = 0;

  TimePoint throttle_end_time = infinite_past;  // After StreamVerdict::excess_stripes.
  std::optional<TimePoint> refusal_end_time;
  std::optional<TimePoint> move_end_time;  // Until then the player is asked to use another edge.
  LeaseIssuer lease_issuer;
  TimePoint renewal_time;
  std::optional<Duration> send_time;
  SequenceNumber start_sequence;
  TokenBucket repair_bucket{0, 1e9};  // These two are in stripes.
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
  std::uint64_t sampled_player_id = 0;  // Of the channel's first PlayerSample.

  [[nodiscard]] bool is_streaming() const {
    return std::holds_alternative<state::Streaming>(state);
  }
  [[nodiscard]] bool is_confirmed() const {
    return is_streaming() || std::holds_alternative<state::Discovering>(state);
  }
  // The match that the player is in, as far as the edge knows.
  [[nodiscard]] std::optional<MatchId> get_match(const std::optional<MatchId>& fallback) const {
    return match ? match : join_match ? join_match : fallback;
  }
  [[nodiscard]] bool has_lease() const {
    return is_confirmed() || std::holds_alternative<state::Offered>(state);
  }
  [[nodiscard]] bool has_left() const { return std::holds_alternative<state::Left>(state); }
  // Returns nullptr unless the player waits for admission.
  [[nodiscard]] const state::Queued* find_queue_entry() const {
    return std::get_if<state::Queued>(&state);
  }
  [[nodiscard]] bool is_queued() const { return find_queue_entry() != nullptr; }
  [[nodiscard]] bool has_shortfall() const { return shortfall != Shortfall::none; }
  // True until a player has had time to find fog nodes after its admission or switch.
  [[nodiscard]] bool is_settling(TimePoint now) const {
    return now - switch_time < settling_duration;
  }
  [[nodiscard]] bool is_switching(TimePoint now) const {
    return next_track != nullptr || (is_settling(now) && has_switched);
  }
  [[nodiscard]] std::uint32_t count_supplied_stripes(StripeMask mask) const {
    return count_stripes(mask) + fog_stripe_count + other_direct_count;
  }
  [[nodiscard]] bool has_priority(JoinPriority priority) const {
    return is_queued() && find_queue_entry()->position.priority == priority;
  }
  // True if the player waits in place of an admitted one of the same viewer.
  [[nodiscard]] bool is_restart() const {
    return has_priority(JoinPriority::reserved_restart) || has_priority(JoinPriority::restart);
  }
  [[nodiscard]] bool is_rejoining() const {
    return is_queued() && !has_priority(JoinPriority::first_join);
  }
};

}  // namespace fogrelay::edge
