// The current match of each stream. The stream index alone decides it; a request that the index
// does not have yet only stops admissions. See journal/match-authority.md.
#pragma once

#include "roles/edge/stream/edge_track.h"
#include "wire/stream_index.h"

namespace fogrelay::edge {

class MatchTracker {
 public:
  // The references must outlive *this.
  MatchTracker(const MatchTable& requests, const StreamIndex& index)
      : requests_{requests}, index_{index} {}

  // Not set before a catalog has named `track`. An odd serial marks a break.
  [[nodiscard]] std::optional<MatchId> find_match(const EdgeTrack& track) const {
    if (track.stream == nullptr) return std::nullopt;
    return index_.get_match(track.stream->id);
  }
  [[nodiscard]] bool is_in_break(const EdgeTrack& track) const {
    return is_break(find_match(track).value_or(MatchId{}));
  }
  // True if the span of `sequence` has a lower serial than the track's current match.
  [[nodiscard]] bool precedes_match(const EdgeTrack& track, SequenceNumber sequence) const;
  // True if no request is pending, and the latest chunk of each live rendition is in a match that
  // has not ended. An admission then has the key of that match, and names no chunk of the break.
  [[nodiscard]] bool may_admit(const EdgeTrack& track) const;
  // In a break, the last chunk that is known to precede it. Otherwise live_position.
  [[nodiscard]] SequenceNumber get_last_servable_sequence(const EdgeTrack& track) const;

 private:
  const MatchTable& requests_;
  const StreamIndex& index_;
};

}  // namespace fogrelay::edge
