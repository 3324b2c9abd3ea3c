// Finds each session's due chunks that were not played, and checks the skip promise for them.
// Also checks that each rendition switch joins two tracks at a keyframe.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

// The limit of the timeliness promise.
inline constexpr Duration max_timely_delay = 3s;

// Catch-up chunks count in neither total.
struct SessionOutcome {
  std::uint64_t due_count = 0;
  std::uint64_t skipped_count = 0;  // Logged or not.
  Duration longest_gap{};           // The longest run of skipped chunks, on the stream's timeline.
  RunTime first_skip_t0 = never;
};

struct SessionResults {
  std::vector<SessionOutcome> outcomes;  // One for each of Record::sessions.
  // For each second of t0: chunks past their deadline, but neither played nor skipped when the
  // session ended, and too young to have broken the timeliness promise.
  std::vector<std::uint64_t> overdue_counts;
  std::uint64_t catch_up_skip_count = 0;
  std::uint64_t checked_skip_count = 0;  // Logged skips that no entry of Record::excuses counts.
  // Skips of players that a fault had frozen or cut off from all edges.
  std::uint64_t impaired_skip_count = 0;
};

// Adds violations to `record`, and each skip to its second as an infinite delay.
[[nodiscard]] SessionResults check_sessions(const RunDescription& description,
                                            const ChunkCatalogs& catalogs, Record& record);

}  // namespace fogrelay::checker
