// The report's figures of where the time goes; see docs/bench.md.
#pragma once

#include "testing/checker/report_json.h"

namespace fogrelay::checker {

// `release_delays_ms` may include skips, which the result leaves out.
[[nodiscard]] Json create_timing_json(const Record& record, const ChunkCatalogs& catalogs,
                                      Histogram release_delays_ms);

}  // namespace fogrelay::checker
