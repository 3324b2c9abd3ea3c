// Feeds arbitrary NAL units to the H.264 reference filter. A second pass must find nothing to
// change.
#include <cstdlib>

#include "media/containers/h264/reference_filter.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using fogrelay::containers::ReferenceFilter;
  const auto output = ReferenceFilter().filter_frame({data, size}, /*is_decodable=*/true);
  if (output && ReferenceFilter().filter_frame(*output, /*is_decodable=*/true)) std::abort();
  if (!ReferenceFilter().filter_frame({data, size}, /*is_decodable=*/false)) std::abort();
  return 0;
}
