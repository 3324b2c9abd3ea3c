#include "roles/origin/log_format.h"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <stdexcept>

#include "base/byte_writer.h"

namespace fogrelay::origin {
namespace {

constexpr std::string_view magic_prefix = "FR";
constexpr std::string_view chunk_magic = "FRL";
constexpr std::string_view publication_magic = "FRP";
constexpr std::string_view index_magic = "FRI";
constexpr std::uint8_t record_version = 1;
constexpr std::size_t version_offset = 3;
constexpr std::size_t size_offset = 4;
constexpr std::size_t wall_time_offset = 8;
constexpr std::size_t chunk_offset = 16;
constexpr std::size_t checksum_size = 4;
constexpr std::size_t publication_header_size = 22;
constexpr std::size_t epoch_start_size = 12;
constexpr std::size_t max_sealed_size = 1 << 17;
constexpr std::int64_t max_time_count = std::int64_t{1} << 58;

std::uint32_t compute_checksum(ByteView bytes) {
  // ISA-L does not write to the buffer; its prototype only lacks the const.
  return ~crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
}

bool is_plausible_time(Duration time) { return time >= 0us && time.count() < max_time_count; }

// Returns the body of the intact record at the start of `bytes`.
std::optional<ByteView> parse_frame(ByteView bytes) {
  if (bytes.size() < log_record_overhead) return std::nullopt;
  const std::size_t sealed_size = read_big_endian<std::uint32_t>(&bytes[size_offset]);
  if (sealed_size > std::min(max_sealed_size, bytes.size() - log_record_overhead)) {
    return std::nullopt;
  }
  const ByteView checked_bytes = bytes.first(chunk_offset + sealed_size);
  if (compute_checksum(checked_bytes) !=
      read_big_endian<std::uint32_t>(&bytes[checked_bytes.size()])) {
    return std::nullopt;
  }
  if (bytes[version_offset] != record_version) {
    throw std::runtime_error{
        fmt::format("the origin's log has a record of version {}, and this build reads version {}",
                    bytes[version_offset], record_version)};
  }
  return checked_bytes.subspan(chunk_offset);
}

bool add_chunk_record(ByteView record, ByteView sealed_chunk, ParsedSegment& result) {
  const auto header = parse_chunk_header(sealed_chunk);
  const Duration wall_time{read_big_endian<std::int64_t>(&record[wall_time_offset])};
  if (!header || !is_plausible_time(wall_time) || !is_plausible_time(header->origin_time)) {
    return false;
  }
  result.records.push_back({*header, wall_time, sealed_chunk});
  return true;
}

bool add_publication_record(ByteView body, ParsedSegment& result) {
  if (body.size() < publication_header_size) return false;
  PublicationRecord record{{read_big_endian<std::uint16_t>(body.data())},
                           {read_big_endian<std::uint64_t>(&body[2])},
                           {read_big_endian<std::uint64_t>(&body[10])},
                           read_big_endian<std::uint32_t>(&body[18])};
  for (body = body.subspan(publication_header_size); body.size() >= epoch_start_size;
       body = body.subspan(epoch_start_size)) {
    record.epoch_starts.push_back(
        {read_big_endian<std::uint32_t>(body.data()), {read_big_endian<std::uint64_t>(&body[4])}});
  }
  result.publications.push_back(std::move(record));
  return true;
}

bool add_index_record(ByteView body, ParsedSegment& result) {
  if (body.empty() || RecordState{body[0]} > RecordState::committed) return false;
  std::optional<SignedRecord> record = parse_record(body.subspan(1));
  if (record) result.index_records.push_back({std::move(*record), RecordState{body[0]}});
  return record.has_value();
}

// Adds the record at the start of `bytes` to `result`. Returns its size, or 0 if there is none.
std::size_t add_record(ByteView bytes, ParsedSegment& result) {
  const std::string_view magic = to_string_view(bytes).substr(0, version_offset);
  if (magic != chunk_magic && magic != publication_magic && magic != index_magic) return 0;
  const std::optional<ByteView> body = parse_frame(bytes);
  if (!body) return 0;
  const bool is_valid = magic == chunk_magic   ? add_chunk_record(bytes, *body, result)
                        : magic == index_magic ? add_index_record(*body, result)
                                               : add_publication_record(*body, result);
  return is_valid ? log_record_overhead + body->size() : 0;
}

void append_frame(Bytes& segment, std::string_view magic, Duration wall_time, ByteView body) {
  const std::size_t record_offset = segment.size();
  segment.resize(record_offset + log_record_overhead + body.size());
  const MutableByteView record = MutableByteView{segment}.subspan(record_offset);
  std::ranges::copy(magic, record.begin());
  record[version_offset] = record_version;
  write_big_endian(&record[size_offset], static_cast<std::uint32_t>(body.size()));
  write_big_endian(&record[wall_time_offset], std::max(wall_time, 0us).count());
  copy_bytes(body, &record[chunk_offset]);
  write_big_endian(record.last(checksum_size).data(),
                   compute_checksum(record.first(record.size() - checksum_size)));
}

}  // namespace

void append_log_record(Bytes& segment, Duration wall_time, ByteView sealed_chunk) {
  append_frame(segment, chunk_magic, wall_time, sealed_chunk);
}

void append_publication_record(Bytes& segment, const PublicationRecord& record) {
  Bytes body(publication_header_size + epoch_start_size * record.epoch_starts.size());
  write_big_endian(body.data(), record.track_id.value);
  write_big_endian(&body[2], record.published_sequence.value);
  write_big_endian(&body[10], record.retained_sequence.value);
  write_big_endian(&body[18], record.ended_epoch);
  std::size_t offset = publication_header_size;
  for (const EpochStart& start : record.epoch_starts) {
    write_big_endian(&body[offset], start.epoch);
    write_big_endian(&body[offset + 4], start.predecessor.value);
    offset += epoch_start_size;
  }
  append_frame(segment, publication_magic, 0us, body);
}

void append_index_record(Bytes& segment, const LoggedRecord& logged) {
  Bytes body{static_cast<std::uint8_t>(logged.state)};
  append_bytes(body, logged.record.signed_bytes);
  append_frame(segment, index_magic, 0us, body);
}

ParsedSegment parse_segment(ByteView segment) {
  ParsedSegment result{.damaged_size = segment.size()};
  const std::string_view text = to_string_view(segment);
  for (std::size_t offset = text.find(magic_prefix); offset != std::string_view::npos;
       offset = text.find(magic_prefix, offset)) {
    const std::size_t record_size = add_record(segment.subspan(offset), result);
    result.damaged_size -= record_size;
    offset += std::max<std::size_t>(record_size, 1);
  }
  return result;
}

}  // namespace fogrelay::origin
