// Completes an H.264 keyframe of MP4 or FLV for FFmpeg's MPEG-TS muxer.
#pragma once

#include "base/bytes.h"

namespace fogrelay::containers {

// Returns the parameter sets of an AVCDecoderConfigurationRecord in the format of `frame`, unless
// FFmpeg inserts them. It does so only before IDR pictures, of which open GOPs may have none.
[[nodiscard]] Bytes get_missing_parameter_sets(ByteView record, ByteView frame);

}  // namespace fogrelay::containers
