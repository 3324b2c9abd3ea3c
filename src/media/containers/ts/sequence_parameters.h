// Reads sequence parameter sets, whose fields FFmpeg's parsers do not all report.
#pragma once

#include "media/containers/ts/picture_layout.h"
#include "media/containers/ts/stream_format.h"

namespace fogrelay::containers {

struct HevcSps {
  unsigned id = 0;
  PictureLayout layout;
  unsigned order_count_bit_count = 0;
};

// `unit` is a NAL unit with its header.
[[nodiscard]] HevcSps parse_hevc_sps(ByteView unit);

// Returns that of the first SPS in `parameter_sets`, which is H.264 or HEVC in Annex B format.
[[nodiscard]] SampleAspectRatio read_sample_aspect_ratio(Codec codec, ByteView parameter_sets);

}  // namespace fogrelay::containers
