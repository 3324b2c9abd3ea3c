#include "wire/coding/object_record.h"

#include <boost/crc.hpp>

#include "base/byte_writer.h"
#include "wire/coding/chunk_cipher.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::uint8_t kind_mask = 0x3f;
constexpr std::uint8_t last_flag = 0x40;
constexpr std::uint8_t shared_flag = 0x80;

}  // namespace

ObjectRecord ObjectRecord::get_prefix(std::size_t size) const {
  ObjectRecord prefix = *this;
  prefix.body = body.first(size);
  prefix.is_last &= size == body.size();
  return prefix;
}

ObjectRecord ObjectRecord::remove_prefix(std::size_t size) const {
  ObjectRecord suffix = *this;
  suffix.offset += size;
  suffix.body = body.subspan(size);
  if (has_checksum()) suffix.prefix_checksum = extend_checksum(prefix_checksum, body.first(size));
  return suffix;
}

std::uint32_t extend_checksum(std::uint32_t checksum, ByteView bytes) {
  boost::crc_optimal<32, 0x04c11db7> crc{checksum};
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

ObjectId derive_object_id(std::string_view name) {
  return read_big_endian<ObjectId>(compute_sha256(to_byte_view(name)).data());
}

void append_varint(Bytes& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<std::uint8_t>(value | 0x80));
  output.push_back(static_cast<std::uint8_t>(value));
}

void append_object_record(Bytes& output, const ObjectRecord& record) {
  output.push_back(static_cast<std::uint8_t>(record.kind) | (record.is_last ? last_flag : 0) |
                   (record.is_shared ? shared_flag : 0));
  append_integer<ObjectId>(output, record.object_id);
  append_varint(output, record.offset);
  append_varint(output, record.body.size());
  if (record.has_checksum()) append_integer<std::uint32_t>(output, record.prefix_checksum);
  append_bytes(output, record.body);
}

Bytes encode_copy_source(const CopySource& source) {
  Bytes body;
  for (const std::uint64_t value : {source.object_id, source.offset, source.size}) {
    append_varint(body, value);
  }
  return body;
}

std::optional<std::uint64_t> read_varint(ByteView& input) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const std::uint8_t byte = input.front();
    input = input.subspan(1);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

std::optional<ObjectRecord> read_object_record(ByteView& input) {
  if (input.size() < 1 + sizeof(ObjectId)) return std::nullopt;
  ObjectRecord record{.kind = static_cast<RecordKind>(input[0] & kind_mask),
                      .object_id = read_big_endian<ObjectId>(&input[1]),
                      .is_last = (input[0] & last_flag) != 0,
                      .is_shared = (input[0] & shared_flag) != 0};
  ByteView remainder = input.subspan(1 + sizeof(ObjectId));
  const std::optional<std::uint64_t> offset = read_varint(remainder);
  const std::optional<std::uint64_t> size = read_varint(remainder);
  if (record.has_checksum()) {
    if (remainder.size() < sizeof(std::uint32_t)) return std::nullopt;
    record.prefix_checksum = read_big_endian<std::uint32_t>(remainder.data());
    remainder = remainder.subspan(sizeof(std::uint32_t));
  }
  if (record.kind > RecordKind::padding || !offset || *offset > max_object_size || !size ||
      *size > std::min(remainder.size(), max_record_body_size)) {
    return std::nullopt;
  }
  record.offset = *offset;
  record.body = remainder.first(static_cast<std::size_t>(*size));
  if (!record.is_divisible() && record.body.size() > max_object_name_size) return std::nullopt;
  input = remainder.subspan(record.body.size());
  return record;
}

std::optional<CopySource> parse_copy_source(ByteView body) {
  const std::optional<std::uint64_t> object_id = read_varint(body);
  const std::optional<std::uint64_t> offset = read_varint(body);
  const std::optional<std::uint64_t> size = read_varint(body);
  if (!object_id || !offset || !size || std::max(*offset, *size) > max_object_size) {
    return std::nullopt;
  }
  return CopySource{*object_id, *offset, *size};
}

}  // namespace fogrelay::inline wire
