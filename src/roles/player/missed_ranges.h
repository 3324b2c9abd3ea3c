// The sequence numbers that a player has passed without a play or a skip, until it knows which of
// them are chunks of its match. See journal/playback-log.md.
#pragma once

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
};

// `sequence` is a published chunk of `match`.
struct MatchBound {
  TrackId track_id;
  MatchId match;
  SequenceNumber sequence;
};

class MissedRanges {
 public:
  // Ignores an empty `range`. At the limit on the number of ranges, it drops the oldest.
  void add_range(const MissedRange& range);
  // Ends the track's ranges that await the end of a match before `sequence`.
  void limit_ranges(TrackId track_id, SequenceNumber sequence);
  // Removes and returns the parts that `index` or `bound` shows to be chunks of their match. Drops
  // the parts that follow the end of their match.
  [[nodiscard]] std::vector<MissedRange> take_chunks(const StreamIndex& index,
                                                     const MatchBound& bound);
  // Removes and returns the part of a range from its start to `bound`, if they are in one epoch.
  // An edge may hold chunks that all origins have lost, and that the index does not name.
  [[nodiscard]] std::optional<MissedRange> take_named_chunks(const MatchBound& bound);

  // In the order of their creation.
  [[nodiscard]] const std::vector<MissedRange>& get_ranges() const { return ranges_; }
  // The oldest range without is_indexed, or nullptr.
  [[nodiscard]] const MissedRange* find_open_range() const;

 private:
  std::vector<MissedRange> ranges_;
};

}  // namespace fogrelay::player
