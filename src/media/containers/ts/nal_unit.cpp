#include "media/containers/ts/nal_unit.h"

#include <bit>

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

ByteView take_nal_unit(ByteView& bytes) {
  while (true) {
    const std::size_t offset = to_string_view(bytes).find(nal_start_code);
    if (offset == std::string_view::npos) {
      bytes = {};
      return {};
    }
    bytes = bytes.subspan(offset + nal_start_code.size());
    ByteView unit = bytes.first(std::min(to_string_view(bytes).find(nal_start_code), bytes.size()));
    bytes = bytes.subspan(unit.size());
    while (!unit.empty() && unit.back() == 0) {  // Of the next start code.
      unit = unit.first(unit.size() - 1);
    }
    if (!unit.empty()) {
      return unit;
    }
  }
}

void append_nal_unit(Bytes& output, ByteView unit) {
  output.push_back(0);
  append_bytes(output, to_byte_view(nal_start_code));
  append_bytes(output, unit);
}

Bytes remove_emulation_prevention(ByteView bytes) {
  constexpr std::string_view escape{"\0\0\3", 3};
  Bytes output;
  output.reserve(bytes.size());
  for (std::size_t offset = 0;
       (offset = to_string_view(bytes).find(escape)) != std::string_view::npos;) {
    append_bytes(output, bytes.first(offset + escape.size() - 1));
    bytes = bytes.subspan(offset + escape.size());
  }
  append_bytes(output, bytes);
  return output;
}

Bytes add_emulation_prevention(ByteView bytes) {
  Bytes output;
  std::size_t zero_count = 0;
  for (const std::uint8_t byte : bytes) {
    if (zero_count == 2 && byte <= 3) {
      output.push_back(3);
      zero_count = 0;
    }
    output.push_back(byte);
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  return output;
}

std::size_t find_stop_bit(ByteView bytes) {
  while (!bytes.empty() && bytes.back() == 0) bytes = bytes.first(bytes.size() - 1);
  return bytes.empty() ? 0 : (8 * bytes.size()) - std::countr_zero(bytes.back()) - 1;
}

}  // namespace fogrelay::containers
