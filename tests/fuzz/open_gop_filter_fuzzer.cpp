// Feeds arbitrary NAL units to the open GOP filter. A second pass must find nothing to change.
#include <cstdlib>

#include "media/h264/open_gop_filter.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using fogrelay::OpenGopFilter;
  const auto output = OpenGopFilter({}, 0).filter_frame(0, {data, size});
  if (!output || OpenGopFilter({}, 0).filter_frame(0, *output) != output) std::abort();
  return 0;
}
