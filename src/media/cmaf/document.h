// Manifests and initialization segments. A viewer needs them whenever it joins, so a track repeats
// them, and otherwise carries a new version as its difference from the previous one.
//
// Layout, in varints: name size, name, the four members of DocumentVersion, the hash of the base,
// the hash of the content, and operations. An operation is a literal size, the literal, a copy size
// and the copy's offset in the base followed by the content so far.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace fogrelay::cmaf {

inline constexpr std::size_t max_document_size = std::size_t{4} << 20;

struct DocumentVersion {
  // Of a media playlist, the media sequence number after its last complete segment. Of an MPD, its
  // publishTime in milliseconds.
  std::uint64_t sequence = 0;
  std::uint64_t part_count = 0;           // Of the incomplete segment.
  std::uint64_t previous_part_count = 0;  // Of the last complete segment.
  bool is_final = false;                  // The stream has ended.

  auto operator<=>(const DocumentVersion&) const = default;
  // True if a playlist of this version answers a request with _HLS_msn and _HLS_part.
  [[nodiscard]] bool contains_part(std::uint64_t media_sequence,
                                   std::optional<std::uint64_t> part_index) const;
};

struct Document {
  std::string name;
  std::string content;
  DocumentVersion version;
};

// The views reference the parser's input.
struct EncodedDocument {
  std::string_view name;
  DocumentVersion version;
  std::uint64_t base_hash = 0;
  std::uint64_t content_hash = 0;
  ByteView operations;
};

// The name of an initialization segment that is the range `first`-`last` of an object.
[[nodiscard]] std::string format_range_name(std::string_view name, std::uint64_t first,
                                            std::uint64_t last);

// With an empty `base`, the result can be decoded by itself.
[[nodiscard]] Bytes encode_document(const Document& document, std::string_view base);
// The same without a base, and far smaller for a long playlist: the operations give the text of
// subtract_numbers. Release 0.4.0 cannot decode it, so its record has another object id.
[[nodiscard]] Bytes encode_compact_document(const Document& document);
[[nodiscard]] std::optional<EncodedDocument> parse_document(ByteView bytes);
// Returns nullopt if `encoded` is malformed, or needs another base than `previous_content`.
[[nodiscard]] std::optional<std::string> decode_content(const EncodedDocument& encoded,
                                                        std::string_view previous_content);

}  // namespace fogrelay::cmaf
