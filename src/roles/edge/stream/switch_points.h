// Finds the keyframes at which a player can change from one rendition to another.
#pragma once

#include <deque>

#include "wire/coding/chunk.h"

namespace fogrelay::edge {

struct SwitchPosition {
  SequenceNumber end_sequence;    // The first chunk of the old track that is not played.
  SequenceNumber start_sequence;  // The chunk of the new track that is played instead.

  bool operator==(const SwitchPosition&) const = default;
};

// The recent switch points of one track.
class SwitchPoints {
 public:
  void add_chunk(const ChunkHeader& header, TimePoint origin_time);

  // The first switch point from `first_sequence` on that `target` has too, in a chunk that reached
  // the origin at `min_origin_time` or later. An encoder that restarts repeats its ids, so the two
  // chunks must have reached the origin within `max_skew` of each other.
  [[nodiscard]] std::optional<SwitchPosition> find_common_point(
      const SwitchPoints& target, SequenceNumber first_sequence, TimePoint min_origin_time,
      Duration max_skew = Duration::max()) const;
  // True if the tracks have a common switch point, and have not both run for several keyframe
  // intervals since the last one.
  [[nodiscard]] bool is_aligned_with(const SwitchPoints& target) const;
  // For a track that has stopped: its end, and the first such keyframe of `target` after it.
  [[nodiscard]] std::optional<SwitchPosition> find_successor(
      const SwitchPoints& target, TimePoint min_origin_time,
      Duration max_skew = Duration::max()) const;
  // When this track's chunk with the keyframe of `header` reached the origin.
  [[nodiscard]] std::optional<TimePoint> find_origin_time(const ChunkHeader& header) const;

 private:
  struct Point {
    std::optional<std::uint32_t> id;  // A stream of one rendition has keyframes without ids.
    SequenceNumber sequence;
    TimePoint origin_time;
    bool is_discontinuity = false;
  };
  [[nodiscard]] const Point* find_partner(const Point& other, Duration max_skew) const;

  std::deque<Point> points_;  // By sequence number.
  SequenceNumber latest_sequence_;
  TimePoint latest_origin_time_ = infinite_past;
  TimePoint resume_time_ = infinite_past;  // The origin time of the first chunk after the last gap.
  Duration max_interval_{};                // Between two switch points without a gap.
};

}  // namespace fogrelay::edge
