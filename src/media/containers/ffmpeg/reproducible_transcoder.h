// Converts audio to the same AAC in processes that started at different times.
#pragma once

#include "media/containers/audio/audio_transcoder.h"

namespace fogrelay::containers {

// The state of a codec depends on all of its input, so a new AudioTranscoder starts every 4 s of
// the stream's time. It has the same frame boundaries as its predecessor, and replaces it after a
// pre-roll. There, a frame's PTS can occur twice.
class ReproducibleTranscoder {
 public:
  ReproducibleTranscoder(Codec codec, ByteView extradata, AudioConfig output_config);

  // See AudioTranscoder.
  [[nodiscard]] std::vector<CodedAudioFrame> transcode_frame(ByteView bytes,
                                                             std::optional<std::int64_t> pts);

 private:
  Codec codec_;
  Bytes extradata_;
  AudioConfig output_config_;
  std::unique_ptr<AudioTranscoder> transcoder_;
  std::unique_ptr<AudioTranscoder> successor_;
  std::size_t successor_frame_count_ = 0;
  std::optional<std::int64_t> interval_index_;  // Of the latest input with a PTS.
};

}  // namespace fogrelay::containers
