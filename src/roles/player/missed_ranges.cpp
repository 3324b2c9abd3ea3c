#include "roles/player/missed_ranges.h"

#include <algorithm>
#include <utility>

namespace fogrelay::player {
namespace {

constexpr std::size_t max_range_count = 1024;  // It exceeds the chunks of a grace period.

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
    return result;
  }
  if (result.open_sequence && range.track_id == bound.track_id && range.match == bound.match) {
    const SequenceNumber first =
        std::max(*result.open_sequence, SequenceNumber::from_parts(range.end.get_epoch(), 0));
    const SequenceNumber last = std::min(bound.sequence, {range.end.value - 1});
    if (first <= last) result.ranges.push_back({first, last});
  }
  return result;
}

bool are_adjacent(const MissedRange& first, const MissedRange& second) {
  return first.end == second.first && first.end.get_epoch() == second.end.get_epoch() &&
         first.track_id == second.track_id && first.match == second.match && !first.is_indexed &&
         !first.awaits_match_end;
}

void extend_range(MissedRange& first, const MissedRange& second) {
  first.end = second.end;
  first.max_deadline = std::max(first.max_deadline, second.max_deadline);
}

}  // namespace

std::optional<MissedRange> MissedRanges::add_range(const MissedRange& range) {
  if (range.first >= range.end) return std::nullopt;
  if (!ranges_.empty() && are_adjacent(ranges_.back(), range) &&
      (ranges_.back().cause == range.cause || ranges_.size() >= max_range_count)) {
    extend_range(ranges_.back(), range);
    return std::nullopt;
  }
  ranges_.push_back(range);
  if (ranges_.size() <= max_range_count) return std::nullopt;
  auto dropped = std::ranges::find(ranges_, true, &MissedRange::is_indexed);
  std::optional<MissedRange> open_range;
  if (dropped == ranges_.end()) {
    dropped = ranges_.begin();
    open_range = *dropped;
  }
  ranges_.erase(dropped);
  return open_range;
}

void MissedRanges::limit_deadlines(TrackId track_id, SequenceNumber sequence, TimePoint deadline) {
  for (std::vector<MissedRange>* ranges : {&ranges_, &found_chunks_}) {
    for (MissedRange& range : *ranges) {
      if (range.track_id == track_id && range.end <= sequence.get_next())
        range.max_deadline = std::min(range.max_deadline, deadline);
    }
  }
}

void MissedRanges::limit_ranges(TrackId track_id, SequenceNumber sequence) {
  for (MissedRange& range : ranges_) {
    if (range.awaits_match_end && range.track_id == track_id)
      range.end = std::min(range.end, sequence);
  }
}

void MissedRanges::replace_match(const MatchId& match, const MatchId& new_match,
                                 SequenceNumber first) {
  for (MissedRange& range : ranges_) {
    if (range.match == match && range.first >= first) range.match = new_match;
  }
}

void MissedRanges::resolve_ranges(const StreamIndex& index, const MatchBound& bound) {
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
      found_chunks_.push_back(range);
      found_chunks_.back().first = chunks.first;
      found_chunks_.back().end = part.first;
    }
    keep_part(range.end);
  }
}

void MissedRanges::add_named_chunk(const MatchBound& bound) {
  const auto range = std::ranges::find_if(ranges_, [&](const MissedRange& candidate) {
    return candidate.track_id == bound.track_id && candidate.match == bound.match &&
           !candidate.awaits_match_end && candidate.first <= bound.sequence &&
           candidate.first.get_epoch() == bound.sequence.get_epoch() &&
           bound.sequence.get_epoch() < candidate.end.get_epoch();
  });
  if (range == ranges_.end()) return;
  found_chunks_.push_back(*range);
  range->first = found_chunks_.back().end = bound.sequence.get_next();
}

void MissedRanges::add_expired_chunk(TrackId track_id, SequenceNumber sequence) {
  SequenceNumber& expired_sequence = expired_sequences_[track_id];
  expired_sequence = std::max(expired_sequence, sequence);
}

std::vector<MissedRange> MissedRanges::take_overdue_chunks(TimePoint now) {
  std::vector<MissedRange> overdue_chunks;
  for (MissedRange range : std::exchange(found_chunks_, {})) {
    const SequenceNumber end =
        now >= range.max_deadline
            ? range.end
            : std::clamp(expired_sequences_[range.track_id].get_next(), range.first, range.end);
    if (range.first < end) overdue_chunks.emplace_back(range).end = end;
    range.first = end;
    if (end < range.end) found_chunks_.push_back(range);
  }
  return overdue_chunks;
}

const MissedRange* MissedRanges::find_open_range() const {
  const auto range = std::ranges::find(ranges_, false, &MissedRange::is_indexed);
  return range == ranges_.end() ? nullptr : &*range;
}

}  // namespace fogrelay::player
