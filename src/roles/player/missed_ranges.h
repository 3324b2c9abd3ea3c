// The sequence numbers that a player has passed without a play or a skip, until it knows which of
// them are chunks of its match. See journal/playback-log.md.
#pragma once

#include <map>
#include <vector>

#include "base/stream/player_output.h"
#include "roles/player/chunks/pending_chunk.h"
#include "wire/stream_index.h"

namespace fogrelay::player {

// As MissedRange::end, it follows every chunk.
inline constexpr auto unbounded_end = SequenceNumber::from_parts(UINT32_MAX, 0);

struct SkipCause {
  SkipReason reason = SkipReason::deadline;
  SkipEvidence evidence = SkipEvidence::unseen;

  bool operator==(const SkipCause&) const = default;
};

struct MissedRange {
  TrackId track_id;
  MatchId match;
  SequenceNumber first;
  SequenceNumber end;  // Exclusive. Unless awaits_match_end, the earlier chunks of its epoch exist.
  SkipCause cause;
  bool awaits_match_end = false;  // The session has ended, and the index must say where.
  // The index has no chunk in the range. It is the tail of an epoch, which a later record can
  // still extend with IndexRecord::recovered_sequence.
  bool is_indexed = false;
  TimePoint max_deadline = infinite_past;  // No chunk of the range is due later.
};

// `sequence` is a published chunk of `match`.
struct MatchBound {
  TrackId track_id;
  MatchId match;
  SequenceNumber sequence;
};

class MissedRanges {
 public:
  // Ignores an empty `range`. At the limit on the number of ranges, it merges adjacent ranges
  // whatever their causes, or else drops one. Returns that one if the index may yet name chunks in
  // it.
  [[nodiscard]] std::optional<MissedRange> add_range(const MissedRange& range);
  // `deadline` is that of the chunk `sequence` at the latest, and so of all earlier ones.
  void limit_deadlines(TrackId track_id, SequenceNumber sequence, TimePoint deadline);
  // Ends the track's ranges that await the end of a match before `sequence`.
  void limit_ranges(TrackId track_id, SequenceNumber sequence);
  // Moves the ranges of `match` that start at `first` or later to `new_match`.
  void replace_match(const MatchId& match, const MatchId& new_match, SequenceNumber first);
  // Finds the parts that `index` or `bound` shows to be chunks of their match. Drops the parts that
  // follow the end of their match.
  void resolve_ranges(const StreamIndex& index, const MatchBound& bound);
  // The same for the part of a range from its start to `bound`, if they are in one epoch. An edge
  // may hold chunks that all origins have lost, and that the index does not name.
  void add_named_chunk(const MatchBound& bound);
  // The deadline of the chunk `sequence` has passed, and so have those of all earlier ones.
  void add_expired_chunk(TrackId track_id, SequenceNumber sequence);
  // Removes and returns the chunks that were found, and whose deadlines have passed.
  [[nodiscard]] std::vector<MissedRange> take_overdue_chunks(TimePoint now);

  // The chunks that were found, and wait for their deadlines.
  [[nodiscard]] const std::vector<MissedRange>& get_found_chunks() const { return found_chunks_; }
  // In the order of their creation.
  [[nodiscard]] const std::vector<MissedRange>& get_ranges() const { return ranges_; }
  // The oldest range without is_indexed, or nullptr.
  [[nodiscard]] const MissedRange* find_open_range() const;

 private:
  std::vector<MissedRange> ranges_;
  std::vector<MissedRange> found_chunks_;
  std::map<TrackId, SequenceNumber> expired_sequences_;
};

}  // namespace fogrelay::player
