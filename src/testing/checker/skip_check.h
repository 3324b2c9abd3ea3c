// Checks one logged skip: that it was not early, and that edges were asked for the chunk in time.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

struct LoggedSkip {
  const SessionRecord& session;
  TrackId track;
  const CatalogChunk& chunk;
  const SkipRecord& evidence;
};

// Adds any violation to `record`. Returns false if the skip is counted in `record.excuses` instead.
[[nodiscard]] bool check_skip(const RunDescription& description, Record& record,
                              const LoggedSkip& skip);
// The part of check_skip that does not concern requests and delivery.
void check_skip_time(const RunDescription& description, Record& record, const LoggedSkip& skip);

}  // namespace fogrelay::checker
