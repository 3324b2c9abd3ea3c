// Finds the frames of H.264, of HEVC and of each AudioFormat.
#pragma once

#include "media/containers/ts/frame_parser.h"

namespace fogrelay::remux {

// The splitter of any other codec reports no frame.
[[nodiscard]] std::unique_ptr<containers::FrameSplitter> create_splitter(containers::Codec codec);

}  // namespace fogrelay::remux
