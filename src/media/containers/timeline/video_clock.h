// Maps the timestamps of video frames to a timeline that only advances.
#pragma once

#include "media/containers/timeline/frame_sink.h"

namespace fogrelay::containers {

// Times are in ticks.
class VideoClock {
 public:
  // Call it before the first frame.
  void set_start_time(std::int64_t time) { time_ = time; }
  // Replaces the stream's timestamps in `frame`, whose `duration` is the usual frame interval. The
  // step from the previous frame is kept if it is plausible, which a long one is only with
  // `is_gap_confirmed`. Otherwise the frame directly follows the previous one, and the result is
  // true.
  bool map_frame(VideoFrame& frame, bool is_gap_confirmed);
  // Makes the duration of the last frame final before the next frame has arrived.
  void fix_duration(VideoFrame& last_frame);

  // The DTS of the last frame on the timeline.
  [[nodiscard]] std::int64_t get_time() const { return time_; }
  // The timeline's time minus the stream's, modulo 2^33.
  [[nodiscard]] std::int64_t get_offset() const { return offset_; }
  // The time of the last frame for which map_frame() returned true.
  [[nodiscard]] std::int64_t get_jump_time() const { return jump_time_; }
  // The time from the last frame to a frame with `stream_dts`.
  [[nodiscard]] std::int64_t get_step(std::int64_t stream_dts) const {
    return subtract_timestamps(stream_dts + offset_, time_);
  }

 private:
  [[nodiscard]] std::int64_t get_overlap(std::int64_t composition_offset) const;

  std::int64_t time_ = ticks_per_second;
  std::optional<std::int64_t> max_pts_;
  std::int64_t keyframe_composition_offset_ = 0;
  std::optional<std::int64_t> fixed_step_;
  std::int64_t offset_ = 0;
  std::int64_t inserted_time_ = 0;  // By recent steps back.
  std::int64_t jump_time_ = 0;
};

}  // namespace fogrelay::containers
