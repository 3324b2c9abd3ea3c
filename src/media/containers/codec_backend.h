// What the demuxer and the timeline need from a codec library. ffmpeg/ defines it for native
// programs, and apps/wasm_player for browsers.
#pragma once

#include "media/containers/audio/aac.h"
#include "media/containers/ts/frame_parser.h"

namespace fogrelay::containers {

// Returns null if each PES packet is one frame.
[[nodiscard]] std::unique_ptr<FrameSplitter> create_frame_splitter(Codec codec, ByteView extradata);

// Without `pts`, the frame follows the previous one. A frame that cannot be decoded is ignored.
using FrameConverter =
    std::function<std::vector<CodedAudioFrame>(ByteView bytes, std::optional<std::int64_t> pts)>;

[[nodiscard]] bool can_carry_audio(Codec audio_codec);
// Native programs transcode to `output_config`. A browser turns AAC into silence of that
// configuration, and keeps other frames in their own. `extradata` configures the decoder if the
// frames have no headers. With `is_reproducible`, the output depends only on the last 5 s of input.
[[nodiscard]] FrameConverter create_frame_converter(Codec codec, ByteView extradata,
                                                    AudioConfig output_config,
                                                    bool is_reproducible = false);
// Returns one MP4 sample of silence.
[[nodiscard]] Bytes encode_silence(const AudioConfig& config);

}  // namespace fogrelay::containers
