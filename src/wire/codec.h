// Protocol Buffers encoding for plain structs.
//
// A message is an aggregate, whose members have the field numbers 1, 2, ... in order. A type can
// instead define `static void visit_fields(auto& self, auto&& visit)`, which calls
// visit(field_number, self.member) for each field. Decoding ignores unknown fields, so fields can
// be added. Integers, enums, bool, Duration, Bitrate, SequenceNumber and TrackId are varints;
// Bytes, std::string, std::array, Address and messages are length-delimited; std::vector is
// repeated. A std::variant of messages is a oneof whose field number is the alternative's index
// plus 1.
#pragma once

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"
#include "wire/field_reader.h"
#include "wire/track.h"

namespace fogrelay::inline wire {
namespace codec {

template <typename Type>
inline constexpr bool is_repeated = false;
template <typename Element>
inline constexpr bool is_repeated<std::vector<Element>> = !std::is_same_v<Element, std::uint8_t>;
template <typename Type>
inline constexpr bool is_optional = false;
template <typename Element>
inline constexpr bool is_optional<std::optional<Element>> = true;
template <typename Type>
inline constexpr bool is_byte_array = false;
template <std::size_t size>
inline constexpr bool is_byte_array<std::array<std::uint8_t, size>> = true;
template <typename Type>
inline constexpr bool is_byte_string =
    std::is_same_v<Type, Bytes> || std::is_same_v<Type, std::string>;
template <typename Type>
inline constexpr bool is_varint =
    std::is_integral_v<Type> || std::is_enum_v<Type> ||
    boost::mp11::mp_contains<boost::mp11::mp_list<Duration, Bitrate, SequenceNumber, TrackId>,
                             Type>::value;

// Arithmetic on decoded durations cannot overflow below this magnitude.
inline constexpr std::int64_t max_duration_count = std::int64_t{1} << 58;

template <typename Value>
std::uint64_t to_varint(const Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return static_cast<std::uint64_t>(value.count());
  } else if constexpr (std::is_class_v<Value>) {
    return boost::pfr::get<0>(value);
  } else {
    return static_cast<std::uint64_t>(value);
  }
}

template <typename Value>
Value from_varint(std::uint64_t varint) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return Duration{
        std::clamp(static_cast<std::int64_t>(varint), -max_duration_count, max_duration_count)};
  } else if constexpr (std::is_same_v<Value, TrackId>) {
    return TrackId{static_cast<std::uint16_t>(varint)};
  } else if constexpr (std::is_class_v<Value>) {
    return Value{varint};
  } else {
    return static_cast<Value>(varint);
  }
}

// Calls visit(field_number, member) for each field.
template <typename Message>
void visit_fields(Message& message, const auto& visit) {
  if constexpr (requires { Message::visit_fields(message, visit); }) {
    Message::visit_fields(message, visit);
  } else {
    std::uint32_t number = 0;
    boost::pfr::for_each_field(message, [&](auto& member) { visit(++number, member); });
  }
}

// Returns false if it wrote nothing.
template <typename Value>
bool write_field(protozero::pbf_writer& writer, std::uint32_t number, const Value& value,
                 bool omit_default = true) {
  if constexpr (is_varint<Value>) {
    if (to_varint(value) == 0 && omit_default) return false;
    writer.add_uint64(number, to_varint(value));
  } else if constexpr (is_byte_string<Value> || is_byte_array<Value>) {
    if (value.empty() && omit_default) return false;
    writer.add_bytes(number, reinterpret_cast<const char*>(value.data()), value.size());
  } else if constexpr (std::is_same_v<Value, Address>) {
    // The IP address (4 or 16 bytes), then the port.
    const auto bytes = value.to_bytes();
    const std::size_t offset = value.is_ipv4() ? 12 : 0;
    writer.add_bytes(number, reinterpret_cast<const char*>(&bytes[offset]), 18 - offset);
  } else if constexpr (is_optional<Value>) {
    return value && write_field(writer, number, *value, false);
  } else if constexpr (is_repeated<Value>) {
    for (const auto& element : value) write_field(writer, number, element, false);
    return !value.empty();
  } else {
    bool has_field = false;
    {
      protozero::pbf_writer nested_writer{writer, number};
      visit_fields(value, [&](std::uint32_t field_number, const auto& field) {
        has_field |= write_field(nested_writer, field_number, field);
      });
    }
    // protozero omits a submessage without fields.
    if (!has_field) writer.add_bytes(number, "", 0);
  }
  return true;
}

template <typename Message>
[[nodiscard]] bool read_message(ByteView bytes, Message& message);

// Returns false if `field` is malformed.
template <typename Value>
[[nodiscard]] bool read_field(const EncodedField& field, Value& value) {
  const ByteView bytes = field.bytes;
  if constexpr (is_optional<Value>) {
    return read_field(field, value.emplace());
  } else if constexpr (is_repeated<Value>) {
    return read_field(field, value.emplace_back());
  } else if constexpr (is_varint<Value>) {
    value = from_varint<Value>(field.varint);
    return field.type == WireType::varint &&
           (!std::is_same_v<Value, TrackId> || field.varint <= UINT16_MAX);
  } else {
    if (field.type != WireType::length_delimited) return false;
    if constexpr (is_byte_string<Value>) {
      value.assign(bytes.begin(), bytes.end());
    } else if constexpr (is_byte_array<Value>) {
      if (bytes.size() != value.size()) return false;
      std::ranges::copy(bytes, value.begin());
    } else if constexpr (std::is_same_v<Value, Address>) {
      if (bytes.size() != 6 && bytes.size() != 18) return false;
      value = Address::from_ipv4(0, read_big_endian<std::uint16_t>(bytes.last(2).data()));
      std::copy_backward(bytes.begin(), bytes.end() - 2, value.ip.end());
    } else if (!read_message(bytes, value)) {
      return false;
    }
    return true;
  }
}

template <typename Message>
bool read_message(ByteView bytes, Message& message) {
  bool is_valid = true;
  while (is_valid && !bytes.empty()) {
    const std::optional<EncodedField> field = take_field(bytes);
    if (!field) return false;
    visit_fields(message, [&](std::uint32_t number, auto& member) {
      if (number == field->number) is_valid = read_field(*field, member);
    });
  }
  return is_valid;
}

template <typename Variant, typename Message>
consteval std::uint32_t get_field_number() {
  static_assert(boost::mp11::mp_contains<Variant, Message>::value);
  return boost::mp11::mp_find<Variant, Message>::value + 1;
}

}  // namespace codec

// Encodes `message` as an alternative of Variant. The result is valid until the thread's next
// call with the same Message type.
template <typename Variant, typename Message>
[[nodiscard]] ByteView encode_message(const Message& message) {
  thread_local std::string buffer;
  buffer.clear();
  {
    protozero::pbf_writer writer{buffer};
    codec::write_field(writer, codec::get_field_number<Variant, Message>(), message);
  }
  return to_byte_view(buffer);
}

// Returns nullopt if `bytes` is malformed or holds an unknown alternative.
template <typename Variant>
[[nodiscard]] std::optional<Variant> decode_message(ByteView bytes) {
  const std::optional<codec::EncodedField> field = codec::take_field(bytes);
  if (!field || field->number > std::variant_size_v<Variant>) return std::nullopt;
  return boost::mp11::mp_with_index<std::variant_size_v<Variant>>(
      field->number - 1, [&](auto index) {
        std::optional<Variant> result{std::in_place, std::in_place_index<index>};
        if (!codec::read_field(*field, std::get<index>(*result))) result.reset();
        return result;
      });
}

}  // namespace fogrelay::inline wire
