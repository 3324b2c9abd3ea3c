// The published chunks of each track, joined from what every shard saw.
#pragma once

#include <filesystem>
#include <vector>

#include "testing/checker/record.h"

namespace fogrelay::checker {

struct CatalogChunk {
  SequenceNumber sequence;
  std::optional<ChunkContentId> content;  // Not set if only its existence is known.
  RunTime t0{};
  Period span;  // On the stream's timeline: the capture times of its first byte and of the next.
  bool is_t0_exact = false;        // Otherwise it is interpolated between its neighbours.
  RunTime publish_time = never;    // By this time, the chunk was published.
  RunTime edge_time = never;       // By this time, an edge had it or a later one.
  bool is_known_to_edges = false;  // An edge named it or a later one of its epoch.
  bool follows_gap = false;        // Input before it was never published.
};

struct ChunkCatalog {
  TrackId track;
  std::vector<CatalogChunk> chunks;  // In sequence order.
  Duration longest_gap{};            // Of input that no origin published.

  // The index of the first chunk whose sequence number is at least `sequence`.
  [[nodiscard]] std::size_t find_index(SequenceNumber sequence) const;
  [[nodiscard]] const CatalogChunk* find_chunk(SequenceNumber sequence) const;
  // True if some input in `period` of the stream's timeline was never published.
  [[nodiscard]] bool has_gap(Period period) const;
};

// True if a rendition_outage left a gap in the catalog's track at some time in `period`.
[[nodiscard]] bool is_track_stopped(const RunDescription& description, const Record& record,
                                    const ChunkCatalog& catalog, Period period);

using ChunkCatalogs = std::vector<ChunkCatalog>;  // By track.

// Also reports observations that contradict each other. `record` must be sorted.
[[nodiscard]] ChunkCatalogs build_chunk_catalogs(const RunDescription& description, Record& record);
// Writes chunks.csv for track 0, and chunks-N.csv for track N.
void write_catalog_trace(const ChunkCatalog& catalog, const std::filesystem::path& directory);

}  // namespace fogrelay::checker
