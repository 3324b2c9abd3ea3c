// Finds the PCM macroblocks of a CAVLC slice (ITU-T H.264, sections 7.3.4 and 7.3.5). Their samples
// are byte-aligned, so a slice header of another length needs other padding before them.
#pragma once

#include "media/containers/h264/slice_header.h"

namespace fogrelay::containers {

// `slice` is a non-IDR slice of a reference picture, without emulation prevention bytes. Returns
// the pcm_alignment_zero_bits of each PCM macroblock before the first invalid macroblock, in order.
[[nodiscard]] std::vector<BitRange> find_pcm_padding(ByteView slice, const SliceHeader& header);

}  // namespace fogrelay::containers
