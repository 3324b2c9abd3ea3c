// Checks who may watch: revocations, expired tokens, match ends, frozen joins and restarts.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

// Adds violations of the admission promise to `record`, which must be sorted.
void check_access(const RunDescription& description, const ChunkCatalogs& catalogs, Record& record);

}  // namespace fogrelay::checker
