#include "roles/player/match_end.h"

namespace fogrelay::player {
namespace {

constexpr Duration status_timeout = 500ms;  // After a stripe or refusal that names a held skip.

// An edge that applied `end-match` late names a chunk of the break, so the lowest exact position is
// the best. Without one, expired_sequence is a lower bound.
bool is_better_report(const EdgeStatus& status, const EdgeStatus& other) {
  if (other.last_match_sequence.is_set()) {
    return status.last_match_sequence.is_set() &&
           status.last_match_sequence <= other.last_match_sequence;
  }
  return status.last_match_sequence.is_set() || status.expired_sequence >= other.expired_sequence;
}

SequenceNumber get_last_sequence(const EdgeStatus& status) {
  return std::max(status.last_match_sequence, status.expired_sequence);
}

}  // namespace

void MatchEnd::handle_report(TimePoint now, EdgeConnection& edge, const EdgeStatus& status) {
  edge.match_end_time = now;
  has_new_report_ = true;
  // An edge that has missed `start-match` names the end of an earlier match.
  if (status.track_id != client_.get_track_id() || !get_last_sequence(status).is_set() ||
      get_last_sequence(status) < timeline_.get_current().get_start().get_admission_sequence()) {
    return;
  }
  if (!report_ || report_->track_id != status.track_id || is_better_report(status, *report_))
    report_ = std::make_unique<EdgeStatus>(status);
}

bool MatchEnd::run_tick(TimePoint now) {
  const bool has_new_report = std::exchange(has_new_report_, false);
  if (!confirmation_time_ && has_new_report && is_end_confirmed(now)) confirmation_time_ = now;
  if (!confirmation_time_) {
    release_named_skips(now);
    return false;
  }
  const bool is_past_deadline = now - *confirmation_time_ >= settings_.playout_deadline;
  if (report_ && report_->track_id != client_.get_track_id()) report_.reset();
  if (!is_past_deadline && needs_further_reports(now)) {
    client_.probe_all_edges(now);
    return false;
  }
  if (report_) {
    timeline_.get_stream().handle_match_end(*report_);
    timeline_.set_match_end(now, get_last_sequence(*report_).get_next());
    if (!is_past_deadline && timeline_.has_unreleased_chunks()) return false;
  }
  timeline_.end_match(now);
  confirmation_time_.reset();  // A session that started in the break waits for the next match.
  return true;
}

void MatchEnd::release_named_skips(TimePoint now) {
  if (now - naming_time_ < status_timeout ||
      std::ranges::any_of(client_.get_edges(), [&](const EdgeConnection& edge) {
        return edge.match_end_time > now - max_retry_after;
      })) {
    return;
  }
  naming_time_ = now;
  const SequenceNumber sequence = timeline_.get_stream().get_edge_named_sequence();
  timeline_.get_stream().add_match_sequence(
      std::min(sequence, std::exchange(named_sequence_, sequence)));
}

bool MatchEnd::is_end_confirmed(TimePoint now) const {
  const PlayerLease& lease = client_.get_lease();
  const TimePoint oldest_time = std::max(
      now - max_retry_after, lease.is_active() ? lease.get_admission_time() : infinite_past);
  const auto reports_end = [&](const EdgeConnection& edge) {
    return edge.match_end_time > oldest_time;
  };
  const auto report_count = std::ranges::count_if(client_.get_edges(), reports_end);
  if (report_count == 0) return false;
  // An admitted player asks one edge after another, and any other asks all.
  return (lease.is_active() && report_count > 1) ||
         std::ranges::all_of(client_.get_edges(), [&](const EdgeConnection& edge) {
           return reports_end(edge) || !edge.is_usable(now);
         });
}

bool MatchEnd::needs_further_reports(TimePoint now) const {
  // An edge that returns from an outage gets the exact position with the origin's first status.
  if (report_ && !report_->last_match_sequence.is_set()) return true;
  return timeline_.get_log().is_in_gap(client_.get_track_id()) &&
         std::ranges::any_of(client_.get_edges(), [&](const EdgeConnection& edge) {
           return edge.match_end_time < now - max_retry_after;
         });
}

}  // namespace fogrelay::player
