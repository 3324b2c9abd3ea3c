#include "roles/player/match_end.h"

namespace fogrelay::player {
namespace {

// Meanwhile the viewer is told that the broadcast is interrupted.
constexpr Duration record_timeout = 7s;

}  // namespace

void MatchEnd::handle_report(TimePoint now, EdgeConnection& edge, const EdgeStatus& status) {
  const std::optional<MatchId>& match = timeline_.get_log().get_match();
  // An edge that has missed `start-match` names an earlier serial.
  if (match && status.match && status.match->stream_id == match->stream_id &&
      status.match->serial < match->serial) {
    return;
  }
  edge.match_end_time = now;
  const bool has_origin = status.origin_silence <= settings_.playout_deadline / 2;
  origin_contact_time_ = has_origin ? std::min(origin_contact_time_, now) : infinite_future;
  if (!report_time_ && is_report_confirmed(now)) report_time_ = now;
  if (status.track_id != client_.get_track_id()) return;
  timeline_.get_stream().add_keys(status.keys);
  // Both are chunks of the session's match.
  timeline_.get_stream().add_match_sequence(status.latest_sequence);
  timeline_.get_stream().add_expired_sequence(status.expired_sequence);
}

bool MatchEnd::run_tick(TimePoint now) {
  // The report of a break may arrive together with the admission to the next match.
  const PlayerLease& lease = client_.get_lease();
  if (lease.is_active() && report_time_ <= lease.get_admission_time()) report_time_.reset();
  const IndexRecord* record = find_end_record();
  if (record == nullptr && !report_time_) return false;
  // An admitted player may have lost contact before its first keyframe.
  StartSelector& start = timeline_.get_current().get_start();
  if (start.get_playback_position() <= timeline_.get_stream().get_expired_sequence())
    start.search_keyframe(now);
  if (record != nullptr) {
    if (!record_time_) record_time_ = now;
    const SequenceNumber last = record->get_last_match_chunk();
    timeline_.set_match_end(now, last.is_set() ? last.get_next() : record->first_sequence);
  }
  const bool is_complete = record != nullptr ? !timeline_.has_unreleased_chunks()
                                             : !timeline_.find_match_position().is_set();
  // Until the record arrives, the match may have chunks that can still be repaired. After the
  // timeout all of them have expired, and the log reports them as late skips.
  const Duration timeout =
      record == nullptr && expects_record(now) ? record_timeout : settings_.playout_deadline;
  if (!is_complete && now - (record_time_ ? *record_time_ : *report_time_) < timeout) return false;
  timeline_.end_match(now);
  // A session that started in the break waits for the next match.
  report_time_.reset();
  return true;
}

bool MatchEnd::expects_record(TimePoint now) const {
  // An edge that had the origin has shown that the encoder stopped before the end of the match.
  const bool has_input_stopped =
      timeline_.get_stream().get_status_bound() >
      timeline_.get_assembler().get_progress_time() + settings_.playout_deadline;
  return client_.get_lease().is_active() && !has_input_stopped &&
         now - settings_.playout_deadline < origin_contact_time_;
}

const IndexRecord* MatchEnd::find_end_record() const {
  const PlaybackLog& log = timeline_.get_log();
  const SequenceNumber position = timeline_.find_match_position();
  if (!log.get_match() || !position.is_set()) return nullptr;
  return log.get_index().find_match_end(client_.get_track_id(), *log.get_match(), position);
}

bool MatchEnd::is_report_confirmed(TimePoint now) const {
  const PlayerLease& lease = client_.get_lease();
  const TimePoint oldest_time = std::max(
      now - max_retry_after, lease.is_active() ? lease.get_admission_time() : infinite_past);
  const auto reports_end = [&](const EdgeConnection& edge) {
    return edge.match_end_time > oldest_time;
  };
  // An admitted player asks one edge after another, and any other asks all.
  return (lease.is_active() && std::ranges::count_if(client_.get_edges(), reports_end) > 1) ||
         std::ranges::all_of(client_.get_edges(), [&](const EdgeConnection& edge) {
           return reports_end(edge) || !edge.is_usable(now);
         });
}

}  // namespace fogrelay::player
