#include "roles/edge/stream/switch_points.h"

#include <algorithm>

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_point_count = 32;

}  // namespace

void SwitchPoints::add_chunk(const ChunkHeader& header, TimePoint origin_time) {
  if (header.sequence > latest_sequence_) {
    latest_sequence_ = header.sequence;
    latest_origin_time_ = origin_time;
  }
  if (!header.switch_point) return;
  points_.insert(std::ranges::upper_bound(points_, header.sequence, {}, &Point::sequence),
                 {*header.switch_point, header.sequence, origin_time});
  if (points_.size() > max_point_count) points_.pop_front();
}

std::optional<SwitchPosition> SwitchPoints::find_common_point(const SwitchPoints& target,
                                                              SequenceNumber first_sequence,
                                                              TimePoint min_origin_time) const {
  for (const Point& point : points_) {
    const Point* partner = point.sequence < first_sequence ? nullptr : target.find_partner(point);
    if (partner != nullptr && partner->origin_time >= min_origin_time) {
      return SwitchPosition{point.sequence, partner->sequence};
    }
  }
  return std::nullopt;
}

std::optional<SwitchPosition> SwitchPoints::find_successor(const SwitchPoints& target,
                                                           TimePoint min_origin_time) const {
  for (const Point& point : target.points_) {
    // A slower encoder may deliver a moment late that this track has already had.
    if (point.origin_time > latest_origin_time_ && point.origin_time >= min_origin_time &&
        find_partner(point) == nullptr) {
      return SwitchPosition{latest_sequence_.get_next(), point.sequence};
    }
  }
  return std::nullopt;
}

std::optional<TimePoint> SwitchPoints::find_origin_time(const ChunkHeader& header) const {
  const Point* point =
      header.switch_point ? find_partner({*header.switch_point, header.sequence}) : nullptr;
  return point != nullptr ? std::optional{point->origin_time} : std::nullopt;
}

// An encoder that restarts may repeat an id, so the search begins at the newest.
const SwitchPoints::Point* SwitchPoints::find_partner(const Point& other) const {
  const auto point = std::find_if(points_.rbegin(), points_.rend(), [&](const Point& candidate) {
    return candidate.id == other.id && candidate.sequence.get_epoch() == other.sequence.get_epoch();
  });
  return point == points_.rend() ? nullptr : &*point;
}

}  // namespace fogrelay::edge
