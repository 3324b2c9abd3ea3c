// The ADTS frames of AAC (ISO/IEC 14496-3).
#pragma once

#include "media/containers/audio/audio_config.h"

namespace fogrelay::containers {

// Returns nullopt unless `bytes` starts with an ADTS frame that is valid as an MP4 sample: one with
// a single raw data block and a standard channel configuration.
[[nodiscard]] std::optional<CodedAudioFrame> parse_adts_frame(ByteView bytes);
// `bytes` must start with an ADTS header, which the size includes.
[[nodiscard]] std::ptrdiff_t read_adts_frame_size(ByteView bytes);
// `frame` must be AAC.
void append_adts_frame(Bytes& output, const CodedAudioFrame& frame);

}  // namespace fogrelay::containers
