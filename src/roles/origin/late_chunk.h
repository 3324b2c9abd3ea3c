// Input that was too late to send is stored in the chunks of a separate track, so the published
// track has no sequence numbers for it. Origins replicate that track, and no edge follows it.
//
// The preamble of a late chunk is its anchor: the sequence number of the published chunk that it
// follows in the input (8 bytes, big-endian).
#pragma once

#include "wire/coding/chunk.h"

namespace fogrelay::origin {

inline constexpr std::uint16_t late_track_flag = 0x8000;  // No configured track has it.

[[nodiscard]] constexpr bool is_late_track(TrackId id) { return (id.value & late_track_flag) != 0; }
[[nodiscard]] constexpr TrackId get_late_track_id(TrackId id) {
  return {static_cast<std::uint16_t>(id.value | late_track_flag)};
}
[[nodiscard]] constexpr TrackId get_published_track_id(TrackId id) {
  return {static_cast<std::uint16_t>(id.value & ~late_track_flag)};
}

struct LateContent {
  SequenceNumber anchor;
  ByteView payload;
};

// Like open_chunk. The payload references `buffer`.
[[nodiscard]] inline std::optional<LateContent> open_late_chunk(ByteView sealed_chunk,
                                                                const ContentKey& content_key,
                                                                Bytes& buffer) {
  const std::optional<ChunkContent> content = open_chunk(sealed_chunk, content_key, buffer);
  if (!content || content->preamble.size() != sizeof(SequenceNumber)) return std::nullopt;
  return LateContent{{read_big_endian<std::uint64_t>(content->preamble.data())}, content->payload};
}

}  // namespace fogrelay::origin
