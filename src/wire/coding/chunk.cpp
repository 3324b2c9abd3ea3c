#include "wire/coding/chunk.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <stdexcept>
#include <utility>

#include "base/stripes.h"
#include "wire/coding/chunk_cipher.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::uint8_t format_version = 2;
constexpr std::uint8_t zstd_format_version = 1;  // Differs only in the meaning of packed_flag.
constexpr std::uint8_t cmaf_format_version = 3;  // Differs only in the meaning of the payload.
constexpr std::uint8_t media_time_flag = 0x80;   // In the version.
constexpr std::uint32_t switch_point_flag = 0x8000'0000;
constexpr std::uint8_t random_access_flag = 1;
constexpr std::uint8_t discontinuity_flag = 2;
constexpr std::uint8_t packed_flag = 4;
constexpr int flag_bit_count = 3;
constexpr Duration age_unit = 8ms;
constexpr std::int64_t max_age_unit_count = 0xff >> flag_bit_count;
constexpr std::size_t max_body_size = 0xffff;

namespace offsets {
constexpr std::size_t flags = 1, sequence = 2, predecessor = 10, origin_time = 18, key_id = 26,
                      mean_rate = 30, planning_rate = 34, track_id = 38, body_size = 40,
                      random_access = 42, preamble_size = 46;
constexpr std::array media_time_bytes{origin_time, origin_time + 1, mean_rate, planning_rate};
}  // namespace offsets

using HeaderBytes = std::array<std::uint8_t, chunk_header_size>;

// Omits `time` if a field needs its high bytes, as origin_time does after 8 years.
void insert_media_time(MediaTime time, Bytes& chunk) {
  if (std::ranges::any_of(offsets::media_time_bytes,
                          [&](std::size_t offset) { return chunk[offset] != 0; })) {
    return;
  }
  chunk[0] |= media_time_flag;
  for (const std::size_t offset : offsets::media_time_bytes) {
    chunk[offset] = static_cast<std::uint8_t>(time.tick_count >> 24);
    time.tick_count <<= 8;
  }
}

// The inverse of insert_media_time.
std::optional<MediaTime> extract_media_time(HeaderBytes& bytes) {
  if ((bytes[0] & media_time_flag) == 0) return std::nullopt;
  bytes[0] ^= media_time_flag;
  MediaTime time;
  for (const std::size_t offset : offsets::media_time_bytes) {
    time.tick_count = time.tick_count << 8 | std::exchange(bytes[offset], 0);
  }
  return time;
}

bool is_key_of_chunk(const ContentKey& key, const ChunkHeader& header) {
  return key.track_id == header.track_id && key.id == header.key_id;
}

// Encrypts or decrypts. The sequence number is the nonce: the key's track never reuses it.
void apply_keystream(const ContentKey& content_key, SequenceNumber sequence, ByteView input,
                     std::uint8_t* output) {
  Key128 counter{};
  write_big_endian(counter.data(), sequence.value);
  apply_aes_256_ctr(content_key.key, counter, input, output);
}

std::uint16_t read_16(ByteView bytes, std::size_t offset) {
  return read_big_endian<std::uint16_t>(&bytes[offset]);
}

std::uint32_t to_kbps(Bitrate rate) {
  return static_cast<std::uint32_t>((rate.bits_per_second + 999) / 1000);
}

Packing read_packing(ByteView sealed_chunk) {
  if ((sealed_chunk[offsets::flags] & packed_flag) == 0) return Packing::none;
  return sealed_chunk[0] == zstd_format_version ? Packing::zstd : Packing::transport_stream;
}

std::uint64_t read_frame_end_mask(ByteView sealed_chunk, std::size_t body_size) {
  const std::size_t size =
      std::min(sizeof(std::uint64_t), sealed_chunk.size() - chunk_overhead - body_size);
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < size; ++index) {
    mask |= std::uint64_t{sealed_chunk[chunk_header_size + body_size + index]} << (8 * index);
  }
  return mask;
}

ChunkContent split_body(ByteView body, std::size_t preamble_size) {
  return {.preamble = body.first(preamble_size), .payload = body.subspan(preamble_size)};
}

std::optional<ChunkContent> unpack_content(const ChunkContent& packed, Bytes& buffer) {
  buffer.clear();
  if (!unpack_packets(packed.preamble, buffer) || buffer.size() > max_preamble_size) {
    return std::nullopt;
  }
  const std::size_t preamble_size = buffer.size();
  if (!unpack_packets(packed.payload, buffer)) return std::nullopt;
  return split_body(buffer, preamble_size);
}

}  // namespace

Bytes seal_chunk(const ChunkHeader& header, ByteView preamble, ByteView payload,
                 const ContentKey& content_key, const SigningKey& signing_key) {
  const std::size_t body_size = preamble.size() + payload.size();
  if (body_size > max_body_size) {
    throw std::invalid_argument{
        fmt::format("a chunk body of {} bytes exceeds the limit of {}", body_size, max_body_size)};
  }
  if (!is_key_of_chunk(content_key, header)) {
    throw std::invalid_argument{"content_key does not match header.track_id and header.key_id"};
  }
  const std::size_t mask_size = (std::bit_width(header.frame_end_mask) + 7) / 8;
  const std::size_t stripe_size =
      (chunk_overhead + body_size + mask_size + data_stripe_count - 1) / data_stripe_count;
  Bytes chunk(stripe_size * data_stripe_count);
  chunk[0] = header.packing == Packing::zstd ? zstd_format_version : format_version;
  if (header.format == TrackFormat::cmaf) chunk[0] = cmaf_format_version;
  const auto age_unit_count = static_cast<std::uint8_t>(
      std::clamp<std::int64_t>(header.predecessor_age / age_unit, 0, max_age_unit_count));
  chunk[offsets::flags] = (age_unit_count << flag_bit_count) |
                          (header.random_access_offset ? random_access_flag : 0) |
                          (header.is_discontinuity ? discontinuity_flag : 0) |
                          (header.packing != Packing::none ? packed_flag : 0);
  write_big_endian(&chunk[offsets::sequence], header.sequence.value);
  write_big_endian(&chunk[offsets::predecessor], header.predecessor.value);
  write_big_endian(&chunk[offsets::origin_time], header.origin_time.count());
  write_big_endian(&chunk[offsets::key_id], header.key_id);
  write_big_endian(&chunk[offsets::mean_rate], to_kbps(header.declared_mean_rate));
  write_big_endian(&chunk[offsets::planning_rate], to_kbps(header.planning_rate));
  write_big_endian(&chunk[offsets::track_id], header.track_id.value);
  write_big_endian(&chunk[offsets::body_size], static_cast<std::uint16_t>(body_size));
  write_big_endian(&chunk[offsets::random_access], header.switch_point
                                                       ? switch_point_flag | *header.switch_point
                                                       : header.random_access_offset.value_or(0));
  write_big_endian(&chunk[offsets::preamble_size], static_cast<std::uint16_t>(preamble.size()));
  if (header.media_time) insert_media_time(*header.media_time, chunk);

  std::uint8_t* body = &chunk[chunk_header_size];
  copy_bytes(payload, copy_bytes(preamble, body));
  apply_keystream(content_key, header.sequence, {body, body_size}, body);
  for (std::size_t index = 0; index < mask_size; ++index) {
    body[body_size + index] = static_cast<std::uint8_t>(header.frame_end_mask >> (8 * index));
  }

  const std::size_t signed_size = chunk.size() - chunk_signature_size;
  const Key256 digest = compute_sha256({chunk.data(), signed_size});
  copy_bytes(sign_message(digest, signing_key), &chunk[signed_size]);
  return chunk;
}

std::optional<ChunkHeader> parse_chunk_header(ByteView sealed_chunk) {
  if (sealed_chunk.size() < chunk_overhead || sealed_chunk.size() % data_stripe_count != 0) {
    return std::nullopt;
  }
  HeaderBytes bytes{};
  copy_bytes(sealed_chunk.first(chunk_header_size), bytes.data());
  const std::optional<MediaTime> media_time = extract_media_time(bytes);
  if (bytes[0] < zstd_format_version || bytes[0] > cmaf_format_version) return std::nullopt;
  const auto read_32 = [&](std::size_t offset) {
    return read_big_endian<std::uint32_t>(&bytes[offset]);
  };
  const auto read_64 = [&](std::size_t offset) {
    return read_big_endian<std::uint64_t>(&bytes[offset]);
  };
  const std::size_t body_size = read_16(bytes, offsets::body_size);
  if (body_size > sealed_chunk.size() - chunk_overhead ||
      read_16(bytes, offsets::preamble_size) > body_size) {
    return std::nullopt;
  }
  const std::uint8_t flags = bytes[offsets::flags];
  ChunkHeader header{
      .sequence = {read_64(offsets::sequence)},
      .predecessor = {read_64(offsets::predecessor)},
      .origin_time = Duration{static_cast<std::int64_t>(read_64(offsets::origin_time))},
      .predecessor_age = (flags >> flag_bit_count) * age_unit,
      .key_id = read_32(offsets::key_id),
      .declared_mean_rate = {std::uint64_t{read_32(offsets::mean_rate)} * 1000},
      .planning_rate = {std::uint64_t{read_32(offsets::planning_rate)} * 1000},
      .random_access_offset = (flags & random_access_flag) != 0
                                  ? std::optional{read_32(offsets::random_access)}
                                  : std::nullopt,
      .is_discontinuity = (flags & discontinuity_flag) != 0,
      .packing = read_packing(bytes),
      .track_id = {read_16(bytes, offsets::track_id)},
      .media_time = media_time,
      .frame_end_mask = read_frame_end_mask(sealed_chunk, body_size)};
  if (header.random_access_offset >= switch_point_flag) {
    header.switch_point = *header.random_access_offset - switch_point_flag;
    header.random_access_offset = 0;
  }
  if (bytes[0] == cmaf_format_version) header.format = TrackFormat::cmaf;
  return header;
}

bool verify_chunk(ByteView sealed_chunk, const Key256& origin_public_key) {
  if (!parse_chunk_header(sealed_chunk)) return false;
  const std::size_t signed_size = sealed_chunk.size() - chunk_signature_size;
  const Key256 digest = compute_sha256(sealed_chunk.first(signed_size));
  return verify_signature(sealed_chunk.subspan(signed_size), digest, origin_public_key);
}

std::optional<ChunkContent> decrypt_chunk(ByteView sealed_chunk, const ContentKey& content_key,
                                          Bytes& buffer) {
  const std::optional<ChunkHeader> header = parse_chunk_header(sealed_chunk);
  if (!header || !is_key_of_chunk(content_key, *header)) return std::nullopt;
  const std::size_t preamble_size = read_16(sealed_chunk, offsets::preamble_size);
  buffer.resize(read_16(sealed_chunk, offsets::body_size));
  apply_keystream(content_key, header->sequence,
                  sealed_chunk.subspan(chunk_header_size, buffer.size()), buffer.data());
  return split_body(buffer, preamble_size);
}

std::optional<ChunkContent> open_chunk(ByteView sealed_chunk, const ContentKey& content_key,
                                       Bytes& buffer) {
  const std::optional<ChunkHeader> header = parse_chunk_header(sealed_chunk);
  if (!header || header->packing == Packing::zstd) return std::nullopt;
  const bool is_packed = header->packing == Packing::transport_stream;
  thread_local Bytes packed_body;
  auto content = decrypt_chunk(sealed_chunk, content_key, is_packed ? packed_body : buffer);
  if (content && is_packed) content = unpack_content(*content, buffer);
  if (!content || header->random_access_offset.value_or(0) > content->payload.size()) {
    return std::nullopt;
  }
  return content;
}

std::uint64_t hash_stripe(ByteView stripe) {
  return read_big_endian<std::uint64_t>(compute_sha256(stripe).data());
}

}  // namespace fogrelay::inline wire
