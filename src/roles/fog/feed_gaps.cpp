#include "roles/fog/feed_gaps.h"

#include <algorithm>
#include <utility>

namespace fogrelay::fog {
namespace {

constexpr std::uint64_t max_gap_count = 64;
constexpr Duration reorder_timeout = 10ms;

}  // namespace

StripeMask FeedGaps::ChunkArrivals::get_missing_mask(ByteView held_indices) const {
  StripeMask mask = 0;
  for (std::size_t position = 0; position < held_indices.size(); ++position) {
    if (!indices[held_indices[position]]) mask |= get_feed_mask(position);
  }
  return mask;
}

void FeedGaps::restart_feed(SequenceNumber sequence) {
  highest_.sequence = sequence;
  highest_.indices.set();
  gaps_.clear();
}

bool FeedGaps::add_stripe(TimePoint now, SequenceNumber sequence, std::uint8_t stripe_index,
                          ByteView held_indices) {
  const std::size_t gap_count = gaps_.size();
  if (sequence > highest_.sequence) {
    if (sequence.value - highest_.sequence.value + gaps_.size() <= max_gap_count) {
      for (; highest_.sequence < sequence; highest_ = {highest_.sequence.get_next()}) {
        highest_.due_time = now + reorder_timeout;
        if (highest_.get_missing_mask(held_indices) != 0) gaps_.push_back(highest_);
      }
    }
    highest_ = {sequence};
  }
  if (sequence == highest_.sequence) {
    highest_.indices.set(stripe_index);
    return gaps_.size() > gap_count;
  }
  const auto gap = std::ranges::find(gaps_, sequence, &ChunkArrivals::sequence);
  if (gap == gaps_.end()) return false;
  gap->indices.set(stripe_index);
  if (gap->get_missing_mask(held_indices) == 0) gaps_.erase(gap);
  return false;
}

std::vector<StripeRequest> FeedGaps::take_requests(TimePoint now, ByteView held_indices,
                                                   const RequestLimits& limits) {
  std::erase_if(gaps_, [&](const ChunkArrivals& gap) {
    return std::cmp_greater(highest_.sequence.value - gap.sequence.value, limits.max_distance) ||
           gap.get_missing_mask(held_indices) == 0;
  });
  std::vector<StripeRequest> requests;
  for (ChunkArrivals& gap : gaps_) {
    if (now < gap.due_time) continue;
    gap.due_time = limits.retry_time;
    if (requests.size() < limits.max_count)
      requests.push_back({gap.sequence, gap.get_missing_mask(held_indices)});
  }
  return requests;
}

TimePoint FeedGaps::get_due_time() const {
  TimePoint time = infinite_future;
  for (const ChunkArrivals& gap : gaps_) time = std::min(time, gap.due_time);
  return time;
}

}  // namespace fogrelay::fog
