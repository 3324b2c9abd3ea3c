// The checks that need the merged record of the whole run. Each adds to `record.violations`.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

// The highest p99 delay of any window, or nullopt if that is infinite.
struct WorstWindows {
  std::optional<std::uint64_t> p99_ms = 0;
  std::optional<std::uint64_t> p99_without_slow_lines_ms = 0;  // See has_slow_line.
};

// check_sessions must have run.
WorstWindows check_timeliness(Record& record);
// Also makes the run invalid if an origin crash was never audited.
void check_durability(const RunDescription& description, const ChunkCatalogs& catalogs,
                      Record& record);
// The part of the admission promise that forbids admission during an overload.
void check_overload_admissions(const RunDescription& description, Record& record);

// The origins, with the outages that the harness chose at run time.
[[nodiscard]] std::vector<NodeDescription> describe_origins(const RunDescription& description,
                                                            const Record& record);
// True if the encoder and a majority of the origins have no fault in `period`, and those origins
// have the input of `track` or, without it, of every track.
[[nodiscard]] bool can_publish(const RunDescription& description, const Record& record,
                               Period period, std::optional<TrackId> track = std::nullopt);
// The delays of the seconds in [first_second, first_second + second_count).
[[nodiscard]] Histogram merge_delays(const Record& record, std::size_t first_second,
                                     std::size_t second_count,
                                     Histogram SecondRecord::*member = &SecondRecord::delays_ms);
// An edge's wire rate in bits per second over the second that ends with load interval `index`.
[[nodiscard]] double get_trailing_rate(const EdgeLoad& load, std::size_t index);

}  // namespace fogrelay::checker
