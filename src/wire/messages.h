// The schema of control messages between players, fog nodes, edges and schedulers.
// The order of members and of ControlMessage's alternatives is the wire format: only append, here
// and in messages.proto.
// A default of zero is required for every member, because zero values are not transmitted.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/stripes.h"
#include "base/units.h"
#include "wire/credentials.h"
#include "wire/file_messages.h"
#include "wire/index_messages.h"
#include "wire/receipt_messages.h"
#include "wire/substitute_request.h"
#include "wire/track.h"

namespace fogrelay::inline wire {

enum class NatType : std::uint8_t {
  port_restricted,  // Also assumed while the type is unknown.
  cone,             // Accepts packets from any port of an address that it has sent to.
  open,
  symmetric,
};

// How much a fog node or player has of the site list. An edge with a newer list sends a page.
struct SiteListProgress {
  std::uint32_t version = 0;  // Of the list in use.
  std::uint32_t offset = 0;   // Bytes received of a newer list.
};

// Edge to fog node or player: a part of the result of sign_site_list.
struct SiteListPage {
  std::uint32_t version = 0;
  std::uint32_t offset = 0;
  bool is_last = false;
  Bytes bytes;
};

// The chunks of a player since it has drawn its player_id.
struct PlaybackTotals {
  std::uint32_t played_count = 0;
  std::uint32_t skipped_count = 0;
  std::uint32_t refused_count = 0;
  std::uint32_t corrupt_count = 0;

  bool operator==(const PlaybackTotals&) const = default;
};

struct ViewerCounts {
  std::uint32_t played_count = 0;
  std::uint32_t skipped_count = 0;
  std::uint32_t first_skip_count = 0;  // One for each match in which the player has skipped.
  std::uint32_t absence_ms = 0;        // The player was admitted, and had no edge and no chunk.

  bool operator==(const ViewerCounts&) const = default;
};

enum class ViewerPresence : std::uint8_t {
  elsewhere,  // Another edge counts the viewer as playing or waiting.
  counted,
  arriving,  // The previous home edge is silent, and counts the viewer if it still runs.
};

// One edge's share of a player's figures. The edge counts `accepted` plus `offered`.
struct PlaybackReport {
  ViewerCounts accepted;  // The sum of the session's offers that this edge has answered.
  // No other edge has these. The player may withdraw them until this edge answers.
  ViewerCounts offered;
  std::uint64_t delay_ranks = 0;    // Of the offered plays. See encode_delay_ranks.
  std::uint32_t playing_age_s = 0;  // Since the first admission of any session, rounded up.
  std::uint32_t session_age_s = 0;  // Since the first update with this player_id, rounded up.
  ViewerPresence presence{};
  bool has_cdn = false;              // The viewer plays from a CDN while the player has no stream.
  bool has_uncounted_start = false;  // No home edge has answered an update since the admission.
};

// The renditions that a player cannot decode.
struct RenditionExclusion {
  std::vector<TrackId> track_ids;
  // Replaces PlayerUpdate::max_rate, which is below all of them for an edge of an earlier release.
  Bitrate max_rate;
};

// Proves to every edge since when a player has waited.
struct QueueTicket {
  Duration start_time{};  // Since the Unix epoch.
  std::uint64_t mac = 0;  // It also covers the viewer and the player.
};

struct StripeRequest {
  SequenceNumber sequence;
  StripeMask mask = 0;  // Zero cancels the earlier requests for this chunk.
};

// Player to edge.
struct RepairRequest {
  std::vector<StripeRequest> requests;
  Bytes lease;               // Sent until the edge confirms it.
  bool is_catch_up = false;  // The chunks precede the player's first fog stripes.
  TrackId track_id;
  std::uint32_t omitted_count = 0;  // Of the stripes, those that fog nodes left out on purpose.
  Duration downlink_delay{};  // The queue of the player's link, which the answer must pass in time.
};

// Player to edge: asks for admission, renews the lease, and sets the direct stripes.
struct PlayerUpdate {
  Duration send_time{};  // On the player's clock; EdgeStatus echoes it.
  bool is_home = false;  // This edge should count the player's lease, or admit the player.
  Bytes lease;           // Sent until the edge confirms it. Empty in a request for admission.
  bool is_discovery_complete = false;  // The player has finished its first search for fog nodes.
  std::uint32_t fog_stripe_count = 0;
  std::uint32_t other_direct_count = 0;  // Direct stripes from other edges.
  StripeMask direct_mask = 0;            // Requested from this edge.
  bool is_urgent = false;                // Every other edge has declined the request.
  bool is_edge_only = false;
  bool needs_start = false;
  std::optional<std::uint32_t> missing_key_id;
  std::uint32_t newest_key_id = 0;
  // The four counts are the part of `totals` that no edge has answered, and that the player has
  // sent to no other edge. They show who skips now; `report` has the counts for statistics.
  std::uint32_t played_count = 0;
  std::uint32_t skipped_count = 0;
  Duration max_delay{};              // At the release of a chunk, since the last update.
  bool is_queued_elsewhere = false;  // A higher-ranked edge counts this waiting player.
  std::optional<SiteListProgress> site_list;
  // The requested increase replaces a poor source that still works, so it must not use the reserve.
  bool is_optional = false;
  SequenceNumber admission_sequence;  // With needs_start: the start must follow this chunk.
  // The player's session has ended. `lease` proves only that it goes first in the queue.
  bool is_rejoining = false;
  std::optional<NatType> nat_type;  // Once known.
  std::uint64_t player_id = 0;  // Random. With the viewer id, it names the session on any channel.
  bool is_leaving = false;      // Ends the session at this edge, and closes the channel.
  TrackId track_id;
  SequenceNumber catalog_version;
  // In a first join, the edge selects the track from this stream. Empty: the first stream.
  std::string stream_name;
  // The player takes no rendition with a higher mean rate, except the lowest. Zero: no limit.
  Bitrate max_rate;
  SequenceNumber playback_sequence;  // The first chunk that a switch may replace.
  // These four are for session records. The counts are the parts of skipped_count by SkipReason.
  std::uint32_t refused_count = 0;
  std::uint32_t corrupt_count = 0;
  bool is_downlink_slow = false;
  std::uint32_t switch_reason = 0;  // The SwitchReason of the current rendition.
  // The wire rate that the player's own line carries. Zero unless it limits the rendition.
  Bitrate downlink_rate;
  Duration session_age{};       // With is_home: the time since the stream began, if it is admitted.
  Duration running_duration{};  // Since the player's start. Only in a first request for admission.
  bool may_restart = false;     // With is_leaving: the account's next player will ask this edge.
  Bytes queue_lease;      // In a first request for admission. It proves access, and no admission.
  PlaybackTotals totals;  // With is_home.
  std::optional<RenditionExclusion> exclusion;
  std::vector<IndexRequest> index_requests;  // At most max_index_request_count, for any tracks.
  std::optional<MatchId> match;              // EdgeStatus::match at the session's admission.
  std::optional<QueueTicket> queue_ticket;   // The latest, until the player is admitted.
  bool is_first_join = false;  // The player has never been admitted. The edge chooses its track.
  std::optional<RepairRequest> repair;  // Equivalent to a separate message before this one.
  std::uint32_t lost_stripe_count = 0;  // Live fog stripes that have ended since the last update.
  // Set after a recent loss of fog stripes. The first chunk that a step down may replace.
  SequenceNumber step_down_sequence;
  std::uint64_t lost_node_id = 0;  // With lost_stripe_count: the node of the latest such stripe.
  std::optional<PlaybackReport> report;
  bool has_log_position = false;  // Before an admission: the player logs the chunks that pass.
  // The part of fog_stripe_count that a switch to a higher rendition would end.
  std::uint32_t secondary_stripe_count = 0;
};

// Why an edge does not queue a join.
enum class StreamError : std::uint8_t {
  none,
  unknown,    // The catalog has no such stream.
  forbidden,  // The viewer's token does not list the stream.
  ended,      // An operator has ended the match. Admitted players get this too.
};

// Edge to player: answers a PlayerUpdate, or announces a change.
struct EdgeStatus {
  Duration echoed_send_time{};  // Zero in an announcement.
  bool is_admitted = false;
  // A waiting player asks again after this time. For an admitted player it marks a refusal: the
  // edge supplies no more than direct_mask for this long.
  Duration retry_after{};
  bool is_unavailable = false;  // Draining or behind the origin: the player should move.
  Bytes lease;                  // A new or extended lease.
  StripeMask direct_mask = 0;   // Granted.
  SequenceNumber latest_sequence;
  // The newest chunk that is past the playout deadline. With StreamError::ended, the newest such
  // chunk of the match that has ended.
  SequenceNumber expired_sequence;
  SequenceNumber start_sequence;  // The random access point at which a new player starts.
  Duration stream_time{};         // The clock of latest_sequence's epoch.
  Duration chunk_interval{};
  std::vector<ContentKey> keys;
  std::string overflow_url;
  // With is_unavailable or a refusal: a site whose edge is more likely to serve.
  std::optional<std::uint32_t> referral_site_id;
  Duration queue_delay{};               // How long a repair now waits at the edge.
  Duration latest_age{};                // Since latest_sequence reached the origin.
  std::uint32_t free_stripe_count = 0;  // That the edge could still grant to an urgent request.
  Duration origin_silence{};            // Since an origin last confirmed latest_sequence.
  bool awaits_start = false;  // The player needs a start, and none has come up to latest_sequence.
  bool has_starved_players = false;  // They need the direct stripes that fog nodes could replace.
  TrackId track_id;                  // With is_unavailable if the edge does not carry it.
  Bytes catalog;  // Signed. Empty unless it is newer than PlayerUpdate::catalog_version.
  std::optional<TrackId> admitted_track_id;
  std::optional<TrackId> next_track_id;  // A TrackSwitch follows at the next keyframe.
  StreamError stream_error{};
  bool is_delayed = false;  // By a queue on the edge's own link, or by a stall of the edge.
  // What the track has taken of a player's link in the last seconds. Zero: the planning rate.
  Bitrate recent_wire_rate;
  Duration start_age{};  // Since start_sequence reached the origin. Zero: unknown.
  // Since the edge gave this player's admission to another player of its account.
  std::optional<Duration> takeover_age;
  std::vector<IndexUpdate> index_updates;  // They answer PlayerUpdate::index_requests.
  std::optional<MatchId> match;            // The current one. Set with `lease`, and with `ended`.
  bool is_outside_rollout = false;         // The player should end its session, and use the CDN.
  // The edge could not replace a large loss of fog nodes, so the player should stay able to
  // switch down at its latest keyframe.
  bool should_hold_keyframes = false;
  std::optional<QueueTicket> queue_ticket;  // For a queued player that has presented no valid one.
  // The edge lacks the CPU time for its players' requests, so they must pace them. In a TrackSwitch
  // it marks an unrequested offer, whose retry_after refuses further direct stripes of the previous
  // track. The player keeps it until it lacks stripes.
  bool has_request_surge = false;
  // The edge knows that no random access point lies after this chunk and before start_sequence,
  // or with awaits_start, up to latest_sequence.
  SequenceNumber previous_start_sequence;
  // It bounds the error of stream_time, and so of each age. Zero: at most 20 ms.
  Duration clock_uncertainty{};
};

// Home edge to player: where the player may change tracks. Its next PlayerUpdate on the new track
// ends its direct stripes of the previous one.
struct TrackSwitch {
  TrackId previous_track_id;
  SequenceNumber end_sequence;  // The first chunk of the previous track that is not played.
  bool has_gap = false;         // The previous track has stopped before the new one's keyframe.
  EdgeStatus status;            // Of the new track. Its start_sequence replaces end_sequence.
};

// Edge to player: the edge will not send these chunks. A refusal is in force for retry_after.
struct RepairRefusal {
  Duration retry_after{};
  std::vector<SequenceNumber> sequences;
  SequenceNumber expired_sequence;
  TrackId track_id;
  bool has_request_surge = false;  // As in EdgeStatus.
};

// Player to edge, after a chunk failed verification.
struct AuditRequest {
  SequenceNumber sequence;
  Bytes stripe_indices;
  std::vector<std::uint64_t> hashes;  // hash_stripe of each.
  Bytes lease;
  TrackId track_id;
};

struct AuditReply {
  SequenceNumber sequence;
  Bytes stripe_indices;               // The stripes whose hashes differ.
  std::vector<std::uint64_t> hashes;  // The correct hash of each.
  TrackId track_id;
};

// The members of these two are those of FeedUpdate and FeedStatus, for a further track.
// In the request of a fog node, this bit stands for FeedUpdate::stripe_indices[position].
constexpr std::uint32_t get_feed_mask(std::size_t position) {
  return std::rotl(1U, static_cast<int>(position));
}

struct TrackFeed {
  TrackId track_id;
  SequenceNumber resume_sequence;
  std::vector<StripeRequest> missing_stripes;
};

// What a fog node requests of one of its tracks, beyond its live stripes.
struct FeedExtension {
  TrackId track_id;
  std::uint8_t secondary_count = 0;  // For each of FeedUpdate::stripe_indices.
  SequenceNumber start_sequence;     // If set, the edge sends its chunks from this one on again.
};

struct TrackStatus {
  TrackId track_id;
  SequenceNumber latest_sequence;
  Bitrate stripe_rate;
  Duration chunk_interval{};
};

// Fog node to edge: sets and renews its feed.
struct FeedUpdate {
  Duration send_time{};
  Bytes stripe_indices;            // Empty on a standby edge.
  SequenceNumber resume_sequence;  // If set, the edge also sends its chunks after this one.
  std::vector<StripeRequest> missing_stripes;
  TrackId track_id;
  std::optional<SiteListProgress> site_list;
  std::uint32_t slot_count = 0;
  std::vector<TrackFeed> other_tracks;  // Each is fed the same stripe indices.
  std::uint32_t needed_count = 0;       // The slots that players rely on.
  std::uint32_t unreported_count = 0;   // The part of needed_count whose players reach no edge.
  std::vector<IndexRequest> index_requests;  // At most max_index_request_count.
  std::vector<FeedExtension> extensions;
  std::optional<TrackId> slot_track_id;  // A slot carries one stripe of this track.
  std::vector<SubstituteRequest> substitute_requests;
};

struct FeedStatus {
  Duration echoed_send_time{};
  bool is_unavailable = false;
  SequenceNumber latest_sequence;
  Bitrate stripe_rate;  // Planning wire rate of one stripe over IPv4.
  Duration chunk_interval{};
  Duration edge_time{};  // Zero if the update may have waited while the edge was stalled.
  std::optional<std::uint32_t> referral_site_id;  // As in EdgeStatus.
  TrackId track_id;
  // Of the catalog, fed or not. With `omits_tracks`: those of the fed streams, and further ones in
  // turn.
  std::vector<TrackStatus> other_tracks;
  // In thousandths: the share of its stripes that a node with a backlog may leave to the edges.
  std::uint32_t drain_share = 0;
  std::vector<IndexUpdate> index_updates;  // They answer FeedUpdate::index_requests.
  bool may_have_starved_players = false;   // At this edge or another.
  bool omits_tracks = false;
  bool omits_fed_tracks = false;  // Some of the fed tracks are listed in turn too.
};

// An edge's part of the audience and of the supply. All rates are wire rates.
struct AudienceReport {
  Bitrate edge_rate;                // The capacity that admission may use, less feeds.
  Bitrate fog_rate;                 // The capacity of the fog nodes that it feeds.
  Bitrate admitted_rate;            // Of its players' admitted renditions.
  Bitrate playing_rate;             // Of the renditions that they play or are switching to.
  Bitrate lowered_rate;             // Of the renditions that its lowered players play.
  std::uint32_t lowered_count = 0;  // Players that wait to return to their admitted rendition.
  std::uint32_t waiting_count = 0;  // Players that wait for admission.
  Bitrate idle_rate;                // That other edges' lowered players may take as direct stripes.
  // The part of lowered_count that the edge has the capacity for, and is about to restore.
  std::uint32_t covered_count = 0;
  // Starved players, and lowered ones while the edge has long had no room for any restoration.
  std::uint32_t blocked_count = 0;
};

// An edge that would admit a new player at once.
struct JoinReferral {
  std::uint32_t site_id = 0;
  std::uint32_t class_mask = 0;  // One bit for each edge::JoinClass that it admits.
  std::uint32_t hop_count = 0;   // The edges that have relayed it.
};

// Edge to edge, as a request and as its reply.
struct HeadroomReport {
  Bitrate committed_rate;
  Bitrate capacity;
  bool has_starved_players = false;
  std::uint32_t feed_count = 0;
  std::uint32_t player_count = 0;
  std::uint32_t skipping_count = 0;  // Players that have recently reported a skip.
  Duration request_time{};           // On the requester's clock; the reply echoes it.
  // The edge could send one more whole stream, from its reserve too.
  bool has_spare_stream = false;
  std::optional<std::uint32_t> referral_site_id;  // One of the edge's neighbors that has.
  std::optional<AudienceReport> audience;         // Only if a stream has several renditions.
  // The part of skipping_count that is silent, or limited by its own line.
  std::uint32_t impaired_count = 0;
  std::optional<JoinReferral> join_referral;  // To the edge itself, or else a relayed one.
  // No player lacks stripes or its entitlement, and no bandwidth is held for a restart.
  bool serves_all_players = false;
};

// Fog node to scheduler. A slot is the capacity for one stripe to one player.
struct Heartbeat {
  Duration send_time{};
  Duration echoed_scheduler_time{};      // Proves that the node was alive after that time.
  std::optional<std::uint32_t> site_id;  // These two count only where the prefix table has none.
  std::optional<std::uint32_t> domain_id;
  NatType nat_type{};
  Bytes stripe_indices;
  bool has_feed = false;
  std::uint32_t slot_count = 0;
  std::uint32_t needed_count = 0;
  std::uint32_t revocable_count = 0;
  std::uint32_t redeemed_serial = 0;  // The highest ticket serial of this channel that arrived.
  std::uint16_t mapped_port = 0;      // If not 0, it replaces the port that the scheduler observes.
  bool sends_ice_checks = false;      // The node knows Introduction::ice_check.
  std::uint32_t ending_count = 0;     // Slots that it still serves until their players have moved.
  std::vector<std::uint32_t> borrower_site_ids;  // The other schedulers that assign the node.
  std::optional<std::uint32_t> lender_site_id;   // To a borrower: the node's own scheduler.
};

struct HeartbeatReply {
  Duration scheduler_time{};
  Bytes stripe_indices;  // The stripes that the node should hold.
  bool is_draining = false;
  bool is_suspended = false;  // Banned, revoked or excluded: the node hands its players over.
  Duration echoed_send_time{};
  std::optional<std::uint32_t> site_id;  // The node's site, if the prefix table has it.
  bool ends_loans = false;  // From a borrower, its own loan. From the node's scheduler, all.
};

// Scheduler to a fog node behind a NAT: send a packet to this player to open the path.
struct Introduction {
  Address player_address;
  // If not empty, the packet to send. It shows a browser the port that a symmetric NAT has chosen.
  Bytes ice_check;
};

// Which of a pool's free slots a request may take.
enum class SlotClaim : std::uint8_t {
  any,
  complete,  // None, unless the pool has as many as the player needs.
};

// A scheduler puts the fog nodes whose paths to one player are alike into one class.
inline constexpr std::size_t path_class_count = 16;
using PathClassMask = std::uint32_t;

// Player to scheduler.
struct AssignmentRequest {
  std::uint32_t request_id = 0;
  Bytes lease;
  std::optional<std::uint32_t> site_id;  // As in Heartbeat.
  NatType nat_type{};
  std::uint32_t needed_count = 0;
  std::uint32_t extra_count = 0;  // Revocable stripes that the player already has.
  Bytes held_stripe_indices;
  std::vector<std::uint64_t> held_node_ids;
  std::vector<std::uint64_t> excluded_node_ids;
  SlotClaim claim{};
  PathClassMask unreachable_mask = 0;
  PathClassMask trial_mask = 0;  // Unreachable classes of which the player would try one node.
  TrackId track_id;
  // By how much one stripe of the track is smaller than a slot, in thousandths of a slot.
  std::uint32_t slot_discount = 0;
  std::uint32_t stream_index = 0;  // In the catalog.
  bool is_site_confirmed = false;  // A scheduler has named the player's site.
  bool is_repeated = false;        // The player's previous search ended with stripes missing.
};

// Permission to subscribe to one stripe of one fog node. The subscription key derives from these
// fields, the player's address and the node's channel to the scheduler, so it authenticates them.
struct Ticket {
  std::uint32_t serial = 0;
  std::uint8_t stripe_index = 0;
  Duration node_time{};  // The send_time of the node's last heartbeat; dates the ticket.
  TrackId track_id;
  // A node limits a holder's subscriptions to each stripe, and ends those of its earlier sessions.
  std::uint32_t holder_id = 0;
};

struct FogGrant {
  std::uint64_t node_id = 0;
  Address address;
  Ticket ticket;
  Key128 key{};
  bool is_revocable = false;
  std::uint8_t path_class = 0;
  Bytes introduction_token;  // For a browser, if the node's NAT filters by port.
  // A node of another pool, from which the player takes one stripe less once this one arrives.
  std::optional<std::uint64_t> replaced_node_id;
  std::uint32_t receipt = 0;  // Proves to this scheduler that it gave the node to the account.
};

// Scheduler to player. A long answer is split; the last message has is_last.
struct Assignment {
  std::uint32_t request_id = 0;
  std::vector<FogGrant> grants;
  bool is_last = false;
  std::uint32_t grant_count = 0;  // In the whole answer. Set with is_last, which may arrive first.
  bool is_draining = false;
  std::optional<std::uint32_t> site_id;  // The player's site, if the prefix table has it.
  std::optional<ReceiptKey> receipt_key;
  Duration retry_after{};   // The player sends no further request for this long.
  bool is_refused = false;  // The scheduler is overloaded, and has not looked for slots.
};

// The fog nodes of one address family and one Reachability that have a free slot.
struct GroupSupply {
  std::uint32_t node_count = 0;
  std::uint32_t free_count = 0;       // Of slots.
  std::uint32_t lent_free_count = 0;  // The part of free_count at nodes that have a borrower.
  std::uint32_t slot_count = 0;       // Of all nodes of the group.
};

// Scheduler to scheduler. A request has only request_time.
struct PoolReport {
  Duration request_time{};  // On the requester's clock; the reply echoes it.
  std::uint64_t slot_count = 0;
  std::uint64_t needed_count = 0;
  std::vector<GroupSupply> groups;  // IPv4, then IPv6; each in the order of Reachability.
};

struct IspDemand {
  std::uint32_t isp_id = 0;
  std::uint32_t slot_count = 0;
};

// Scheduler to scheduler: asks for at least node_count fog nodes, with slot_count free slots in
// all.
struct LoanRequest {
  std::uint32_t borrower_site_id = 0;
  std::uint32_t first_group = 0;  // Both are indices of PoolReport::groups, and inclusive.
  std::uint32_t last_group = 0;
  std::uint32_t node_count = 0;
  std::uint32_t slot_count = 0;
  std::vector<IspDemand> isp_demands;  // The parts of slot_count that should come from these ISPs.
};

// Scheduler to fog node: also register with this scheduler, which shares the node's free slots.
struct LoanOrder {
  std::uint32_t borrower_site_id = 0;
};

struct SourceReport {
  std::uint64_t node_id = 0;
  std::uint32_t expected_count = 0;
  std::uint32_t lost_count = 0;
  bool is_corrupt = false;
  std::uint32_t byte_count = 0;  // Of the stripe data that arrived.
  std::uint32_t receipt = 0;     // FogGrant::receipt. Without it, the counts are ignored.
  // The node answered, but lost most of its stripes while the player's other sources delivered.
  bool has_failed = false;
};

// Player to scheduler: what each of the player's fog nodes delivered.
struct ReceiverReport {
  std::vector<SourceReport> sources;
  std::optional<std::uint32_t> site_id;  // As in AssignmentRequest.
};

// Player to fog node: starts and renews a subscription, and requests retransmissions.
struct SubscriptionUpdate {
  std::uint8_t session_id = 0;   // The node puts it in each stripe packet.
  std::optional<Ticket> ticket;  // With ticket_address, until the node accepts.
  std::optional<Address> ticket_address;
  std::uint64_t challenge = 0;  // Echoes SubscriptionStatus::challenge.
  bool is_revocable = false;
  bool is_leaving = false;
  SequenceNumber retransmit_sequence;
  Duration session_age{};             // With ticket: the time since the player's admission.
  std::uint32_t retransmit_mask = 0;  // Bit n also requests retransmit_sequence + 1 + n.
  bool lacks_replacement = false;     // With is_leaving: the player has fewer than 20 stripes.
  std::optional<Receipt> receipt;
  bool is_unreported = false;  // No edge has answered the player for the grace period.
  std::optional<IndexRequest> index_request;
  bool needs_receipt_serial = false;  // Another match has started since `receipt`.
  // The first chunk of the stripes that this update adds, if it precedes the live one.
  SequenceNumber start_sequence;
  std::uint8_t secondary_count = 0;  // Further stripes within the slot; see get_secondary_index.
  // Of the subscription's track, or of the one from which it was last changed.
  std::vector<SubstituteRequest> substitute_requests;
};

enum class SubscriptionState : std::uint8_t {
  refused,
  accepted,
  challenged,  // The player must echo `challenge` from its address.
  ending,      // The node keeps sending until the player has a replacement and leaves.
  revoked,     // A revocable subscription has ended.
};

// Fog node to player.
struct SubscriptionStatus {
  SubscriptionState state{};
  std::uint64_t challenge = 0;
  SequenceNumber first_sequence;  // The first chunk that the node will send.
  std::uint8_t session_id = 0;
  std::optional<ReceiptOffer> receipt_offer;
  std::vector<Bytes> index_records;  // Signed. They answer SubscriptionUpdate::index_request.
  std::uint8_t secondary_limit =
      0;                           // The node grants SubscriptionUpdate::secondary_count up to it.
  bool sends_substitutes = false;  // It reads SubscriptionUpdate::substitute_requests.
};

// From an edge to one of its clients, which returns it at once.
struct DelayProbe {
  Duration send_time{};
  Duration receive_time{};  // In the reply, on the receiver's clock.
};

// Why an edge must end or throttle a session.
enum class StreamVerdict : std::uint8_t {
  none,
  too_many_streams,  // Enough earlier streams of the account run.
  too_many_starts,   // The account has recently started many times its limit.
  overused_lease,    // The lease has more home edges than one player needs.
  excess_stripes,    // The lease takes more stripes than that. The session continues, throttled.
};

// One session at one edge.
struct StreamClaim {
  std::uint64_t viewer_id = 0;
  std::uint64_t player_id = 0;  // Lease::player_id, which names the stream.
  // The times from the stream's start, and from the player's latest update, to the report.
  std::uint32_t start_age_ms = 0;
  std::uint32_t update_age_ms = 0;
  std::uint32_t session_index = 0;  // At the edge.
  std::uint32_t stripe_count = 0;   // Per chunk: direct stripes, and the mean of recent repairs.
  bool is_home = false;
  std::uint32_t max_stream_count = 0;  // Of the account. Zero: no limit.
  StreamVerdict verdict{};             // In a reply.
  std::uint32_t throttle_ms = 0;       // With StreamVerdict::excess_stripes.
};

// Edge to scheduler, in a cluster datagram. The reply lists the sessions that must end.
struct StreamReport {
  std::vector<StreamClaim> claims;
  // The time of sending on the scheduler's clock. An edge extrapolates it from the last reply.
  Duration scheduler_time{};
  Duration edge_time{};       // The reply echoes these two.
  std::uint32_t site_id = 0;  // Of the scheduler.
};

// Origin or edge to client: a leading part of a signed catalog that one message cannot hold.
struct CatalogPage {
  SequenceNumber version;
  std::uint32_t index = 0;
  Bytes bytes;
};

using ControlMessage =
    std::variant<PlayerUpdate, EdgeStatus, RepairRequest, RepairRefusal, AuditRequest, AuditReply,
                 FeedUpdate, FeedStatus, HeadroomReport, Heartbeat, HeartbeatReply, Introduction,
                 AssignmentRequest, Assignment, ReceiverReport, SubscriptionUpdate,
                 SubscriptionStatus, SiteListPage, DelayProbe, TrackSwitch, PoolReport,
                 StreamReport, ReceiptReport, ReceiptStatus, FinalReceipts, QuotaTransfer,
                 FileRequest, FilePage, LoanRequest, LoanOrder, CatalogPage>;

// Returns the RepairRequest that `message` is or carries, or nullptr.
[[nodiscard]] inline const RepairRequest* find_repair_request(const ControlMessage& message) {
  const auto* update = std::get_if<PlayerUpdate>(&message);
  if (update == nullptr) return std::get_if<RepairRequest>(&message);
  return update->repair ? &*update->repair : nullptr;
}

template <typename... Messages>
using PointerVariant = std::variant<const Messages*...>;
using ControlMessagePointer = boost::mp11::mp_apply<PointerVariant, ControlMessage>;

// The result is valid until the thread's next call.
[[nodiscard]] ByteView encode_control_message(ControlMessagePointer message);
[[nodiscard]] ByteView encode_control_message(const auto& message) {
  return encode_control_message(ControlMessagePointer{&message});
}
[[nodiscard]] std::optional<ControlMessage> decode_control_message(ByteView bytes);

}  // namespace fogrelay::inline wire
