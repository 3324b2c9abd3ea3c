#include "roles/player/match_end.h"

#include "wire/stream_access.h"

namespace fogrelay::player {
namespace {

// A restore of the servers lowers the serial, so the records of the newest epoch take precedence.
std::uint32_t find_current_serial(const StreamIndex& index, const Catalog& catalog,
                                  TrackId track_id, std::uint64_t stream_id) {
  std::optional<std::pair<std::uint32_t, std::uint32_t>> newest;  // The epoch and the serial.
  const auto add_track = [&](TrackId id) {
    const IndexRecord* span = index.get_chain(id).find_newest_record();
    if (span != nullptr && span->match.stream_id == stream_id)
      newest = std::max(newest, std::optional{std::pair{span->id.get_epoch(), span->match.serial}});
  };
  add_track(track_id);
  for (const CatalogStream& stream : catalog.streams) {
    if (derive_stream_id(stream.name) != stream_id) continue;
    for (const CatalogTrack& track : stream.renditions) add_track(track.id);
  }
  return newest ? newest->second : index.get_match(stream_id).serial;
}

}  // namespace

void MatchEnd::handle_status(TimePoint now, EdgeConnection& edge, const EdgeStatus& status) {
  has_returned_break_ = false;
  if (status.stream_error != StreamError::ended) {
    if (!status.is_unavailable) edge.match_end_time = infinite_past;
    return;
  }
  const std::optional<MatchId>& match = timeline_.get_log().get_match();
  // An edge that lacks the record of `start-match` names an earlier serial.
  if (match && status.match && status.match->stream_id == match->stream_id &&
      status.match->serial < match->serial) {
    return;
  }
  edge.match_end_time = now;
  if (status.track_id != client_.get_track_id()) return;
  timeline_.get_stream().add_keys(status.keys);
  // Both are chunks of the session's match.
  timeline_.get_stream().add_match_sequence(status.latest_sequence);
  timeline_.get_stream().add_expired_sequence(status.expired_sequence);
}

bool MatchEnd::run_tick(TimePoint now) {
  const std::optional<MatchId>& match = timeline_.get_log().get_match();
  const bool has_end = match && has_signed_end(*match);
  // A session without an admission has no match of its own, and only reports a break that lasts.
  if (!was_admitted()) {
    if (has_returned_break_ || !is_break_reported(now) || (match && !has_end)) return false;
    has_returned_break_ = true;
    timeline_.get_log().end_match();
    return true;
  }
  if (!has_end) return false;
  if (!end_time_) end_time_ = now;
  const IndexRecord* record = find_end_record();
  // An admitted player may have lost contact before its first keyframe.
  StartSelector& start = timeline_.get_current().get_start();
  if (start.get_playback_position() <= timeline_.get_stream().get_expired_sequence())
    start.search_keyframe(now);
  if (record != nullptr) {
    const SequenceNumber last = record->get_last_match_chunk();
    timeline_.set_match_end(now, last.is_set() ? last.get_next() : record->first_sequence);
  }
  const bool is_complete = record != nullptr ? !timeline_.has_unreleased_chunks()
                                             : !timeline_.find_match_position().is_set();
  // After the deadline, all chunks of the match have expired. Those that the index does not name
  // yet are a gap, and later become late skips.
  if (!is_complete && now - *end_time_ < settings_.playout_deadline) return false;
  timeline_.end_match(now);
  return true;
}

bool MatchEnd::has_signed_end(const MatchId& match) const {
  const Catalog& catalog = client_.get_catalog();
  const StreamIndex& index = timeline_.get_log().get_index();
  if (index.get_match(match.stream_id).serial > match.serial &&
      find_current_serial(index, catalog, client_.get_track_id(), match.stream_id) > match.serial)
    return true;
  const auto is_own_stream = [&](const CatalogStream& stream) {
    return derive_stream_id(stream.name) == match.stream_id;
  };
  // Before its admission, a session has the cluster's initial track.
  const CatalogStream* stream = find_stream_of_track(catalog, client_.get_track_id());
  if (stream != nullptr && was_admitted()) return !is_own_stream(*stream);
  return !catalog.streams.empty() && std::ranges::none_of(catalog.streams, is_own_stream);
}

const IndexRecord* MatchEnd::find_end_record() const {
  const PlaybackLog& log = timeline_.get_log();
  const SequenceNumber position = timeline_.find_match_position();
  if (!log.get_match() || !position.is_set()) return nullptr;
  return log.get_index().find_match_end(client_.get_track_id(), *log.get_match(), position);
}

bool MatchEnd::is_break_reported(TimePoint now) const {
  const auto reports_end = [&](const EdgeConnection& edge) {
    return edge.match_end_time > now - max_retry_after;
  };
  return std::ranges::any_of(client_.get_edges(), reports_end) &&
         std::ranges::all_of(client_.get_edges(), [&](const EdgeConnection& edge) {
           return reports_end(edge) || !edge.is_usable(now);
         });
}

}  // namespace fogrelay::player
