#include "testing/checker/chunk_catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "testing/checker/trace.h"

namespace fogrelay::checker {
namespace {

using Observations = std::span<const ChunkObservation>;

// A larger jump within an epoch is a corrupt sequence number, and no run of unobserved chunks.
constexpr std::uint32_t max_unobserved_count = 1'000'000;

std::string format_content(const ChunkContentId& content) {
  return fmt::format("{} bytes at offset {}", content.size,
                     content.offset ? fmt::to_string(*content.offset) : "unknown");
}

// The origin's first version, or else the one that most players played.
std::optional<ChunkContentId> select_content(Observations observations) {
  const ChunkObservation* published = nullptr;
  std::map<ChunkContentId, std::uint64_t> play_counts;
  for (const ChunkObservation& entry : observations) {
    if (entry.source == ChunkSource::played) play_counts[entry.content] += entry.count;
    if (entry.source == ChunkSource::published && (!published || entry.time < published->time)) {
      published = &entry;
    }
  }
  if (published != nullptr) return published->content;
  if (play_counts.empty()) return std::nullopt;
  return std::ranges::max_element(play_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

// `observations` have one sequence number. Returns nullopt if the chunk never left the origins.
std::optional<CatalogChunk> join_observations(Observations observations, ViolationLog& violations) {
  CatalogChunk chunk{.sequence = observations[0].sequence, .content = select_content(observations)};
  const ChunkObservation* previous = nullptr;
  for (const ChunkObservation& entry : observations) {
    if (entry.source == ChunkSource::fetched) continue;
    if (entry.source == ChunkSource::offered) {
      if (std::ranges::count(observations, ChunkSource::fetched, &ChunkObservation::source) > 0)
        chunk.publish_time = std::min(chunk.publish_time, entry.time);
      continue;
    }
    chunk.publish_time = std::min(chunk.publish_time, entry.time);
    if (entry.source != ChunkSource::published) {
      chunk.edge_time = std::min(chunk.edge_time, entry.time);
      chunk.is_known_to_edges = true;
    }
    if (entry.source == ChunkSource::announced || entry.content == chunk.content) continue;
    const bool is_played = entry.source == ChunkSource::played;
    const Promise promise = is_played ? Promise::integrity : Promise::durability;
    const std::string_view rule = is_played ? "played_other_chunk" : "sequence_reused";
    // Several shards may report one content; count it under its earliest observation.
    if (!previous || previous->source != entry.source || previous->content != entry.content) {
      std::uint64_t count = 0;
      for (const ChunkObservation& other : observations) {
        if (other.source == entry.source && other.content == entry.content) count += other.count;
      }
      violations.add_violation(
          promise, rule,
          {entry.time, entry.node, entry.sequence,
           fmt::format("{}; expected {}", format_content(entry.content),
                       format_content(chunk.content.value_or(ChunkContentId{}))),
           entry.track},
          is_played ? count : 1);
    }
    previous = &entry;
  }
  if (chunk.publish_time == never) return std::nullopt;
  return chunk;
}

// The indices of an epoch are consecutive from 0, so a chunk proves that all lower ones exist.
void append_chunk(std::vector<CatalogChunk>& chunks, CatalogChunk chunk) {
  if (!chunks.empty()) {
    const SequenceNumber last = chunks.back().sequence;
    const std::uint32_t epoch = chunk.sequence.get_epoch();
    SequenceNumber next =
        last.get_epoch() == epoch ? last.get_next() : SequenceNumber::from_parts(epoch, 0);
    if (chunk.sequence.value - next.value <= max_unobserved_count) {
      for (; next < chunk.sequence; next = next.get_next()) chunks.push_back({.sequence = next});
    }
  }
  chunks.push_back(std::move(chunk));
}

// Divides the times of `input`, and `span` of the timeline, among the unlocated `chunks`.
void interpolate_times(std::span<CatalogChunk> chunks, Period input, Period span) {
  const auto count = static_cast<std::int64_t>(chunks.size());
  const auto get_part = [&](Period period, std::int64_t index) {
    return period.start + (period.end - period.start) * index / count;
  };
  for (std::int64_t index = 0; index < count; ++index) {
    chunks[index].t0 = std::min(get_part(input, index), chunks[index].publish_time);
    chunks[index].span = {get_part(span, index), get_part(span, index + 1)};
  }
}

void assign_times(const RunDescription& description, ChunkCatalog& catalog,
                  ViolationLog& violations) {
  auto& chunks = catalog.chunks;
  const CatalogChunk* previous = nullptr;  // The last located chunk.
  std::size_t first_unlocated = 0;
  std::uint64_t end_offset = 0;
  RunTime end_time = 0us;  // When the input after `previous` began.
  RunTime span_end = 0us;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    CatalogChunk& chunk = chunks[index];
    if (!chunk.content || !chunk.content->offset) continue;
    const std::uint64_t offset = *chunk.content->offset;
    chunk.t0 = description.get_input_time(offset);
    chunk.span = {
        description.get_capture_time(offset),
        std::min(description.get_capture_time(offset + chunk.content->size), description.duration)};
    chunk.is_t0_exact = true;
    interpolate_times(std::span{chunks}.subspan(first_unlocated, index - first_unlocated),
                      {std::min(end_time, chunk.t0), chunk.t0},
                      {std::min(span_end, chunk.span.start), chunk.span.start});
    const bool is_same_epoch =
        previous != nullptr && previous->sequence.get_epoch() == chunk.sequence.get_epoch();
    if (is_same_epoch && offset < end_offset) {
      violations.add_violation(
          Promise::integrity, "chunk_repeats_input",
          {.time = chunk.publish_time,
           .sequence = chunk.sequence,
           .detail = fmt::format("offset {}; expected at least {}", offset, end_offset),
           .track = catalog.track});
    } else if (previous != nullptr && offset > end_offset) {
      // Unlocated chunks are assumed to be as long as the last located one.
      const std::uint64_t gap_offset =
          end_offset + (index - first_unlocated) * previous->content->size;
      if (gap_offset < offset && (index == first_unlocated || !is_same_epoch)) {
        chunk.follows_gap = true;
        catalog.longest_gap = std::max(catalog.longest_gap,
                                       chunk.span.start - description.get_capture_time(gap_offset));
      }
    }
    previous = &chunk;
    span_end = chunk.span.end;
    first_unlocated = index + 1;
    end_offset = offset + chunk.content->size;
    end_time = std::min(description.get_input_time(end_offset), description.duration);
  }
  if (first_unlocated < chunks.size()) {
    const RunTime last_time = std::max(end_time, chunks.back().publish_time);
    interpolate_times(std::span{chunks}.subspan(first_unlocated), {end_time, last_time},
                      {span_end, last_time});
    end_time = last_time;
  }
  // Input at the very end may still be on its way.
  if (description.duration - end_time > description.playout_deadline) {
    catalog.longest_gap = std::max(catalog.longest_gap, description.duration - end_time);
  }
}

ChunkCatalog build_chunk_catalog(const RunDescription& description, TrackId track, Record& record) {
  ChunkCatalog catalog{.track = track};
  for (Observations remaining =
           std::ranges::equal_range(record.observations, track, {}, &ChunkObservation::track);
       !remaining.empty();) {
    const auto group =
        std::ranges::equal_range(remaining, remaining[0].sequence, {}, &ChunkObservation::sequence);
    if (auto chunk = join_observations(remaining.first(group.size()), record.violations)) {
      append_chunk(catalog.chunks, std::move(*chunk));
    }
    remaining = remaining.subspan(group.size());
  }
  // An origin publishes in order, so a chunk was available no later than its successor.
  for (std::size_t index = catalog.chunks.size(); index-- > 1;) {
    CatalogChunk& chunk = catalog.chunks[index - 1];
    chunk.publish_time = std::min(chunk.publish_time, catalog.chunks[index].publish_time);
    chunk.edge_time = std::min(chunk.edge_time, catalog.chunks[index].edge_time);
    chunk.is_known_to_edges |= catalog.chunks[index].is_known_to_edges &&
                               catalog.chunks[index].sequence == chunk.sequence.get_next();
  }
  assign_times(description, catalog, record.violations);
  return catalog;
}

}  // namespace

std::size_t ChunkCatalog::find_index(SequenceNumber sequence) const {
  return std::ranges::lower_bound(chunks, sequence, {}, &CatalogChunk::sequence) - chunks.begin();
}

const CatalogChunk* ChunkCatalog::find_chunk(SequenceNumber sequence) const {
  const std::size_t index = find_index(sequence);
  return index < chunks.size() && chunks[index].sequence == sequence ? &chunks[index] : nullptr;
}

bool ChunkCatalog::has_gap(Period period) const {
  auto chunk = std::ranges::partition_point(
      chunks, [&](const CatalogChunk& other) { return other.span.start <= period.start; });
  for (; chunk != chunks.end(); ++chunk) {
    if (chunk->follows_gap) return true;
    if (chunk->span.end > period.end) return false;
  }
  return chunks.empty() || chunks.back().span.end < period.end;
}

bool is_track_stopped(const RunDescription& description, const Record& record,
                      const ChunkCatalog& catalog, Period period) {
  // The track resumes at a keyframe.
  Period input_period{period.start - description.keyframe_interval, period.end};
  // Frames that are captured during an encoder stall reach the origins at its end.
  for (const Outage& stall : description.encoder_stalls) {
    if (stall.start <= period.end) input_period.end = std::max(input_period.end, stall.end);
  }
  const auto is_cause = [&](const InputOutage& entry) {
    return entry.track == catalog.track && entry.overlaps_period(input_period);
  };
  return std::ranges::any_of(record.input_outages, is_cause) && catalog.has_gap(period);
}

ChunkCatalogs build_chunk_catalogs(const RunDescription& description, Record& record) {
  ChunkCatalogs catalogs;
  for (TrackId track; track <= description.get_lowest_track(); ++track.value) {
    catalogs.push_back(build_chunk_catalog(description, track, record));
  }
  return catalogs;
}

void write_catalog_trace(const ChunkCatalog& catalog, const std::filesystem::path& directory) {
  const std::filesystem::path path =
      directory /
      (catalog.track.value == 0 ? "chunks.csv" : fmt::format("chunks-{}.csv", catalog.track.value));
  std::ofstream file = create_file(path);
  file << "sequence,t0_us,offset,size\n";
  for (const CatalogChunk& chunk : catalog.chunks) {
    file << chunk.sequence.value << ',' << chunk.t0.count() << ',';
    if (chunk.content && chunk.content->offset) {
      file << *chunk.content->offset << ',' << chunk.content->size << '\n';
    } else {
      file << ",\n";
    }
  }
  close_file(file, path);
}

}  // namespace fogrelay::checker
