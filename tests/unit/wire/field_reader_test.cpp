#include "wire/field_reader.h"

#include <gtest/gtest.h>

#include <protozero/pbf_reader.hpp>
#include <random>

namespace fogrelay::codec {
namespace {

TEST(FieldReaderTest, ReadsEachWireType) {
  const Bytes message{0x08, 0xac, 0x02, 0x11, 1, 2,    3, 4, 5, 6, 7,
                      8,    0x1a, 2,    9,    9, 0x25, 1, 2, 3, 4};
  ByteView input = message;
  EXPECT_EQ(take_field(input).value().varint, 300);
  for (const auto& [number, size] : {std::pair{2, 8}, {3, 2}, {4, 4}}) {
    const EncodedField field = take_field(input).value();
    EXPECT_EQ(field.number, number);
    EXPECT_EQ(field.bytes.size(), size);
  }
  EXPECT_TRUE(input.empty());
}

TEST(FieldReaderTest, RejectsMalformedFields) {
  const std::vector<Bytes> messages{
      {},
      {0x00, 1},                                // Field number 0.
      {0x08},                                   // No value.
      {0x08, 0x80},                             // A truncated varint.
      {0x0b},                                   // A group.
      {0x0a, 2, 1},                             // The size exceeds the input.
      {0x0a, 0x81, 0x80, 0x80, 0x80, 0x10, 1},  // The size is 1 modulo 2^32.
      {0x0d, 1, 2, 3},
      {0x88, 0x80, 0x80, 0x80, 0x10, 1},  // The key exceeds 32 bits.
      {0x08, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0}};
  for (const Bytes& message : messages) {
    ByteView input = message;
    EXPECT_FALSE(take_field(input)) << testing::PrintToString(message);
  }
}

TEST(FieldReaderTest, AgreesWithProtozeroOnRandomInput) {
  std::mt19937 generator{1};
  for (int iteration = 0; iteration < 20000; ++iteration) {
    Bytes message(1 + generator() % 12);
    for (std::uint8_t& byte : message) byte = static_cast<std::uint8_t>(generator() & 0x9f);
    ByteView input = message;
    const std::optional<EncodedField> field = take_field(input);
    if (!field || (field->number >= 19000 && field->number < 20000)) continue;  // Reserved numbers.
    protozero::pbf_reader reader{to_string_view(message).data(), message.size()};
    ASSERT_TRUE(reader.next());
    ASSERT_EQ(reader.tag(), field->number);
    if (field->type == WireType::varint) {
      ASSERT_EQ(reader.get_uint64(), field->varint);
    } else {
      reader.skip();
    }
    ASSERT_EQ(reader.length(), input.size());
  }
}

}  // namespace
}  // namespace fogrelay::codec
