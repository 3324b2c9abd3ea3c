// The record of one shard, or of several merged. It is serialized with protocol/codec.h.
#pragma once

#include <vector>

#include "check/histogram.h"
#include "check/run_description.h"
#include "check/violations.h"
#include "core/bytes.h"

namespace fogrelay::check {

// The resolution of EdgeLoad.
inline constexpr Duration load_interval = 100ms;
inline constexpr std::int64_t load_intervals_per_second = 1s / load_interval;
// A join request that stays unanswered for longer is recorded.
inline constexpr Duration answer_timeout = 5s;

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
};

// All observations of one content under one sequence number, by one kind of source.
struct ChunkObservation {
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
  }
};

// Inclusive, within one epoch.
struct SequenceRange {
  SequenceNumber first;
  SequenceNumber last;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.first);
    visit(2, self.last);
  }
};

// A repair request for one chunk, or a period with a direct stripe.
struct EdgeRequest {
  NodeIndex edge = 0;
  RunTime start{};
  RunTime end{};           // `never` for a repair request and for a current direct stripe.
  RunTime receive_time{};  // The player's last datagram from `edge` before the skip.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.start);
    visit(3, self.end);
    visit(4, self.receive_time);
  }
};

// A period in which a refusal was continuously in force.
struct RefusalPeriod {
  RunTime start{};
  RunTime end{};

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.start);
    visit(2, self.end);
  }
};

// A logged skip, with the evidence that can only be judged once t0 is known.
struct SkipRecord {
  SequenceNumber sequence;
  RunTime time{};
  Duration path_rtt{};                  // The longest to an edge that the player has contacted.
  std::vector<RefusalPeriod> refusals;  // The latest few: a skip may be logged after its deadline.
  std::vector<EdgeRequest> requests;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.sequence);
    visit(2, self.time);
    visit(3, self.path_rtt);
    visit(4, self.refusals);
    visit(5, self.requests);
  }
};

// One viewer's time from join to leave. An event that did not happen has no time.
struct SessionRecord {
  NodeIndex node = 0;
  RunTime join_time{};
  std::optional<RunTime> answer_time;
  std::optional<RunTime> admission_time;
  std::optional<RunTime> first_play_time;
  RunTime end_time{};  // When the viewer left, or the end of the run.
  // These two leave out catch-up chunks.
  std::uint32_t played_count = 0;
  std::uint32_t on_time_count = 0;
  std::vector<SequenceRange> played_ranges;  // Ascending.
  std::vector<SkipRecord> skips;             // In the order of logging.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.node);
    visit(2, self.join_time);
    visit(3, self.answer_time);
    visit(4, self.admission_time);
    visit(5, self.first_play_time);
    visit(6, self.end_time);
    visit(7, self.played_count);
    visit(8, self.on_time_count);
    visit(9, self.played_ranges);
    visit(10, self.skips);
  }
};

// Chunks count in the second of their t0, and bytes in the second in which they are sent.
struct SecondRecord {
  std::uint64_t on_time_count = 0;
  Histogram delays_ms;
  std::uint64_t fog_bytes = 0;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.on_time_count);
    visit(2, self.delays_ms);
    visit(3, self.fog_bytes);
  }
};

struct EdgeLoad {
  NodeIndex edge = 0;
  std::vector<std::uint64_t> wire_bytes;  // For each load_interval from time 0.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.wire_bytes);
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

struct Record {
  std::uint64_t played_bytes = 0;
  std::uint64_t stripe_bytes = 0;
  std::uint64_t cross_site_stripe_bytes = 0;
  std::uint64_t refused_grant_count = 0;  // Direct stripes withdrawn with an explicit refusal.
  std::vector<SecondRecord> seconds;
  std::vector<SessionRecord> sessions;
  std::vector<ChunkObservation> observations;
  std::vector<EdgeLoad> edge_loads;
  std::vector<std::uint64_t> evicted_keys;  // One value for each evicted player, with duplicates.
  std::vector<OriginOutage> origin_outages;
  std::vector<RunTime> audit_times;
  std::vector<std::string> invalid_reasons;
  Histogram lateness_us;
  ViolationLog violations;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.played_bytes);
    visit(2, self.stripe_bytes);
    visit(3, self.cross_site_stripe_bytes);
    visit(4, self.refused_grant_count);
    visit(5, self.seconds);
    visit(6, self.sessions);
    visit(7, self.observations);
    visit(8, self.edge_loads);
    visit(9, self.evicted_keys);
    visit(10, self.origin_outages);
    visit(11, self.audit_times);
    visit(12, self.invalid_reasons);
    visit(13, self.lateness_us);
    visit(14, self.violations);
  }
};

// An empty record with one SecondRecord for each second of the run, the last maybe partial.
[[nodiscard]] Record create_record(const RunDescription& description);
[[nodiscard]] Bytes serialize_record(const Record& record);
// Throws std::invalid_argument if `bytes` is malformed or does not fit `description`.
[[nodiscard]] Record parse_record(ByteView bytes, const RunDescription& description);
void merge_record(Record& total, Record shard);
// Makes the order of all lists independent of the sharding.
void sort_record(Record& record);

}  // namespace fogrelay::check
