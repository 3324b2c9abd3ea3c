// What one machine records of a rehearsal. It is serialized with wire/codec.h, so a new member goes
// at the end of its struct. Times count from the first join.
#pragma once

#include <filesystem>

#include "testing/checker/record.h"

namespace fogrelay::rehearsal {

inline constexpr std::uint32_t max_viewer_count = 2'000'000;
inline constexpr std::uint32_t max_host_count = 1000;
inline constexpr Duration max_duration = 6h;

// Equal on all machines of a rehearsal.
struct RehearsalPlan {
  Duration start_wall_time{};  // Since the Unix epoch.
  Duration duration{};
  Duration join_duration{};
  std::uint32_t viewer_count = 0;
  std::uint32_t host_count = 1;

  bool operator==(const RehearsalPlan&) const = default;
};

enum class SessionEnd : std::uint8_t {
  exit,     // The rehearsal or the match has ended.
  yielded,  // An edge has asked the player to make room for a real viewer.
  expired,  // The player was out of contact for longer than the grace period.
  denied,
};

struct RenditionStart {
  Duration time{};
  Bitrate rate;
};

// One player's time from a request for admission until a SessionEnd. The counts omit catch-up
// chunks.
struct ViewerSession {
  std::uint32_t viewer_index = 0;
  Duration join_time{};
  std::optional<Duration> answer_time;
  std::optional<Duration> admission_time;
  std::optional<Duration> first_play_time;
  Duration end_time{};
  SessionEnd end_cause{};
  std::uint32_t played_count = 0;
  std::uint32_t on_time_count = 0;
  std::uint32_t skipped_count = 0;  // Logged or not.
  Duration longest_gap{};
  std::vector<RenditionStart> renditions;
};

// The players that have released one payload for one chunk.
struct PayloadVariant {
  TrackId track_id;
  SequenceNumber sequence;
  Key128 digest{};
  std::uint64_t player_count = 0;
  Duration first_time{};
  std::uint32_t first_viewer_index = 0;
};

// Catch-up chunks included.
struct PlaybackTotals {
  std::uint64_t admission_count = 0;
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
};

struct EdgeTraffic {
  Bitrate egress_cap;
  std::vector<std::uint64_t> wire_bytes;  // For each checker::load_interval.
};

// What the servers' admin interfaces have reported.
struct ServerRecord {
  std::vector<EdgeTraffic> edges;
  std::vector<checker::FaultLabel> incidents;
  PlaybackTotals totals;  // Of rehearsal accounts.
  bool had_critical_problem = false;
};

struct HostRecord {
  RehearsalPlan plan;
  std::uint32_t host_index = 0;
  Duration end_time{};  // Before plan.duration if a signal has ended the rehearsal.
  std::vector<ViewerSession> sessions;
  std::vector<checker::SecondRecord> seconds;
  std::vector<PayloadVariant> payloads;
  checker::ViolationLog violations;
  checker::Histogram lateness_us;
  PlaybackTotals totals;
  std::uint64_t corrupt_count = 0;  // Failed verifications.
  std::uint64_t catch_up_skip_count = 0;
  std::uint64_t played_bytes = 0;
  std::uint32_t ready_fog_node_count = 0;
  std::optional<ServerRecord> servers;  // Only the host with index 0 has it.
  bool is_cmaf = false;
};

[[nodiscard]] Bytes serialize_host_record(const HostRecord& record);
// Throws std::invalid_argument if `bytes` is malformed, or has a time or an index out of range.
[[nodiscard]] HostRecord parse_host_record(ByteView bytes);

}  // namespace fogrelay::rehearsal
