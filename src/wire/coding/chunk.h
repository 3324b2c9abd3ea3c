// The sealed chunk: the signed, encrypted unit that the origin stores and stripes carry.
//
// Layout, big-endian:
//   version (1), predecessor_age and flags (5 + 3 bits), sequence (8), predecessor (8),
//   origin_time (8), key_id (4), declared mean and planning rate in kbit/s (4 + 4), track (2),
//   body size (2), random access offset (4), preamble size (2), body, frame_end_mask (0 to 8,
//   little-endian), zero padding, Ed25519 signature (64).
// If the high bit of the random access offset is set, the offset is 0 and the rest is switch_point.
// If the high bit of the version is set, the two high bytes of origin_time and the high byte of
// each rate hold media_time instead. The body is the preamble followed by the payload, encrypted
// with AES-256-CTR. The padding makes the total a multiple of data_stripe_count. The signature
// covers the SHA-256 of all bytes before it. Release 0.1.0 had a body size of 4 bytes, so its
// chunks read as track 0.
#pragma once

#include <optional>

#include "base/stream/media_time.h"
#include "base/stream/track_format.h"
#include "wire/coding/ts_packing.h"
#include "wire/credentials.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t chunk_header_size = 48;
inline constexpr std::size_t chunk_signature_size = 64;
inline constexpr std::size_t chunk_overhead = chunk_header_size + chunk_signature_size;
inline constexpr std::size_t max_preamble_size = 8192;  // In a packed chunk, after unpacking.

enum class Packing : std::uint8_t {
  none,
  transport_stream,  // The preamble and the payload are each the output of a TsPacker.
  zstd,              // The payload is one zstd frame. Only logs of release 0.1.0 have such chunks.
};

struct ChunkHeader {
  SequenceNumber sequence;
  SequenceNumber predecessor;  // Not set if the origin does not know it.
  // When the first payload byte reached the origin, on the stream clock of this epoch.
  Duration origin_time{};
  // At most origin_time minus the predecessor's. Stored in units of 8 ms, up to 248 ms.
  Duration predecessor_age{};
  std::uint32_t key_id = 0;
  Bitrate declared_mean_rate;
  Bitrate planning_rate;  // Capacity is sized for it. Release 0.1.0 stored the peak rate here.
  std::optional<std::uint32_t> random_access_offset;  // In the unpacked payload.
  bool is_discontinuity = false;
  Packing packing = Packing::none;
  TrackId track_id;
  // 31 bits. Set if the chunk starts with a keyframe of a stream with several renditions. Chunks
  // with equal values in two renditions start at the same moment.
  std::optional<std::uint32_t> switch_point;
  TrackFormat format = TrackFormat::transport_stream;  // A CMAF chunk has the version 3.
  std::optional<MediaTime>
      media_time;  // Of the newest frame that starts in the chunk or before it.
  // See PlayedChunk. It is stored without its high zero bytes, where older nodes expect padding.
  std::uint64_t frame_end_mask = 0;
};

struct ChunkContent {
  ByteView preamble;
  ByteView payload;
};

// The caller has already applied header.packing. Throws std::invalid_argument if the body exceeds
// 65,535 bytes, or if `header` does not name `content_key`.
[[nodiscard]] Bytes seal_chunk(const ChunkHeader& header, ByteView preamble, ByteView payload,
                               const ContentKey& content_key, const SigningKey& signing_key);
// Checks the layout, but not the signature.
[[nodiscard]] std::optional<ChunkHeader> parse_chunk_header(ByteView sealed_chunk);
// Checks the layout and the signature.
[[nodiscard]] bool verify_chunk(ByteView sealed_chunk, const Key256& origin_public_key);
// Decrypts a verified chunk, and leaves it packed. The result references `buffer`. Returns nullopt
// if the header does not name `content_key`.
[[nodiscard]] std::optional<ChunkContent> decrypt_chunk(ByteView sealed_chunk,
                                                        const ContentKey& content_key,
                                                        Bytes& buffer);
// Like decrypt_chunk, but unpacks the content. Also returns nullopt if that is malformed, or if it
// has Packing::zstd.
[[nodiscard]] std::optional<ChunkContent> open_chunk(ByteView sealed_chunk,
                                                     const ContentKey& content_key, Bytes& buffer);
// The first 8 bytes of the stripe's SHA-256, for identifying a corrupt stripe.
[[nodiscard]] std::uint64_t hash_stripe(ByteView stripe);

}  // namespace fogrelay::inline wire
