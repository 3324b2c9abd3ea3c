// Gives the random access points of one moment the same switch point in all renditions. See
// journal/page-formats.md.
#pragma once

#include <deque>
#include <map>

#include "base/stream/input_data.h"

namespace fogrelay::ingest {

// Edges match switch points for equality. Two outputs of one FFmpeg shift their timestamps by
// different amounts, and a rendition without video has no keyframes at all.
class SwitchPointAligner {
 public:
  // In ticks. It is shorter than a frame at 60 frames per second, so no two frames match.
  static constexpr std::int64_t max_keyframe_distance = 1350;
  // An audio rendition's first random access point after a keyframe matches it within this time.
  static constexpr std::int64_t max_audio_distance = 67500;

  // Call it for all input of one stream. `rendition_id` is arbitrary. The result is `input` with
  // the switch point of the matching keyframe of another rendition, if that has arrived.
  [[nodiscard]] InputData align_switch_point(std::size_t rendition_id, InputData input);

 private:
  std::deque<std::uint32_t> keyframe_points_;  // The newest is first.
  // Of each rendition. A match must be later, because a step back starts another time base.
  std::map<std::size_t, std::optional<std::uint32_t>> last_points_;
};

}  // namespace fogrelay::ingest
