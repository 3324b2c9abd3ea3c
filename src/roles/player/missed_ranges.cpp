#include "roles/player/missed_ranges.h"

#include <algorithm>
#include <utility>

namespace fogrelay::player {
namespace {

constexpr std::size_t max_range_count = 1024;  // It exceeds the chunks of a grace period.
// About a minute. An outage that hides a short break from the leader ends sooner.
constexpr std::uint64_t max_late_chunk_count = 1024;

// A leader that has missed `end-match` has published the break, which may last for days, as a part
// of the match.
bool has_plausible_match_end(const StreamIndex& index, const MissedRange& range,
                             const RangeResolution& resolution) {
  std::uint64_t chunk_count = 0;
  for (const ChunkRange& chunks : resolution.ranges)
    chunk_count += chunks.last.value + 1 - chunks.first.value;
  const IndexRecord* record = index.find_match_end(range.track_id, range.match, range.first);
  return record != nullptr &&
         (record->match.serial == range.match.serial + 1 || chunk_count <= max_late_chunk_count ||
          record->first_sequence.get_epoch() != record->predecessor.get_epoch());
}

RangeResolution resolve_range(const StreamIndex& index, const MatchBound& bound,
                              const MissedRange& range) {
  RangeResolution result = index.resolve_range(range.track_id, range.match, range.first, range.end);
  if (range.awaits_match_end) {
    // After limit_ranges, a checkpoint may cover the range before the end record exists.
    if (result.open_sequence ||
        (!result.ranges.empty() &&
         index.find_match_end(range.track_id, range.match, range.first) == nullptr)) {
      return {.open_sequence = range.first};
    }
    return has_plausible_match_end(index, range, result) ? result : RangeResolution{};
  }
  if (result.open_sequence && range.track_id == bound.track_id && range.match == bound.match) {
    const SequenceNumber first =
        std::max(*result.open_sequence, SequenceNumber::from_parts(range.end.get_epoch(), 0));
    const SequenceNumber last = std::min(bound.sequence, {range.end.value - 1});
    if (first <= last) result.ranges.push_back({first, last});
  }
  return result;
}

}  // namespace

void MissedRanges::add_range(const MissedRange& range) {
  if (range.first >= range.end) return;
  if (!ranges_.empty()) {
    MissedRange& last = ranges_.back();
    if (last.end == range.first && last.end.get_epoch() == range.end.get_epoch() &&
        last.track_id == range.track_id && last.match == range.match && last.cause == range.cause &&
        !last.is_indexed && !last.awaits_match_end) {
      last.end = range.end;
      return;
    }
  }
  while (ranges_.size() >= max_range_count) ranges_.erase(ranges_.begin());
  ranges_.push_back(range);
}

void MissedRanges::limit_ranges(TrackId track_id, SequenceNumber sequence) {
  for (MissedRange& range : ranges_) {
    if (range.awaits_match_end && range.track_id == track_id)
      range.end = std::min(range.end, sequence);
  }
}

std::vector<MissedRange> MissedRanges::take_chunks(const StreamIndex& index,
                                                   const MatchBound& bound) {
  std::vector<MissedRange> chunk_ranges;
  for (const MissedRange& range : std::exchange(ranges_, {})) {
    const RangeResolution resolution = resolve_range(index, bound, range);
    MissedRange part = range;
    const auto keep_part = [&](SequenceNumber end) {
      part.end = end;
      part.is_indexed = end <= resolution.open_sequence.value_or(end);
      const bool is_epoch_tail = part.first.get_epoch() < end.get_epoch() && !part.awaits_match_end;
      if (part.first < end && (!part.is_indexed || is_epoch_tail)) ranges_.push_back(part);
    };
    for (const ChunkRange& chunks : resolution.ranges) {
      keep_part(chunks.first);
      part.first = chunks.last.get_next();
      chunk_ranges.push_back({range.track_id, range.match, chunks.first, part.first, range.cause});
    }
    keep_part(range.end);
  }
  return chunk_ranges;
}

std::optional<MissedRange> MissedRanges::take_named_chunks(const MatchBound& bound) {
  const auto range = std::ranges::find_if(ranges_, [&](const MissedRange& candidate) {
    return candidate.track_id == bound.track_id && candidate.match == bound.match &&
           !candidate.awaits_match_end && candidate.first <= bound.sequence &&
           candidate.first.get_epoch() == bound.sequence.get_epoch() &&
           bound.sequence.get_epoch() < candidate.end.get_epoch();
  });
  if (range == ranges_.end()) return std::nullopt;
  MissedRange chunks = *range;
  range->first = chunks.end = bound.sequence.get_next();
  return chunks;
}

const MissedRange* MissedRanges::find_open_range() const {
  const auto range = std::ranges::find(ranges_, false, &MissedRange::is_indexed);
  return range == ranges_.end() ? nullptr : &*range;
}

}  // namespace fogrelay::player
