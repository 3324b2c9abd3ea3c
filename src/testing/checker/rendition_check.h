// The part of the admission promise that concerns renditions: when a player may be moved below the
// one that it was admitted to, and when it must be moved back.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

// Adds to the violations, excuses and evicted players of `record`.
void check_renditions(const RunDescription& description, const ChunkCatalogs& catalogs,
                      Record& record);

}  // namespace fogrelay::checker
