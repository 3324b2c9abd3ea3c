// Converts audio to AAC, the only audio codec that every browser and HLS client decodes.
#pragma once

#include "media/containers/codec_backend.h"
#include "media/containers/ffmpeg/ffmpeg_api.h"

namespace fogrelay::containers {

// The input can change its sample rate and channel layout. Failures throw std::runtime_error.
class AudioTranscoder {
 public:
  // `extradata` configures the decoder if the frames have no headers. With `starts_on_grid`, the
  // output starts at the first decodable frame with a PTS, after silence from a time on the
  // AudioGrid.
  AudioTranscoder(Codec codec, ByteView extradata, AudioConfig output_config,
                  bool starts_on_grid = false);

  // Without `pts`, the frame follows the previous one. A frame that cannot be decoded is ignored.
  [[nodiscard]] std::vector<CodedAudioFrame> transcode_frame(ByteView bytes,
                                                             std::optional<std::int64_t> pts);

 private:
  void pad_to_grid(std::int64_t pts);
  void resample_frame(const AVFrame& input);

  AudioConfig output_config_;
  bool needs_padding_;
  CodecContextPointer decoder_;
  CodecContextPointer encoder_;
  FfmpegPointer<SwrContext, &FfmpegApi::swr_free> resampler_;
  std::unique_ptr<AVAudioFifo, void (*)(AVAudioFifo*)> samples_;  // Not yet encoded.
  std::int64_t encoded_sample_count_ = 0;
  std::int64_t start_pts_ = 0;  // Of the encoder's first sample, according to the latest input.
};

}  // namespace fogrelay::containers
