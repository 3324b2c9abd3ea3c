// Reads over the coefficients of a CAVLC block (ITU-T H.264, sections 7.3.5.3.2 and 9.2).
#pragma once

#include <optional>

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {

// `max_count` is maxNumCoeff: 4 or 8 for chroma DC, and otherwise 15 or 16. `predicted_count` is
// nC, which chroma DC ignores. Returns TotalCoeff, or nullopt if the block is invalid.
[[nodiscard]] std::optional<unsigned> skip_cavlc_block(BitReader& reader, unsigned max_count,
                                                       unsigned predicted_count);

}  // namespace fogrelay::containers
