#include "roles/player/chunks/deadline_estimator.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

// With half a chunk interval, covers a deferred tick and an edge that is farther than the home
// edge.
constexpr Duration request_margin = 100ms;
constexpr Duration usual_arrival_spread = 150ms;

}  // namespace

void DeadlineEstimator::BoundList::add_bound(Bound bound) {
  bound.time = std::max(bound.time, find_bound(bound.sequence).time);
  const auto first = std::ranges::lower_bound(bounds_, bound.sequence, {}, &Bound::sequence);
  const auto last = std::ranges::upper_bound(first, bounds_.end(), bound.time, {}, &Bound::time);
  bounds_.insert(bounds_.erase(first, last), bound);
}

void DeadlineEstimator::BoundList::remove_before(SequenceNumber sequence) {
  const auto next = std::ranges::upper_bound(bounds_, sequence, {}, &Bound::sequence);
  if (next != bounds_.begin()) bounds_.erase(bounds_.begin(), next - 1);
}

DeadlineEstimator::Bound DeadlineEstimator::BoundList::find_bound(SequenceNumber sequence) const {
  const auto next = std::ranges::upper_bound(bounds_, sequence, {}, &Bound::sequence);
  return next == bounds_.begin() ? Bound{} : *(next - 1);
}

Duration DeadlineEstimator::estimate_slack(TimePoint now, const ChunkTiming& chunk) const {
  const Bound bound = get_bound(now, chunk);
  const auto distance = static_cast<double>(std::min<std::uint64_t>(
      chunk.sequence.get_index(), chunk.sequence.value - bound.sequence.value));
  return bound.time + scale_duration(chunk_interval_, distance * min_interval_ratio) +
         playout_deadline_ - now;
}

TimePoint DeadlineEstimator::get_due_origin_time(TimePoint now) const {
  // An edge without a channel needs a second round trip, if the deadline can spare it.
  const Duration margin = request_margin + chunk_interval_ / 2;
  const Duration lead_time =
      std::clamp(playout_deadline_ / 3, min_rtt_ + margin, 2 * min_rtt_ + margin);
  return now + lead_time - playout_deadline_;
}

bool DeadlineEstimator::may_have_expired(TimePoint now, SequenceNumber sequence) const {
  return std::max(get_min_origin_time(sequence), tentative_bounds_.find_bound(sequence).time) <=
         now - playout_deadline_;
}

// After a pause of the stream the certain bound is far too early, so a chunk first gets its usual
// time to arrive. A new leader publishes inherited chunks late, so a long path has less to spare.
DeadlineEstimator::Bound DeadlineEstimator::get_bound(TimePoint now,
                                                      const ChunkTiming& chunk) const {
  const Bound bound = bounds_.find_bound(chunk.sequence);
  const Duration arrival_timeout =
      std::min(chunk_interval_ + usual_arrival_spread, playout_deadline_ / 4 - 2 * min_rtt_);
  const bool has_epoch_ended =
      bounds_.find_bound({UINT64_MAX}).sequence.get_epoch() > chunk.sequence.get_epoch();
  if (bound.sequence == chunk.sequence || has_epoch_ended ||
      now - chunk.known_time > arrival_timeout)
    return bound;
  return std::ranges::max(bound, tentative_bounds_.find_bound(chunk.sequence), {}, &Bound::time);
}

}  // namespace fogrelay::player
