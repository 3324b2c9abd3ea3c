// Feeds arbitrary NAL units to the H.264 reference filter. A second pass must find nothing to
// change, unless the first pass replaced the frame: a first frame has no picture to repeat, and is
// replaced only if it holds the slices of several frames.
#include <cstdlib>

#include "media/containers/h264/reference_filter.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

Bytes list_unit_headers(ByteView bytes) {
  Bytes headers;
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    headers.push_back(unit[0]);
  }
  return headers;
}

void check_frame(ByteView frame) {
  if (!ReferenceFilter().filter_frame(frame, /*is_decodable=*/false)) std::abort();
  const auto output = ReferenceFilter().filter_frame(frame, /*is_decodable=*/true);
  if (!output) return;
  const bool is_changed_again =
      ReferenceFilter().filter_frame(*output, /*is_decodable=*/true).has_value();
  if (is_changed_again && list_unit_headers(*output) == list_unit_headers(frame)) std::abort();
}

}  // namespace
}  // namespace fogrelay::containers

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fogrelay::containers::check_frame({data, size});
  return 0;
}
