// Assigns audio frames to multiples of their duration in the stream's time. Frames on that grid
// have no gaps, and their times do not depend on when a process started.
#pragma once

#include <deque>

#include "media/containers/audio/audio_config.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

// In ticks. Timestamp jitter is not corrected below this, since a correction is audible.
inline constexpr std::int64_t max_audio_jitter = ticks_per_second * 40 / 1000;

[[nodiscard]] std::int64_t round_to_audio_grid(std::int64_t stream_pts, const AudioConfig& config);

class AudioGrid {
 public:
  // Returns the frame's PTS on the grid, which depends only on the frames of the last 4 s. With
  // drift, a value is sometimes omitted or repeated.
  [[nodiscard]] std::int64_t add_frame(const CodedAudioFrame& frame);

 private:
  AudioConfig config_;
  std::deque<std::int64_t> timestamps_;  // Newest first.
};

}  // namespace fogrelay::containers
