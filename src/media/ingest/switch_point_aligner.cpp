#include "media/ingest/switch_point_aligner.h"

#include <algorithm>

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_point_count = 256;

// Switch points wrap around at 2^31.
std::int64_t subtract_points(std::uint32_t point, std::uint32_t reference) {
  return static_cast<std::int32_t>((point - reference) << 1) / 2;
}

}  // namespace

InputData SwitchPointAligner::align_switch_point(std::size_t rendition_id, InputData input) {
  if (!input.switch_point) return input;
  const auto match = std::ranges::find_if(keyframe_points_, [&](std::uint32_t point) {
    const std::int64_t distance = subtract_points(*input.switch_point, point);
    return distance >= -max_keyframe_distance &&
           distance <= (input.is_audio_only ? max_audio_distance : max_keyframe_distance);
  });
  std::optional<std::uint32_t>& last_point = last_points_[rendition_id];
  if (match != keyframe_points_.end() &&
      subtract_points(*match, last_point.value_or(*match - 1)) > 0) {
    input.switch_point = *match;
  } else if (!input.is_audio_only) {
    keyframe_points_.push_front(*input.switch_point);
    if (keyframe_points_.size() > max_point_count) keyframe_points_.pop_back();
  }
  last_point = input.switch_point;
  return input;
}

}  // namespace fogrelay::ingest
