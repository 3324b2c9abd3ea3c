// The record of one shard, or of several merged. It is serialized with wire/codec.h.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "testing/checker/access_record.h"
#include "testing/checker/histogram.h"
#include "testing/checker/session_record.h"
#include "testing/checker/timing_record.h"
#include "testing/checker/violations.h"

namespace fogrelay::checker {

// The resolution of EdgeLoad.
inline constexpr Duration load_interval = 100ms;
inline constexpr std::int64_t load_intervals_per_second = 1s / load_interval;
// A join request that stays unanswered for longer is recorded.
inline constexpr Duration answer_timeout = 5s;
// A player has this long after a deadline, or after its return, to log a skip.
inline constexpr Duration skip_logging_timeout = 1s;
// A server need not send to a player from which it has heard nothing for this long.
inline constexpr Duration player_silence_timeout = 5s;

// Rounds up, so that a value within a limit in milliseconds was within it in microseconds.
constexpr std::uint64_t to_milliseconds(Duration duration) {
  return duration <= 0us ? 0 : std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

// Identifies a run of stream bytes.
struct ChunkContentId {
  std::optional<std::uint64_t> offset;  // Not set if the bytes are too few to locate.
  std::uint64_t size = 0;
  Bytes short_payload;  // The bytes themselves, in that case.

  auto operator<=>(const ChunkContentId&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.size);
    visit(2, self.offset);
    visit(3, self.short_payload);
  }
};

enum class ChunkSource : std::uint8_t {
  published,  // Seen at an origin.
  played,
  announced,  // An edge named it as its latest chunk. The content is unknown.
  fetched,    // Returned in the audit at `time`.
  offered,    // An edge named it as a stopped track's last chunk. It counts only if it is fetched.
};

// All observations of one content under one track and sequence number, by one kind of source.
struct ChunkObservation {
  TrackId track;
  SequenceNumber sequence;
  ChunkSource source{};
  ChunkContentId content;
  RunTime time{};  // The earliest.
  std::optional<NodeIndex> node;
  std::uint64_t count = 0;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.sequence);
    visit(2, self.source);
    visit(3, self.content);
    visit(4, self.time);
    visit(5, self.node);
    visit(6, self.count);
    visit(7, self.track);
  }
};

// A control packet between a player and an edge, in either direction, that the harness dropped.
struct PacketLoss {
  NodeIndex player = 0;
  RunTime time{};
  NodeIndex edge = 0;
  bool is_handshake = false;
  RunTime recovery_time{};  // When TCP delivered it after all, or `never`.
  std::uint32_t tag = 0;    // See get_packet_tag.

  auto operator<=>(const PacketLoss&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.player);
    visit(2, self.time);
    visit(3, self.edge);
    visit(4, self.is_handshake);
    visit(5, self.recovery_time);
    visit(6, self.tag);
  }
};

// An edge or a fog node took stripes from a player that still requested them as needed.
struct Withdrawal {
  NodeIndex server = 0;
  RunTime time{};
  NodeIndex player = 0;
  std::uint32_t grant_mask = 0;
  RunTime grant_time{};
  RunTime stop_time{};           // From this time on, the stripes were not sent.
  bool is_announced = false;     // Otherwise the server only stopped sending.
  std::string violation_reason;  // Why the contract's exception does not apply; empty if it does.
  RunTime resume_time = never;   // When the server sent the same grant again.

  auto operator<=>(const Withdrawal&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.server);
    visit(2, self.time);
    visit(3, self.player);
    visit(4, self.grant_mask);
    visit(5, self.stop_time);
    visit(6, self.is_announced);
    visit(7, self.violation_reason);
    visit(8, self.grant_time);
    visit(9, self.resume_time);
  }
};

// An edge began to treat a player as admitted, or a fog node that had shed accepted a player.
struct Acceptance {
  NodeIndex server = 0;
  RunTime time{};
  NodeIndex player = 0;
  std::uint64_t player_id = 0;  // At an edge: of the PlayerUpdate that it accepted.

  auto operator<=>(const Acceptance&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.server);
    visit(2, self.time);
    visit(3, self.player);
    visit(4, self.player_id);
  }
};

// From an edge's first instruction to wait until its last one, or until it admitted the player.
struct QueuePeriod {
  NodeIndex edge = 0;
  RunTime start{};
  RunTime end{};
  NodeIndex player = 0;

  auto operator<=>(const QueuePeriod&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.start);
    visit(3, self.end);
    visit(4, self.player);
  }
};

// An edge counted a player's lease or, with `has_stripes`, sent it stripes at most 1 s apart.
struct ServicePeriod {
  NodeIndex edge = 0;
  NodeIndex player = 0;
  RunTime start{};
  RunTime end{};
  bool has_stripes = false;
  RunTime request_time = never;  // Of the player's last request before the first stripe, if any.

  auto operator<=>(const ServicePeriod&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.player);
    visit(3, self.start);
    visit(4, self.end);
    visit(5, self.has_stripes);
    visit(6, self.request_time);
  }
};

// Chunks count in the second of their t0, and bytes in the second in which they are sent.
struct SecondRecord {
  std::uint64_t on_time_count = 0;
  Histogram delays_ms;
  Histogram slow_line_delays_ms;  // The part of delays_ms for which has_slow_line holds.
  std::uint64_t fog_bytes = 0;
  std::uint64_t borrowed_fog_bytes = 0;  // Of fog_bytes: to players of another site.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.on_time_count);
    visit(2, self.delays_ms);
    visit(3, self.fog_bytes);
    visit(4, self.slow_line_delays_ms);
    visit(5, self.borrowed_fog_bytes);
  }
};

struct EdgeLoad {
  NodeIndex edge = 0;
  std::vector<std::uint64_t> wire_bytes;      // For each load_interval from time 0.
  PackedList<ServicePeriod> service_periods;  // Sorted.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.wire_bytes);
    visit(3, self.service_periods);
  }
};

struct OriginOutage {
  NodeIndex origin = 0;
  Outage outage;
  bool loses_disk = false;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.origin);
    visit(2, self.outage.start);
    visit(3, self.outage.end);
    visit(4, self.outage.kind);
    visit(5, self.outage.from_role);
    visit(6, self.loses_disk);
  }
};

// One rendition's input did not reach one origin.
struct InputOutage {
  NodeIndex origin = 0;
  TrackId track;
  Period period;

  [[nodiscard]] bool overlaps_period(Period other) const {
    return period.start <= other.end && other.start < period.end;
  }
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.origin);
    visit(2, self.track);
    visit(3, self.period);
  }
};

// How often each exception kept an event from being a violation.
struct ExcuseCounts {
  std::uint64_t replaced_stripe_count = 0;
  std::uint64_t edge_shed_stripe_count = 0;
  std::uint64_t fog_shed_stripe_count = 0;
  std::uint64_t expired_session_count = 0;
  std::uint64_t link_lowering_count = 0;
  std::uint64_t shortage_lowering_count = 0;
  std::uint64_t stopped_rendition_lowering_count = 0;
  // With lost_handshake_skip_count, these are the logged skips whose requests were not checked.
  std::uint64_t unlocated_skip_count = 0;
  std::uint64_t late_chunk_skip_count = 0;
  std::uint64_t late_admission_skip_count = 0;
  std::uint64_t expired_session_skip_count = 0;
  std::uint64_t impaired_skip_count = 0;
  std::uint64_t account_change_skip_count = 0;
  // These three rest on Record::losses.
  std::uint64_t lost_join_count = 0;
  std::uint64_t lost_handshake_skip_count = 0;
  std::uint64_t unheard_chunk_count = 0;
  // With unheard_chunk_count, these are the chunks for which a gap notice replaces the skip.
  std::uint64_t unknown_position_chunk_count = 0;
  std::uint64_t unknown_at_return_chunk_count = 0;
  std::uint64_t lost_epoch_chunk_count = 0;
  std::uint64_t resumed_track_chunk_count = 0;
};

struct Record {
  std::uint64_t played_bytes = 0;
  std::uint64_t stripe_bytes = 0;
  std::uint64_t cross_site_stripe_bytes = 0;
  // From fog nodes to players, at the index sender's ISP * isp_count + receiver's ISP.
  std::vector<std::uint64_t> isp_bytes;
  std::uint64_t fog_cross_site_bytes = 0;  // Of isp_bytes.
  std::vector<SecondRecord> seconds;
  std::vector<SessionRecord> sessions;
  std::vector<ChunkObservation> observations;
  std::vector<EdgeLoad> edge_loads;
  std::vector<NodeIndex> evicted_players;  // With duplicates.
  std::vector<PacketLoss> losses;
  std::vector<Withdrawal> withdrawals;
  std::vector<Acceptance> acceptances;
  std::vector<QueuePeriod> queue_periods;
  std::vector<OriginOutage> origin_outages;
  std::vector<InputOutage> input_outages;
  std::vector<RunTime> audit_times;
  std::vector<std::string> invalid_reasons;
  AccessRecord access;
  TimingRecord timing;
  Histogram lateness_us;
  ViolationLog violations;
  ExcuseCounts excuses;  // Counted on the merged record, and not serialized.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.played_bytes);
    visit(2, self.stripe_bytes);
    visit(3, self.cross_site_stripe_bytes);
    visit(4, self.losses);
    visit(5, self.seconds);
    visit(6, self.sessions);
    visit(7, self.observations);
    visit(8, self.edge_loads);
    visit(9, self.evicted_players);
    visit(10, self.origin_outages);
    visit(11, self.audit_times);
    visit(12, self.invalid_reasons);
    visit(13, self.lateness_us);
    visit(14, self.violations);
    visit(15, self.withdrawals);
    visit(16, self.acceptances);
    visit(17, self.queue_periods);
    visit(18, self.isp_bytes);
    visit(19, self.fog_cross_site_bytes);
    visit(20, self.input_outages);
    visit(21, self.access);
    visit(23, self.timing);
  }
};

// An empty record with one SecondRecord for each second of the run, the last maybe partial.
[[nodiscard]] Record create_record(const RunDescription& description);
[[nodiscard]] Bytes serialize_record(const Record& record);
// Throws std::invalid_argument if `bytes` is malformed or does not fit `description`.
[[nodiscard]] Record parse_record(ByteView bytes, const RunDescription& description);
// Returns only Record::withdrawals, at a small part of the cost. Throws as parse_record does.
[[nodiscard]] std::vector<Withdrawal> parse_withdrawals(ByteView bytes);
void merge_record(Record& total, Record shard);
// Makes the order of all lists independent of the sharding.
void sort_record(Record& record);

}  // namespace fogrelay::checker
