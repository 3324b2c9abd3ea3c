// Compares the versions of an ISO BMFF initialization segment.
#pragma once

#include <string_view>

namespace fogrelay::cmaf_ingest {

// A packager that ends regularly may add the stream's duration, in the header boxes or as a `mehd`
// box (ISO/IEC 14496-12, 8.8.2). True if `content`, which may be incomplete, is `original` with it.
// The bytes after `mehd` are not compared, because shaka-packager also changes `trex`.
[[nodiscard]] bool is_finalized_prefix(std::string_view original, std::string_view content);

}  // namespace fogrelay::cmaf_ingest
