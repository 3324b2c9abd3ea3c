// Writes the initialization segment of fragmented MP4.
#pragma once

#include "media/containers/timeline/frame_sink.h"

namespace fogrelay::remux {

// Returns its entry in the `codecs` parameter (RFC 6381).
[[nodiscard]] std::string format_audio_codec(const containers::AudioConfig& config);

// `video` must be H.264 or HEVC.
[[nodiscard]] Bytes write_mp4_initialization(const std::optional<containers::VideoTrack>& video,
                                             const std::optional<containers::AudioConfig>& audio);

}  // namespace fogrelay::remux
