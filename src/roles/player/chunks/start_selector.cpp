#include "roles/player/chunks/start_selector.h"

namespace fogrelay::player {
namespace {

// The status, the request and two repairs take this many round trips.
constexpr std::int64_t catch_up_round_trip_count = 4;
constexpr double max_catch_up_ratio = 0.75;  // Of the playout deadline.
constexpr double max_drain_ratio = 0.5;      // Of the playout deadline.

}  // namespace

void StartSelector::handle_status(TimePoint now, const EdgeStatus& status) {
  // The answer to an earlier update names no start, or one that need not be the first.
  const bool is_outdated = now > start_request_time_ && status.echoed_send_time != 0us &&
                           TimePoint{status.echoed_send_time} < start_request_time_;
  if (assembler_.is_started() || is_outdated) return;
  has_search_gap_ |= stream_.is_edge_behind() ||
                     (searched_sequence_.is_set() && searched_sequence_ < status.expired_sequence);
  if (has_search_gap_ && searched_sequence_.is_set() &&
      searched_sequence_ < status.latest_sequence) {
    // After an outage the edge may name a later keyframe than the first, so the player looks
    // itself.
    search_keyframe(now);
  } else if (status.awaits_start) {
    // An edge that announces a later admission has not searched the chunks before it.
    if (status.echoed_send_time == 0us && searched_sequence_.is_set()) return;
    searched_sequence_ = std::max(searched_sequence_, status.latest_sequence);
  } else if (status.start_sequence.is_set() && !is_start_too_old(status)) {
    // Without a bound, the assembler marks the chunks as a backlog, which edges serve last. That
    // suits a join, but the chunks after a switch are due.
    if (is_switch_) add_start_bound(status);
    assembler_.start_playback(now, status.start_sequence);
    if (!is_switch_) add_start_bound(status);
  }
}

void StartSelector::add_start_bound(const EdgeStatus& status) {
  if (status.start_sequence.get_epoch() != status.latest_sequence.get_epoch()) return;
  // Older edges send no start_age. A burst of the encoder makes the estimate too low.
  const Duration estimated_age = status.latest_age + (status.latest_sequence.get_index() -
                                                      status.start_sequence.get_index() + 1) *
                                                         stream_.get_chunk_interval();
  stream_.get_deadlines().add_bound(
      status.start_sequence,
      stream_.get_earliest_send_time(status) - std::max(status.start_age, estimated_age));
}

void StartSelector::search_keyframe(TimePoint now) {
  if (assembler_.is_started() || !searched_sequence_.is_set()) return;
  assembler_.start_playback(now, searched_sequence_.get_next());
}

void StartSelector::limit_backlog(TimePoint now, double link_load) {
  const SequenceNumber start = assembler_.get_next_sequence();
  // The first keyframe that may follow the admission is due, however narrow the line is.
  if (is_downlink_narrow_ || !assembler_.is_started() || assembler_.has_released() ||
      start > admission_sequence_ || start.get_epoch() != admission_sequence_.get_epoch()) {
    return;
  }
  const Duration backlog = static_cast<std::int64_t>(admission_sequence_.value + 1 - start.value) *
                           stream_.get_chunk_interval();
  if (scale_duration(backlog, link_load) <=
      scale_duration(settings_.playout_deadline, max_drain_ratio * (1 - link_load))) {
    return;
  }
  is_downlink_narrow_ = true;
  assembler_.cancel_start();
  record_admission(now, admission_sequence_);
}

bool StartSelector::is_start_too_old(const EdgeStatus& status) const {
  if (status.start_sequence > admission_sequence_) return false;
  if (is_downlink_narrow_) return true;
  // An edge that is catching up with the origin understates the backlog.
  const SequenceNumber latest_sequence = stream_.get_latest_sequence();
  if (status.latest_sequence.get_epoch() < latest_sequence.get_epoch()) return true;
  const auto chunk_count = static_cast<std::int64_t>(latest_sequence.get_index()) -
                           status.start_sequence.get_index() + 1;
  return chunk_count * stream_.get_chunk_interval() +
             catch_up_round_trip_count * stream_.get_min_rtt() >
         scale_duration(settings_.playout_deadline, max_catch_up_ratio);
}

SequenceNumber StartSelector::get_playback_position() const {
  if (assembler_.is_started()) return assembler_.get_next_sequence();
  return searched_sequence_.is_set() ? searched_sequence_.get_next() : SequenceNumber{};
}

}  // namespace fogrelay::player
