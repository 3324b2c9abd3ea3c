// AC-3 and E-AC-3 (ETSI TS 102 366). See AudioFormat for the first three functions.
#pragma once

#include "media/containers/audio/audio_config.h"

namespace fogrelay::remux {

// Of E-AC-3 it takes the first independent substream, which has up to 5.1 channels, in frames of
// six blocks.
[[nodiscard]] std::optional<containers::CodedAudioFrame> parse_ac3_frame(ByteView frame);
[[nodiscard]] Bytes write_silent_ac3_frame(const containers::AudioConfig& config);
// Returns the content of the box dac3 or dec3.
[[nodiscard]] Bytes write_ac3_configuration(const containers::AudioConfig& config);

}  // namespace fogrelay::remux
