// Input that was too late to send is stored in the chunks of a separate track, so the published
// track has no sequence numbers for it. Origins replicate that track, and no edge follows it.
//
// The preamble of a late chunk has two integers of 8 bytes, big-endian: its anchor, which is the
// sequence number of the published chunk that it follows in the input, and the offset of its
// payload in the late input with that anchor. Input from before the track's first chunk has the
// anchor 0.
#pragma once

#include <map>

#include "base/byte_writer.h"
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
  std::uint64_t offset = 0;
  ByteView payload;
};

using LatePreamble = std::array<std::uint8_t, 2 * sizeof(std::uint64_t)>;

[[nodiscard]] inline LatePreamble encode_late_preamble(SequenceNumber anchor,
                                                       std::uint64_t offset) {
  LatePreamble preamble{};
  write_big_endian(preamble.data(), anchor.value);
  write_big_endian(&preamble[sizeof(std::uint64_t)], offset);
  return preamble;
}

// Like open_chunk. The payload references `buffer`.
[[nodiscard]] inline std::optional<LateContent> open_late_chunk(ByteView sealed_chunk,
                                                                const ContentKey& content_key,
                                                                Bytes& buffer) {
  const std::optional<ChunkContent> content = open_chunk(sealed_chunk, content_key, buffer);
  if (!content || content->preamble.size() != sizeof(LatePreamble)) return std::nullopt;
  return LateContent{{read_big_endian<std::uint64_t>(content->preamble.data())},
                     read_big_endian<std::uint64_t>(&content->preamble[sizeof(std::uint64_t)]),
                     content->payload};
}

// Assembles the late input of a track. Late chunks are not committed, so a term may have stored or
// published again what its predecessor had stored as late input.
class LateInput {
 public:
  // Call it in the order of the chunks' sequence numbers.
  void add_chunk(const LateContent& content) {
    std::map<std::uint64_t, Bytes>& parts = parts_[content.anchor];
    parts.erase(parts.lower_bound(content.offset), parts.end());
    parts[content.offset].assign(content.payload.begin(), content.payload.end());
  }

  // The input before `first`, which is the oldest published chunk, if there is one.
  [[nodiscard]] Bytes copy_start(const std::optional<ChunkHeader>& first) const {
    return first && first->predecessor.is_set() ? Bytes{} : copy_gap({}, std::nullopt);
  }
  // The input between the published chunk `anchor` and `successor`, if there is one.
  [[nodiscard]] Bytes copy_gap(SequenceNumber anchor,
                               const std::optional<ChunkHeader>& successor) const {
    Bytes bytes;
    const auto entry = parts_.find(anchor);
    if (entry == parts_.end() || (successor && !successor->is_discontinuity)) return bytes;
    for (const auto& [offset, payload] : entry->second) append_bytes(bytes, payload);
    return bytes;
  }

 private:
  std::map<SequenceNumber, std::map<std::uint64_t, Bytes>> parts_;  // By anchor and offset.
};

}  // namespace fogrelay::origin
