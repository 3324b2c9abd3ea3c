// Splits a Protocol Buffers message into its fields. protozero's reader throws for malformed input,
// which the WebAssembly module cannot catch.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace fogrelay::inline wire::codec {

enum class WireType : std::uint8_t { varint = 0, fixed64 = 1, length_delimited = 2, fixed32 = 5 };

struct EncodedField {
  std::uint32_t number = 0;
  WireType type = WireType::varint;
  std::uint64_t varint = 0;  // Only for WireType::varint.
  ByteView bytes;            // For the other types. It references the message.
};

// Removes a varint from the start of `input`. Returns nullopt if it is truncated or exceeds 10
// bytes.
[[nodiscard]] inline std::optional<std::uint64_t> take_varint(ByteView& input) {
  constexpr std::size_t max_varint_size = 10;
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < input.size() && index < max_varint_size; ++index) {
    value |= std::uint64_t{input[index] & 0x7fU} << (7 * index);
    if (input[index] >= 0x80) continue;
    input = input.subspan(index + 1);
    return value;
  }
  return std::nullopt;
}

// Removes a field from the start of `input`. Returns nullopt if it is malformed or `input` is
// empty.
[[nodiscard]] inline std::optional<EncodedField> take_field(ByteView& input) {
  const std::optional<std::uint64_t> key = take_varint(input);
  if (!key || *key < 8 || *key > UINT32_MAX) return std::nullopt;
  EncodedField field{.number = static_cast<std::uint32_t>(*key >> 3),
                     .type = static_cast<WireType>(*key & 7)};
  std::optional<std::uint64_t> size;
  switch (field.type) {
    case WireType::varint:
      if (const std::optional<std::uint64_t> varint = take_varint(input)) {
        field.varint = *varint;
        return field;
      }
      break;
    case WireType::length_delimited:
      size = take_varint(input);
      break;
    case WireType::fixed64:
      size = 8;
      break;
    case WireType::fixed32:
      size = 4;
      break;
  }
  if (!size || *size > input.size()) return std::nullopt;
  field.bytes = input.first(*size);
  input = input.subspan(*size);
  return field;
}

}  // namespace fogrelay::inline wire::codec
