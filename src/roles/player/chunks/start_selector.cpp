#include "roles/player/chunks/start_selector.h"

namespace fogrelay::player {
namespace {

// The request and two repairs take this many round trips.
constexpr std::int64_t catch_up_round_trip_count = 3;
constexpr double max_catch_up_ratio = 0.75;  // Of the playout deadline.
constexpr double max_drain_ratio = 0.5;      // Of the playout deadline.
// These two are of the playout deadline. An older keyframe makes the requests of a narrow line due
// all at once, and after a longer wait RenditionSwitcher releases it in the higher rendition.
constexpr double max_offer_age_ratio = 0.45;
constexpr double max_offer_wait_ratio = 0.25;

}  // namespace

void StartSelector::handle_status(TimePoint now, const EdgeStatus& status) {
  if (assembler_.is_started()) return;
  has_search_gap_ |= stream_.is_edge_behind() ||
                     (searched_sequence_.is_set() && searched_sequence_ < status.expired_sequence);
  if (has_search_gap_ && searched_sequence_.is_set() &&
      searched_sequence_ < status.latest_sequence) {
    // After an outage the edge may name a later keyframe than the first, so the player looks
    // itself.
    search_keyframe(now);
  } else if (searched_sequence_.is_set() && status.previous_start_sequence > searched_sequence_) {
    // An edge that has admitted the player later has not searched the chunks before that. Its
    // answer to the next update names the first start.
  } else if (status.awaits_start) {
    searched_sequence_ = std::max(searched_sequence_, status.latest_sequence);
  } else if (status.start_sequence.is_set() && !is_start_too_old(now, status)) {
    // Without a bound, the assembler marks the chunks as a backlog, which edges serve last. That
    // suits a join, but the chunks after a switch are due.
    if (is_switch_) add_start_bound(status);
    assembler_.start_playback(now, status.start_sequence);
    if (!is_switch_) add_start_bound(status);
  }
}

Duration StartSelector::get_start_age(const EdgeStatus& status) const {
  if (status.start_age > 0us) return status.start_age;
  // The edge no longer has that chunk, or has yet to receive it.
  const auto chunk_count = static_cast<std::int64_t>(status.latest_sequence.get_index()) -
                           status.start_sequence.get_index() + 1;
  return status.latest_age + chunk_count * stream_.get_chunk_interval();
}

void StartSelector::add_start_bound(const EdgeStatus& status) {
  if (status.start_sequence.get_epoch() != status.latest_sequence.get_epoch()) return;
  stream_.get_deadlines().add_bound(status.start_sequence,
                                    stream_.get_earliest_send_time(status) - get_start_age(status));
}

void StartSelector::search_keyframe(TimePoint now) {
  if (assembler_.is_started() || !searched_sequence_.is_set()) return;
  assembler_.start_playback(now, searched_sequence_.get_next());
}

bool StartSelector::limit_backlog(TimePoint now, double link_load, bool awaits_switch) {
  const SequenceNumber start = assembler_.get_next_sequence();
  // The first keyframe that may follow the admission is due, however narrow the line is.
  if (has_declined_backlog_ || !assembler_.is_started() || assembler_.has_released() ||
      start > admission_sequence_ || start.get_epoch() != admission_sequence_.get_epoch()) {
    return false;
  }
  const Duration backlog = static_cast<std::int64_t>(admission_sequence_.value + 1 - start.value) *
                           stream_.get_chunk_interval();
  // An edge serves catch-up last, so one that has become saturated sends none of it.
  const TimePoint origin_time = stream_.get_deadlines().get_min_origin_time(start);
  const bool is_overdue =
      origin_time != infinite_past &&
      now - origin_time > scale_duration(settings_.playout_deadline, max_catch_up_ratio);
  if (!is_overdue &&
      scale_duration(backlog, link_load) <=
          scale_duration(settings_.playout_deadline, max_drain_ratio * (1 - link_load)) &&
      (!awaits_switch || may_await_offer(now))) {
    return false;
  }
  has_declined_backlog_ = true;
  assembler_.cancel_start();
  record_admission(admission_sequence_);
  return true;
}

bool StartSelector::may_await_offer(TimePoint now) {
  const Duration deadline = settings_.playout_deadline;
  if (!offer_end_time_) {
    const TimePoint end_time =
        stream_.get_deadlines().get_min_origin_time(assembler_.get_next_sequence()) +
        scale_duration(deadline, max_offer_age_ratio);
    offer_end_time_ =
        now + stream_.get_min_rtt() > end_time
            ? now
            : std::min(end_time, now + scale_duration(deadline, max_offer_wait_ratio));
  }
  return now < *offer_end_time_;
}

bool StartSelector::is_start_too_old(TimePoint now, const EdgeStatus& status) const {
  if (status.start_sequence > admission_sequence_) return false;
  if (has_declined_backlog_) return true;
  // An edge that is catching up with the origin may have an earlier epoch.
  if (status.start_sequence.get_epoch() < stream_.get_latest_sequence().get_epoch()) return true;
  const TimePoint send_time = stream_.get_earliest_send_time(status);
  const Duration transit_time = send_time == infinite_past ? 0us : now - send_time;
  return get_start_age(status) + transit_time + catch_up_round_trip_count * stream_.get_min_rtt() >
         scale_duration(settings_.playout_deadline, max_catch_up_ratio);
}

SequenceNumber StartSelector::get_playback_position() const {
  if (assembler_.is_started()) return assembler_.get_next_sequence();
  return searched_sequence_.is_set() ? searched_sequence_.get_next() : SequenceNumber{};
}

}  // namespace fogrelay::player
