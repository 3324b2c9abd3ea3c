// The payload of a CMAF track: records that each hold a byte range of one HTTP object. No record
// spans two chunks, so a skipped chunk loses only its own ranges. See journal/cmaf-track-format.md.
//
// Layout: kind and flags (1), object id (8, big-endian), offset (varint), body size (varint), the
// prefix checksum of a data or copy record (4, big-endian), body.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::inline wire {

using ObjectId = std::uint64_t;

inline constexpr std::size_t max_object_name_size = 2048;
inline constexpr std::size_t max_record_header_size = 23;
inline constexpr std::size_t max_record_body_size = 16384;
inline constexpr std::uint64_t max_object_size = std::uint64_t{1} << 48;
inline constexpr std::uint32_t initial_checksum = UINT32_MAX;  // Of no bytes.
// An ingest releases this much of a track at once, so a part of half a second is not delayed.
inline constexpr Duration record_burst_duration = 600ms;

enum class RecordKind : std::uint8_t {
  data,          // The body is the object's bytes at `offset`.
  document,      // The same for an encoded manifest or initialization segment.
  announcement,  // The track will carry the object. The body is its name.
  copy,          // The bytes at `offset` are those of another object. The body is a CopySource.
  cancellation,  // The track will not carry the rest of the object, or update the document.
  reset,         // The source has restarted, and may reuse names for other bytes.
  // Keeps chunks flowing between two segments of a source without parts. A body of 8 bytes is the
  // id of a further name of the object, which release 0.4.0 ignores.
  padding,
};

struct ObjectRecord {
  RecordKind kind = RecordKind::data;
  ObjectId object_id = 0;
  std::uint64_t offset = 0;
  ByteView body;
  bool is_last = false;    // The object ends with this record.
  bool is_shared = false;  // Every rendition's track carries the object.
  // Of the segment's bytes before `offset`. It identifies the version that the record continues,
  // because a restarted packager can serve other bytes under the same name.
  std::uint32_t prefix_checksum = initial_checksum;

  [[nodiscard]] bool has_checksum() const {
    return kind == RecordKind::data || kind == RecordKind::copy;
  }
  // True if `body` is a byte range, which can be divided among several records.
  [[nodiscard]] bool is_divisible() const { return kind <= RecordKind::document; }
  // These two require is_divisible(), and a `size` of at most body.size().
  [[nodiscard]] ObjectRecord get_prefix(std::size_t size) const;
  [[nodiscard]] ObjectRecord remove_prefix(std::size_t size) const;
};

struct CopySource {
  ObjectId object_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// `name` is the path and the query of the object's URL. All origins derive the same id.
[[nodiscard]] ObjectId derive_object_id(std::string_view name);
// The CRC-32 of the bytes that `checksum` covers, followed by `bytes`.
[[nodiscard]] std::uint32_t extend_checksum(std::uint32_t checksum, ByteView bytes);

void append_varint(Bytes& output, std::uint64_t value);
void append_object_record(Bytes& output, const ObjectRecord& record);
[[nodiscard]] Bytes encode_copy_source(const CopySource& source);

// The parsers return nullopt for malformed input. The first two remove what they have read from
// `input`, and the record's body references it.
[[nodiscard]] std::optional<std::uint64_t> read_varint(ByteView& input);
[[nodiscard]] std::optional<ObjectRecord> read_object_record(ByteView& input);
[[nodiscard]] std::optional<CopySource> parse_copy_source(ByteView body);

}  // namespace fogrelay::inline wire
