// Replaces corrupt AAC frames with silence, because Chromium ends playback at the first one.
#pragma once

#include "media/containers/audio/audio_transcoder.h"

namespace fogrelay::playback {

class AudioConcealer {
 public:
  // Throws std::runtime_error if FFmpeg does not support `config`.
  explicit AudioConcealer(const containers::AudioConfig& config)
      : decoder_(containers::open_decoder(AV_CODEC_ID_AAC, {}, config.to_audio_specific_config())),
        silence_(containers::encode_silence(config)) {}

  void conceal_errors(Bytes& frame) {
    const containers::FfmpegApi& ffmpeg = containers::get_ffmpeg();
    int result =
        ffmpeg.avcodec_send_packet(decoder_.get(), containers::create_packet(frame, 0, 0).get());
    while (result == 0) {
      result = ffmpeg.avcodec_receive_frame(decoder_.get(), samples_.get());
    }
    if (result != AVERROR(EAGAIN)) {
      frame = silence_;
    }
  }

 private:
  containers::CodecContextPointer decoder_;
  containers::FramePointer samples_{containers::get_ffmpeg().av_frame_alloc()};
  Bytes silence_;
};

}  // namespace fogrelay::playback
