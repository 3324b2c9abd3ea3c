// The configuration and the frames of an audio track that MP4 can carry.
#pragma once

#include "media/containers/ts/stream_format.h"

namespace fogrelay::containers {

inline constexpr int aac_frame_sample_count = 1024;
// ISO/IEC 14496-3, table 1.18. It includes the rates of MPEG audio and AC-3.
inline constexpr std::array<int, 13> audio_sample_rates = {
    96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};

// The default is AAC-LC in stereo at 48 kHz.
struct AudioConfig {
  Codec codec = Codec::aac;        // Only the browser player has mpeg_audio, ac3 and eac3.
  unsigned object_type = 2;        // The audio object type of AAC, or the layer of MPEG audio.
  unsigned sample_rate_index = 3;  // Into audio_sample_rates.
  // As in AAC. For MPEG audio it is the channel count, and for AC-3 it is 2 * acmod + lfeon.
  unsigned channel_configuration = 2;

  [[nodiscard]] int get_sample_rate() const { return audio_sample_rates.at(sample_rate_index); }
  [[nodiscard]] int get_channel_count() const;
  [[nodiscard]] int get_frame_sample_count() const;
  [[nodiscard]] std::int64_t get_frame_duration() const;  // In ticks, rounded down.
  [[nodiscard]] std::array<std::uint8_t, 2> to_audio_specific_config() const;  // For AAC.
  bool operator==(const AudioConfig&) const = default;
};

struct CodedAudioFrame {
  AudioConfig config;
  Bytes bytes;           // One MP4 sample. For AAC, that is a raw data block.
  std::int64_t pts = 0;  // In ticks, as in the stream.
};

}  // namespace fogrelay::containers
