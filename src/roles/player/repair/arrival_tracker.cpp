#include "roles/player/repair/arrival_tracker.h"

#include <cmath>
#include <utility>

#include "policy/capacity.h"

namespace fogrelay::player {
namespace {

constexpr Duration lag_decay_time = 5s;
constexpr std::int64_t min_decay_chunk_count = 20;
// A longer delay is a fault. As a margin, it would make a dead source look merely slow.
constexpr Duration max_jitter = 250ms;
constexpr std::int64_t reorder_decay_ratio = 4;  // Its samples are rarer.
constexpr std::uint32_t min_outage_count = 3;

}  // namespace

void ArrivalTracker::add_arrival(TimePoint now, const StripeHeader& header,
                                 std::optional<TimePoint> reference_time, Duration chunk_interval) {
  const SequenceNumber sequence = header.sequence;
  if (sequence < highest_.sequence) {
    if (counts_.lost_count > 0) --counts_.lost_count;
    const Duration reorder_delay = now - get_passed_time(sequence, chunk_interval);
    reorder_margin_ =
        std::max(reorder_margin_, std::min(reorder_delay + reorder_delay / 4, max_jitter));
  }
  if (sequence <= highest_.sequence) return;
  if (reference_time) {
    add_lag(std::max(0us, now - *reference_time), now - get_turn_time(sequence, chunk_interval),
            chunk_interval);
  }
  const std::uint32_t distance = get_distance(sequence);
  counts_.expected_count += distance;
  counts_.lost_count += distance - 1;
  if (omitted_sequence_ > highest_.sequence && distance > 1) ++omitted_count_;
  if (distance > min_outage_count) outage_ = {highest_.sequence, sequence};
  if (header.omits_next) omitted_sequence_ = sequence.get_next();
  previous_ = std::exchange(highest_, {sequence, now});
  pace_time_ = std::max(pace_time_, now);
}

void ArrivalTracker::add_lag(Duration lag, Duration turn_lag, Duration chunk_interval) {
  if (!max_error_) usual_lag_ = lag;
  const std::int64_t decay_count = std::max(min_decay_chunk_count, lag_decay_time / chunk_interval);
  const Duration error = std::max(0us, std::min(lag - usual_lag_, turn_lag));
  usual_lag_ = std::min(lag, usual_lag_ + (lag - usual_lag_) / decay_count);
  reorder_margin_ -= (reorder_margin_ - min_reorder_margin) / (reorder_decay_ratio * decay_count);
  if (error > chunk_interval + max_jitter) return;
  const Duration max_error = max_error_.value_or(chunk_interval);
  max_error_ = std::max(error, max_error - (max_error - error) / decay_count);
}

std::uint32_t ArrivalTracker::get_distance(SequenceNumber sequence) const {
  const std::uint64_t distance = sequence.get_epoch() == highest_.sequence.get_epoch()
                                     ? sequence.value - highest_.sequence.value
                                     : sequence.get_index() + 1;
  return highest_.sequence.is_set() && distance <= max_counted_gap
             ? static_cast<std::uint32_t>(distance)
             : 1;
}

// Omissions beyond what an edge would permit count as losses.
ArrivalTracker::Counts ArrivalTracker::take_counts() {
  const auto max_omitted_count =
      static_cast<std::uint32_t>(std::ceil(backlog_drain_ratio * counts_.expected_count));
  counts_.lost_count -=
      std::min({std::exchange(omitted_count_, 0), max_omitted_count, counts_.lost_count});
  return std::exchange(counts_, {});
}

}  // namespace fogrelay::player
