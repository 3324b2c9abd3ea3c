// Turns the frames of one audio stream into MP4 samples that each have a timestamp.
#pragma once

#include "media/containers/codec_backend.h"

namespace fogrelay::containers {

// AAC that MP4 can carry stays unchanged. Other audio goes through create_frame_converter.
class AudioConverter {
 public:
  explicit AudioConverter(Codec codec, bool is_reproducible = false)
      : codec_(codec), is_reproducible_(is_reproducible) {}

  // Retains the frames before the first timestamp, and derives their times from it.
  [[nodiscard]] std::vector<CodedAudioFrame> convert_frame(const ParsedFrame& frame);

 private:
  [[nodiscard]] std::vector<CodedAudioFrame> convert_timed_frame(const ParsedFrame& frame);

  Codec codec_;
  bool is_reproducible_;  // See create_frame_converter.
  FrameConverter transcoder_;
  Bytes decoder_config_;  // Of `transcoder_`.
  std::optional<std::int64_t> last_pts_;
  std::int64_t sample_count_ = 0;  // Since `last_pts_`.
  // The frames before the first timestamp. nullopt once they have been returned.
  std::optional<std::vector<CodedAudioFrame>> untimed_frames_{std::in_place};
};

}  // namespace fogrelay::containers
