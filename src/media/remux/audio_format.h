// What the remuxer does differently for each audio codec. It needs no decoder and no encoder.
#pragma once

#include <functional>

#include "media/containers/audio/audio_config.h"

namespace fogrelay::remux {

// Turns one whole frame into an MP4 sample without a PTS, or returns nullopt if MP4 cannot carry
// it.
using AudioFrameParser = std::function<std::optional<containers::CodedAudioFrame>(ByteView frame)>;

struct AudioFormat {
  AudioFrameParser parse_frame;  // It can keep state, so each stream needs its own AudioFormat.
  Bytes (*write_silent_frame)(const containers::AudioConfig& config);
};

// Returns nullopt for a codec other than AAC in ADTS or LATM, MP2, MP3, AC-3 and E-AC-3.
[[nodiscard]] std::optional<AudioFormat> find_audio_format(containers::Codec codec);

}  // namespace fogrelay::remux
