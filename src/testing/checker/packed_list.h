// A compact form for the record's longest lists, whose elements have only integer fields.
#pragma once

#include <protozero/varint.hpp>
#include <span>
#include <stdexcept>
#include <utility>

#include "wire/codec.h"

namespace fogrelay::checker {

// Each field is a zigzag varint of its difference from the same field of the previous element.
template <typename Element>
struct PackedList {
  static constexpr std::size_t max_field_number = 8;

  [[nodiscard]] static PackedList pack_elements(std::span<const Element> elements) {
    Bytes buffer;
    std::array<std::uint64_t, max_field_number + 1> previous_values{};
    for (const Element& element : elements) {
      codec::visit_fields(element, [&](std::uint32_t number, const auto& field) {
        const std::uint64_t value = codec::to_varint(field);
        const std::uint64_t difference = value - std::exchange(previous_values.at(number), value);
        protozero::write_varint(std::back_inserter(buffer),
                                protozero::encode_zigzag64(static_cast<std::int64_t>(difference)));
      });
    }
    return {{buffer.begin(), buffer.end()}};
  }

  // Throws std::invalid_argument if `bytes` is malformed.
  [[nodiscard]] std::vector<Element> unpack_elements() const {
    std::vector<Element> elements;
    std::array<std::uint64_t, max_field_number + 1> values{};
    const char* position = reinterpret_cast<const char*>(bytes.data());
    for (const char* const end = position + bytes.size(); position != end;) {
      codec::visit_fields(elements.emplace_back(),
                          [&]<typename Field>(std::uint32_t number, Field& field) {
                            values.at(number) += read_difference(position, end);
                            field = codec::from_varint<Field>(values.at(number));
                          });
    }
    return elements;
  }

  static void visit_fields(auto& self, auto&& visit) { visit(1, self.bytes); }

  static std::int64_t read_difference(const char*& position, const char* end) {
    try {
      return protozero::decode_zigzag64(protozero::decode_varint(&position, end));
    } catch (const protozero::exception&) {
      throw std::invalid_argument("a packed list of a shard record has a malformed varint");
    }
  }

  Bytes bytes;
};

}  // namespace fogrelay::checker
