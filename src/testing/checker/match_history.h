// The matches of a run, from the span records that leaders committed. See
// journal/match-authority.md.
#pragma once

#include "testing/checker/chunk_catalog.h"

namespace fogrelay::checker {

// The serial of the span of the chunk `sequence`. An odd one marks a break. `record` must be
// sorted.
[[nodiscard]] std::uint32_t find_chunk_serial(const Record& record, TrackId track,
                                              SequenceNumber sequence);
// When a leader first committed `serial` or a later one on any track, or `never`.
[[nodiscard]] RunTime find_commit_time(const Record& record, std::uint32_t serial);
// The first time in `period` at which `node` received a span of `serial` or a later one, or
// `never`.
[[nodiscard]] RunTime find_receipt_time(const Record& record, NodeIndex node, std::uint32_t serial,
                                        Period period);
// True if each edge that runs in `period` has had a span of `serial` or a later one since its
// start.
[[nodiscard]] bool have_edges_reached_serial(const RunDescription& description,
                                             const Record& record, std::uint32_t serial,
                                             Period period);
// The rules for the origins: each boundary has a request, each request is committed in time, and no
// key seals the published chunks of two serials.
void check_match_boundaries(const RunDescription& description, const ChunkCatalogs& catalogs,
                            Record& record);

}  // namespace fogrelay::checker
