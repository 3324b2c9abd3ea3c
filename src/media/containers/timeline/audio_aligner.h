// Puts the frames of one audio stream on the video's timeline, without gaps or overlaps.
#pragma once

#include <deque>
#include <memory>

#include "media/containers/audio/audio_grid.h"
#include "media/containers/codec_backend.h"
#include "media/containers/timeline/frame_sink.h"
#include "media/containers/timeline/video_clock.h"

namespace fogrelay::containers {

// Audio can be sent this long before or after the video of the same time. It is the longest buffer
// delay that ISO/IEC 13818-1 allows for H.264.
inline constexpr std::int64_t max_multiplex_skew = to_ticks(10s);

enum class AudioTiming : std::uint8_t {
  contiguous,  // Frames follow each other from the first keyframe on, across periods.
  encoder,     // Frames are on the encoder's AudioGrid, whichever keyframe was the first.
};

// Missing audio becomes silence, because a browser stops the video at a gap in the audio. Times are
// in ticks on the timeline.
class AudioAligner {
 public:
  AudioAligner(const VideoClock& clock, AudioTiming timing);  // `clock` must outlive *this.
  ~AudioAligner();

  void add_frame(CodedAudioFrame frame);
  // Call it for each video frame that arrives, with the usual frame interval.
  void count_video_frame(std::int64_t duration);

  // True if the stream has stopped or not started, so that video should not wait for it.
  [[nodiscard]] bool is_absent() const;
  // True if a frame for `time` or later has arrived, or the stream has a time base of its own.
  [[nodiscard]] bool has_reached(std::int64_t time) const;
  [[nodiscard]] bool has_frame_near(std::int64_t stream_pts) const;
  // The configuration of the latest input.
  [[nodiscard]] AudioConfig get_input_config() const;

  // Identifies the state that a later start would not reproduce, or is 0: the offset of a stream
  // with a time base of its own, and the configuration of the silence that replaces a stopped one.
  [[nodiscard]] std::uint64_t get_history_tag() const;

  // Input with another configuration is transcoded. The first call starts the output at `time`.
  void set_output_config(AudioConfig config, std::int64_t time);
  // With AudioTiming::encoder, the output restarts on the grid, from `time` on.
  void restart_output(std::int64_t time);
  // Extends the output to `end_time`. Returns false if that needs further input and `can_wait`.
  [[nodiscard]] bool align_frames(std::int64_t end_time, bool can_wait);
  [[nodiscard]] std::vector<AudioFrame> take_frames();
  void discard_input();

 private:
  struct QueuedFrame : CodedAudioFrame {
    std::int64_t arrival_time;
  };
  enum class Action : std::uint8_t { wait, output_frame, output_silence, discard_frame };

  void transcode_first_frames();
  [[nodiscard]] Action select_action(bool can_wait);
  [[nodiscard]] bool has_video_time_base(const CodedAudioFrame& frame) const;
  [[nodiscard]] std::int64_t get_max_video_distance() const;
  [[nodiscard]] std::int64_t get_end_time() const;
  void set_end_time(std::int64_t time);
  [[nodiscard]] std::int64_t round_to_grid(std::int64_t time) const;

  const VideoClock& clock_;
  AudioTiming timing_;
  AudioGrid grid_;
  std::deque<QueuedFrame> queue_;
  AudioConfig last_config_;
  std::optional<AudioConfig> repeated_config_;  // A single frame can have a damaged header.

  bool has_new_frame_ = false;  // Since the last video frame.
  std::int64_t idle_duration_ = 0;
  std::int64_t peak_idle_duration_;

  std::optional<AudioConfig> output_config_;
  Bytes silence_;
  FrameConverter transcoder_;
  AudioConfig transcoder_config_;  // Of its input.
  std::vector<AudioFrame> output_;
  std::int64_t start_time_ = 0;
  std::int64_t end_sample_index_ = 0;  // Counts from `start_time_`.
  std::int64_t offset_ = 0;            // The timeline's time minus the stream's.
  bool has_own_time_base_ = false;
  bool is_aligned_ = false;  // The last action was to output a frame.
  bool is_playing_ = false;  // The output ends with an input frame, and not with silence.
};

}  // namespace fogrelay::containers
