#include "roles/edge/stream/match_tracker.h"

#include <algorithm>
#include <utility>

namespace fogrelay::edge {

void MatchTracker::handle_match_change(TimePoint now) {
  for (const auto& [name, match] :
       std::exchange(previous_matches_, *config_.matches).list_matches()) {
    if (is_break(match) && !config_.matches->has_ended(name)) start_time_ = now;
  }
}

MatchId MatchTracker::get_match(std::uint64_t stream_id, TrackId track_id) const {
  MatchId match = config_.get_current_match(stream_id);
  const IndexRecord* span = index_.get_chain(track_id).find_newest_record();
  if (span != nullptr && span->match.stream_id == stream_id)
    match.serial = std::max(match.serial, span->match.serial);
  return match;
}

bool MatchTracker::has_missed_start(std::uint64_t stream_id, TrackId track_id) const {
  const MatchId match = get_match(stream_id, track_id);
  return !is_break(match) && match != config_.get_current_match(stream_id);
}

bool MatchTracker::precedes_match(const EdgeTrack& track, SequenceNumber sequence) const {
  const IndexRecord* span = index_.get_chain(track.id).find_record(sequence);
  return span != nullptr && span->match.serial < find_match(track).value_or(MatchId{}).serial;
}

bool MatchTracker::may_lack_break_chunks(const EdgeTrack& track,
                                         TimePoint origin_answer_time) const {
  if (origin_answer_time >= start_time_) return false;
  const IndexRecord* span = index_.get_chain(track.id).find_newest_record();
  return span != nullptr && span->match.serial < find_match(track).value_or(MatchId{}).serial;
}

SequenceNumber MatchTracker::get_last_servable_sequence(const EdgeTrack& track) const {
  if (track.stream == nullptr) return live_position;
  const MatchId match = get_match(track.stream->id, track.id);
  return is_break(match) ? index_.find_last_chunk(track.id, match.get_match()) : live_position;
}

}  // namespace fogrelay::edge
