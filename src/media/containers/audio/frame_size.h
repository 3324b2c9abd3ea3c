// Reads the size of an audio frame from its header.
#pragma once

#include <array>

#include "media/containers/ts/stream_format.h"

namespace fogrelay::containers {

// read_audio_frame_size needs this many bytes of a frame.
inline constexpr std::size_t audio_header_size = 7;
inline constexpr std::array<unsigned, 19> ac3_bitrates_kbps{
    32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 576, 640};

// True for AAC in ADTS or LATM, MP2, MP3, AC-3 and E-AC-3.
[[nodiscard]] constexpr bool has_audio_frame_sizes(Codec codec) {
  using enum Codec;
  return codec == aac || codec == aac_latm || codec == mpeg_audio || codec == ac3 || codec == eac3;
}

// Returns 0 unless `bytes` starts with a frame header of such a codec.
[[nodiscard]] std::size_t read_audio_frame_size(Codec codec, ByteView bytes);

// `frame` starts with a header of AC-3 or E-AC-3.
[[nodiscard]] inline bool is_eac3_frame(ByteView frame) { return frame[5] >> 3 > 10; }

}  // namespace fogrelay::containers
