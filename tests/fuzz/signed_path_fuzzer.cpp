// No path may pass without a key's signature, and a parsed one stays within its stream.
#include <cstdlib>

#include "wire/overflow_url.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  static const auto keys = make_key_ring({1});
  const std::string text{to_string_view({data, size})};
  for (const std::string& path : {text, "/signed/1-" + std::string(32, '0') + text}) {
    const std::optional<SignedPath> result = parse_signed_path(path);
    if (result &&
        (verify_signed_path(*result, *keys, 0s) ||
         !result->resource_path.starts_with("/" + std::string{result->stream_name} + "/"))) {
      std::abort();
    }
  }
  return 0;
}
