#include "wire/origin_messages.h"

#include <utility>

#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::uint32_t envelope_field_number = 100;

}  // namespace

ByteView encode_origin_message(const OriginMessage& message) {
  const ByteView content = std::visit(
      [](const auto& alternative) { return encode_message<OriginMessage>(alternative); }, message);
  thread_local std::string buffer;
  buffer.clear();
  protozero::pbf_writer{buffer}.add_bytes(envelope_field_number, to_string_view(content).data(),
                                          content.size());
  return to_byte_view(buffer);
}

std::optional<OriginMessage> decode_origin_message(ByteView bytes) {
  while (const std::optional<codec::EncodedField> field = codec::take_field(bytes)) {
    if (field->number == envelope_field_number && field->type == codec::WireType::length_delimited)
      return decode_message<OriginMessage>(field->bytes);
  }
  return std::nullopt;
}

}  // namespace fogrelay::inline wire
