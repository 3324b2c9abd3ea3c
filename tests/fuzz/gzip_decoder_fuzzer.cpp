// The output does not depend on how the input is divided.
#include <cstdint>
#include <cstdlib>
#include <string>

#include "media/cmaf_ingest/gzip_decoder.h"

namespace {

// Empty unless the input is complete and valid.
std::string decode_input(std::string_view input, std::size_t split_offset) {
  fogrelay::cmaf_ingest::GzipDecoder decoder;
  std::string output;
  const auto append_output = [&](std::string_view bytes) {
    output += bytes;
    return output.size() < 1'000'000;
  };
  const bool is_valid = decoder.decode_bytes(input.substr(0, split_offset), append_output) &&
                        decoder.decode_bytes(input.substr(split_offset), append_output);
  return is_valid && decoder.is_complete() ? output : "";
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input{reinterpret_cast<const char*>(data), size};
  if (decode_input(input, 0) != decode_input(input, size / 2)) std::abort();
  return 0;
}
