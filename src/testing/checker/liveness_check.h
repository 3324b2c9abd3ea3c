// Checks that players play again, at the rendition that they were admitted to: after each fault,
// and after an absence within the grace period.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

struct LivenessResults {
  RunTime start_time{};             // The recovery timeout after the last fault.
  std::uint64_t checked_count = 0;  // Sessions that fit in some checked window.
  ViolationLog violations;
};

// Also adds the admission rule `bandwidth_not_kept` to `record.violations`.
[[nodiscard]] LivenessResults check_liveness(const RunDescription& description,
                                             const ChunkCatalogs& catalogs, Record& record);

}  // namespace fogrelay::checker
