// What an edge knows of one player on one rendition in one minute. It has no address.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/stream/player_output.h"
#include "roles/edge/edge.h"

namespace fogrelay::sessions {

using Minute = std::int64_t;  // Since the Unix epoch.

// Played chunks, and then skipped ones by SkipReason.
using ChunkTotals = std::array<std::uint32_t, 4>;

// Its bytes are the file format. Counts saturate.
struct SessionRecord {
  std::uint64_t viewer_id = 0;
  std::uint32_t player_id = 0;  // The low bits.
  std::uint32_t rate_kbps = 0;  // 0 while the player waits.
  std::uint16_t track_id = 0;
  std::uint16_t played_count = 0;
  std::array<std::uint16_t, 3> skip_counts{};  // By SkipReason.
  std::uint16_t max_delay_ms = 0;
  std::uint16_t max_queue_delay_ms = 0;
  std::uint16_t condition_mask = 0;
  std::uint8_t first_second = 0;  // These four are times of updates within the minute.
  std::uint8_t last_second = 0;
  std::uint8_t first_skip_second = 0;
  std::uint8_t last_skip_second = 0;
  std::uint8_t fog_stripe_count = 0;  // These four are as in the last update.
  std::uint8_t direct_stripe_count = 0;
  SwitchReason switch_reason{};
  Transport transport{};
  // Since the player's session began, as of the last update. The counts above are their increase.
  ChunkTotals totals{};
};
static_assert(sizeof(SessionRecord) == 56);
// The format of 0.3.0 and earlier ends before `totals`.
inline constexpr std::size_t v1_record_size = offsetof(SessionRecord, totals);
static_assert(v1_record_size == 40);

// The record to which `sample` belongs, before add_sample.
[[nodiscard]] SessionRecord start_record(const edge::PlayerSample& sample, std::uint8_t second);
[[nodiscard]] bool is_same_session(const SessionRecord& left, const SessionRecord& right);
void add_sample(SessionRecord& record, const edge::PlayerSample& sample, std::uint8_t second);
// Notes that further records of the viewer in the same minute have exceeded a limit.
void mark_omissions(SessionRecord& record);
// The record of an account's denials for `cause`. It names no player.
[[nodiscard]] SessionRecord start_denial_record(std::uint64_t viewer_id, DenialCause cause,
                                                std::uint8_t second);
// With the causes of a bad picture, in words.
[[nodiscard]] nlohmann::json describe_record(Minute minute, const SessionRecord& record);
// `records` is an array of results of describe_record from all edges, from `first_minute` on. Sets
// the counts of each to the increase of its player's totals, so that no lost or repeated update
// changes their sum.
void merge_counts(nlohmann::json& records, Minute first_minute);

}  // namespace fogrelay::sessions
