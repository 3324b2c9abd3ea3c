#include "roles/edge/stream/match_tracker.h"

#include <algorithm>

namespace fogrelay::edge {

bool MatchTracker::precedes_match(const EdgeTrack& track, SequenceNumber sequence) const {
  const IndexRecord* span = index_.get_chain(track.id).find_record(sequence);
  return span != nullptr && span->match.serial < find_match(track).value_or(MatchId{}).serial;
}

bool MatchTracker::may_admit(const EdgeTrack& track) const {
  const std::optional<MatchId> match = find_match(track);
  if (!match || is_break(*match) || requests_.get_match(match->stream_id).serial > match->serial)
    return false;
  const auto lacks_match_chunk = [this](const EdgeTrack* rendition) {
    return precedes_match(*rendition, rendition->store.get_latest_header().sequence);
  };
  return track.has_live_stream() ? std::ranges::none_of(track.stream->renditions, lacks_match_chunk)
                                 : !lacks_match_chunk(&track);
}

SequenceNumber MatchTracker::get_last_servable_sequence(const EdgeTrack& track) const {
  const MatchId match = find_match(track).value_or(MatchId{});
  return is_break(match) ? index_.find_last_chunk(track.id, match.get_match()) : live_position;
}

}  // namespace fogrelay::edge
