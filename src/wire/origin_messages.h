// The schema of messages between an origin and its clients: edges, other origins and operators.
// The order of members and of OriginMessage's alternatives is the wire format: only append, here
// and in messages.proto.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "wire/messages.h"
#include "wire/stream_timeline.h"

namespace fogrelay::inline wire {

// These keep an OriginStatus within a datagram between servers.
inline constexpr std::size_t max_status_range_count = 48;
inline constexpr std::size_t max_status_track_count = 32;
inline constexpr std::size_t max_status_clock_count = 4;
inline constexpr std::size_t max_epoch_start_count = 8;

enum class OriginClientKind : std::uint8_t {
  edge,    // Receives each chunk once it is published.
  origin,  // Receives each chunk once it is sealed, and each change of the status.
  reader,  // Receives only what it fetches.
};

// Of one edge in a poll, and the sum over all edges in a status.
struct CapacityBalance {
  Bitrate shortfall_rate;  // That admitted players lack, and that other edges may have to supply.
  Bitrate spare_rate;      // That no admitted player may claim.
  Bitrate skipping_rate;   // The part of shortfall_rate for the players of an overloaded edge.
  Bitrate idle_rate;       // Of the egress, whoever may claim it. At least spare_rate, or 0.
};

// Client to origin: renews the subscription to one track, and asks for its OriginStatus.
struct OriginPoll {
  Duration send_time{};
  OriginClientKind kind{};
  bool needs_relay = false;  // The edge does not hear the leader, so a standby should push.
  SequenceNumber
      latest_sequence;  // With key_id and publication_mac, the edge's newest PublicationProof.
  std::uint32_t key_id = 0;
  SequenceNumber range_cursor;  // If set, the reply lists only the stored chunks before this one.
  SequenceNumber catalog_version;  // A CatalogUpdate precedes the reply if this one is outdated.
  std::optional<CapacityBalance> balance;  // From an edge.
  TrackId track_id;
  std::optional<TimelineCursor> timeline_cursor;  // From a packager. Zero before its first segment.
  std::optional<Bitrate> committed_rate;          // Of an edge, once it has warmed up.
  std::vector<IndexRequest> index_requests;  // An IndexUpdate precedes the reply if it has records.
  RecordId head_id;  // From an origin: PendingRecords precede the reply if it lacks any.
  std::uint64_t publication_mac = 0;
  std::uint64_t catalog_mac = 0;                // Of the CatalogUpdate with catalog_version.
  std::optional<std::uint64_t> packager_token;  // Without it, the timeline's members are ignored.
  std::vector<std::uint16_t> input_programs;    // From an edge: the last choice that a status had.
  // The rendition of input_programs. An origin that has lost its disk can have other track ids.
  std::string input_stream_name;
  Bitrate input_mean_rate;
};

struct EpochStart {
  std::uint32_t epoch = 0;
  SequenceNumber predecessor;  // Of the epoch's first chunk. Not set if the origin did not know it.
};

struct SequenceRange {
  SequenceNumber first;
  std::uint32_t count = 0;
};

struct ClockReading {
  std::uint32_t epoch = 0;
  Duration stream_time{};
  Duration uncertainty{};
};

enum class OriginRole : std::uint8_t {
  recovering,  // Catching up after a start, or leaving. Neither votes nor serves edges.
  standby,
  candidate,  // Has won its epoch, and is fencing the earlier ones.
  leader,
};

// The newest chunk that may have reached an edge.
struct ChainEnd {
  SequenceNumber sequence;
  Duration age{};  // It follows every chunk that was published this long before the status.
};

// The state of the origin, and of one track: its sequence numbers are those of `track_id`.
struct OriginStatus {
  Duration origin_time{};                    // On the origin's clock; orders its statuses.
  std::optional<Duration> echoed_send_time;  // Not set in an announcement.
  OriginRole role{};
  // The origin acknowledges no chunk to the leader of an earlier epoch. Zero until it has
  // recovered that fence after a start.
  std::uint32_t epoch = 0;
  SequenceNumber published_sequence;
  std::vector<ClockReading> clocks;
  // The rest is for other origins and readers.
  // Durable chunks, newest range first. For a reader, also the published chunks that this origin
  // holds only in memory.
  std::vector<SequenceRange> stored_ranges;
  SequenceNumber sealed_sequence;  // A leader's newest chunk.
  bool has_leader = false;
  std::uint32_t input_count = 0;  // Tracks that have input.
  bool is_storage_healthy = false;
  bool has_failed_recently = false;  // As a leader or in a campaign: others should go first.
  // The last epoch that this process led. published_sequence is final for that epoch.
  std::uint32_t ended_epoch = 0;
  // The origin is alone by configuration, or has the chunks of another that answers it.
  bool is_current = false;
  TrackId track_id;
  std::optional<CapacityBalance> balance;  // For an edge, while any has a shortfall.
  std::vector<TrackId> track_ids;          // See ChunkLog::list_track_ids. Not sent to edges.
  std::optional<Duration> wall_time;  // Since the Unix epoch, for a poll with a timeline_cursor.
  std::vector<std::uint16_t> input_programs;  // See Origin::set_input_programs.
  // How long the answers of both other origins have been overdue.
  Duration isolation_duration{};
  SequenceNumber retained_sequence;   // Earlier chunks have expired.
  std::optional<ChainEnd> chain_end;  // From a leader, and from any origin to a reader.
  // Of the newest published epochs, in order. Not sent to edges, which have the index.
  std::vector<EpochStart> epoch_starts;
  // An origin started with an empty disk, and the third origin may be the only holder of published
  // chunks up to this epoch.
  std::optional<std::uint32_t> unverified_epoch;
  // For an edge's poll without committed_rate: the last one from its address, if that is recent.
  Bitrate previous_committed_rate;
  Duration previous_commitment_age{};
  // Bit n: published_sequence is final for the epoch of stored_ranges[n], as for ended_epoch.
  std::uint64_t ended_range_mask = 0;
  bool has_free_successors = false;  // The winner of `epoch` is known to have reserved none.
  Bytes codec_headers;            // For another origin, if it fits. See Origin::set_codec_headers.
  bool is_track_removed = false;  // For a reader: the origin's configuration omits track_id.
  std::uint32_t damage_mask = 0;  // Bit n: a track's input lost packets about n seconds ago.
  std::vector<IndexCheckpoint> checkpoints;  // Indexed by ChainKind.
  // For another origin: the newest span record, committed or not, and the newest durable one.
  RecordId head_id;
  RecordId durable_head_id;
  // For another origin. Bit n: this origin votes for origin n in `epoch`. Not set if it accepts
  // every epoch that etcd has recorded, and no other.
  std::optional<std::uint32_t> vote_mask;
  // The last leader that this origin heard lets the two others elect a successor without etcd.
  bool has_waiver = false;
  // No leader has been active since this origin joined the input, so older input may be
  // unpublished.
  bool lacks_old_input = false;
};

// Client to origin: asks for data stripes of one chunk.
struct ChunkFetch {
  SequenceNumber sequence;
  StripeMask mask = 0;
  TrackId track_id;
};

// Origin to client: the origin does not have the chunk.
struct FetchRefusal {
  SequenceNumber sequence;
  TrackId track_id;
};

// Origin to client.
struct CatalogUpdate {
  Bytes signed_catalog;
  std::uint64_t version_mac = 0;  // From compute_catalog_mac.
};

// Origin to origin: span records that are not known to be committed, oldest first.
struct PendingRecords {
  std::vector<Bytes> signed_records;
};

using OriginMessage = std::variant<OriginPoll, OriginStatus, ChunkFetch, FetchRefusal,
                                   CatalogUpdate, IndexUpdate, PendingRecords, CatalogPage>;

// The message is nested in field 100, so that it is never taken for a ControlMessage. The result
// is valid until the thread's next call.
[[nodiscard]] ByteView encode_origin_message(const OriginMessage& message);
[[nodiscard]] std::optional<OriginMessage> decode_origin_message(ByteView bytes);

}  // namespace fogrelay::inline wire
