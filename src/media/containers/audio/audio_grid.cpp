#include "media/containers/audio/audio_grid.h"

#include <algorithm>
#include <utility>

namespace fogrelay::containers {
namespace {

constexpr std::int64_t window_duration = 4 * ticks_per_second;

std::int64_t get_duration(std::int64_t frame_count, const AudioConfig& config) {
  return frame_count * config.get_frame_sample_count() * ticks_per_second /
         config.get_sample_rate();
}

}  // namespace

std::int64_t round_to_audio_grid(std::int64_t stream_pts, const AudioConfig& config) {
  const std::int64_t pts = stream_pts & (timestamp_modulus - 1);
  const std::int64_t divisor = config.get_frame_sample_count() * ticks_per_second;
  const std::int64_t frame_count = ((pts * config.get_sample_rate()) + (divisor / 2)) / divisor;
  return stream_pts - pts + get_duration(frame_count, config);
}

// Removes jitter by taking the earliest PTS that a recent frame predicts for this one.
std::int64_t AudioGrid::add_frame(const CodedAudioFrame& frame) {
  if (std::exchange(config_, frame.config) != frame.config) timestamps_.clear();
  std::int64_t jitter = 0;
  std::int64_t frame_count = 0;
  for (const std::int64_t pts : timestamps_) {
    const std::int64_t lag =
        subtract_timestamps(frame.pts, pts + get_duration(++frame_count, config_));
    if (lag <= max_audio_jitter) jitter = std::max(jitter, lag);
  }
  if (get_duration(frame_count, config_) >= window_duration) timestamps_.pop_back();
  timestamps_.push_front(frame.pts);
  return round_to_audio_grid(frame.pts - jitter, config_);
}

}  // namespace fogrelay::containers
