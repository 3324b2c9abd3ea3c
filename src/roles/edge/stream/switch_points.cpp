#include "roles/edge/stream/switch_points.h"

#include <algorithm>

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_point_count = 32;
constexpr Duration min_gap_duration = 2s;
// Renditions with keyframes every 2 and 3 s have a common one every second interval.
constexpr int max_unaligned_interval_count = 3;

}  // namespace

void SwitchPoints::add_chunk(const ChunkHeader& header, TimePoint origin_time) {
  if (header.sequence > latest_sequence_) {
    if (header.is_discontinuity || latest_origin_time_ < origin_time - min_gap_duration)
      resume_time_ = origin_time;
    latest_sequence_ = header.sequence;
    latest_origin_time_ = origin_time;
  }
  // In an intra-only ladder, the other keyframes would displace the switch points.
  const bool has_ids = !points_.empty() && points_.back().id &&
                       points_.back().sequence.get_epoch() == header.sequence.get_epoch();
  if (!header.switch_point && (has_ids || !header.random_access_offset)) return;
  if (!points_.empty() && points_.back().origin_time >= resume_time_)
    max_interval_ = std::max(max_interval_, origin_time - points_.back().origin_time);
  points_.insert(std::ranges::upper_bound(points_, header.sequence, {}, &Point::sequence),
                 {header.switch_point, header.sequence, origin_time, header.is_discontinuity});
  if (points_.size() > max_point_count) points_.pop_front();
}

std::optional<SwitchPosition> SwitchPoints::find_common_point(const SwitchPoints& target,
                                                              SequenceNumber first_sequence,
                                                              TimePoint min_origin_time,
                                                              Duration max_skew) const {
  for (const Point& point : points_) {
    // A switch in place of a discontinuity would omit the lost input without any report.
    if (point.sequence < first_sequence || point.is_discontinuity) continue;
    const Point* partner = target.find_partner(point, max_skew);
    if (partner != nullptr && partner->origin_time >= min_origin_time) {
      return SwitchPosition{point.sequence, partner->sequence};
    }
  }
  return std::nullopt;
}

bool SwitchPoints::is_aligned_with(const SwitchPoints& target) const {
  const auto point = std::find_if(points_.rbegin(), points_.rend(), [&](const Point& candidate) {
    return !candidate.is_discontinuity &&
           target.find_partner(candidate, Duration::max()) != nullptr;
  });
  if (point == points_.rend()) return false;
  const Duration interval = std::max(max_interval_, target.max_interval_);
  return interval == 0us || std::min(latest_origin_time_, target.latest_origin_time_) <=
                                std::max({point->origin_time, resume_time_, target.resume_time_}) +
                                    max_unaligned_interval_count * interval;
}

std::optional<SwitchPosition> SwitchPoints::find_successor(const SwitchPoints& target,
                                                           TimePoint min_origin_time,
                                                           Duration max_skew) const {
  for (const Point& point : target.points_) {
    // A slower encoder, or the next leader, may deliver a moment that this track has already had.
    const auto is_same_moment = [&](const Point& own_point) {
      return own_point.id && own_point.id == point.id &&
             std::chrono::abs(own_point.origin_time - point.origin_time) <= max_skew;
    };
    if (point.origin_time > latest_origin_time_ && point.origin_time >= min_origin_time &&
        std::ranges::none_of(points_, is_same_moment)) {
      return SwitchPosition{latest_sequence_.get_next(), point.sequence};
    }
  }
  return std::nullopt;
}

std::optional<TimePoint> SwitchPoints::find_origin_time(const ChunkHeader& header) const {
  const auto point = std::find_if(points_.rbegin(), points_.rend(), [&](const Point& candidate) {
    return candidate.id == header.switch_point &&
           (candidate.id ? candidate.sequence.get_epoch() == header.sequence.get_epoch()
                         : candidate.sequence == header.sequence);
  });
  return point != points_.rend() ? std::optional{point->origin_time} : std::nullopt;
}

const SwitchPoints::Point* SwitchPoints::find_partner(const Point& other, Duration max_skew) const {
  const Point* partner = nullptr;
  for (const Point& point : points_) {
    const Duration skew = std::chrono::abs(point.origin_time - other.origin_time);
    if (point.id && point.id == other.id &&
        point.sequence.get_epoch() == other.sequence.get_epoch() && skew <= max_skew) {
      partner = &point;
      max_skew = skew;
    }
  }
  return partner;
}

}  // namespace fogrelay::edge
