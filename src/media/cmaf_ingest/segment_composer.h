// LL-HLS can offer the same media twice, as parts and as a segment, under different URLs. A track
// carries the parts' bytes, and the segment as references to them.
#pragma once

#include "media/cmaf_ingest/track_multiplexer.h"

namespace fogrelay::cmaf_ingest {

struct CarriedPart {
  std::string name;
  std::uint64_t offset = 0;
  std::string_view bytes;
};

// Adds `segment`, which is the object `name` from `offset` on. Returns false, with no effect, if
// over a tenth of `parts` is not in it, because the track's rate has no room for a second copy.
[[nodiscard]] bool compose_segment(TrackMultiplexer& multiplexer, const std::string& name,
                                   std::uint64_t offset, std::string_view segment,
                                   const std::vector<CarriedPart>& parts);

}  // namespace fogrelay::cmaf_ingest
