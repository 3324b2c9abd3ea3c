// MP2 and MP3 (ISO/IEC 11172-3 and 13818-3). See AudioFormat for the functions.
#pragma once

#include "media/containers/audio/audio_config.h"

namespace fogrelay::remux {

[[nodiscard]] std::optional<containers::CodedAudioFrame> parse_mpeg_audio_frame(ByteView frame);
[[nodiscard]] Bytes write_silent_mpeg_audio_frame(const containers::AudioConfig& config);

}  // namespace fogrelay::remux
