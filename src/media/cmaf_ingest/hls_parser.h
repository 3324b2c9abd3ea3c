// Reads from HLS playlists which objects a stream has. It ignores all other tags, and so the keys.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "media/cmaf/document.h"

namespace fogrelay::cmaf_ingest {

struct HlsVariant {
  std::string uri;
  Bitrate bandwidth;
  std::size_t listed_index = 0;  // Among the distinct URIs, in the playlist's order.
};

struct MultivariantPlaylist {
  std::vector<HlsVariant> variants;  // Highest bandwidth first, each URI once.
  std::vector<std::string> audio_uris;
  std::vector<std::string> subtitle_uris;
};

struct HlsResource {
  std::string uri;
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> size;  // nullopt: up to the end of the object.
  bool is_gap = false;

  bool operator==(const HlsResource&) const = default;
};

struct HlsSegment {
  std::optional<HlsResource> resource;  // nullopt while the segment is incomplete.
  std::vector<HlsResource> parts;
  std::optional<std::size_t> map_index;
  Duration duration{};
};

struct MediaPlaylist {
  std::uint64_t first_sequence = 0;
  std::vector<HlsSegment> segments;  // The last one is incomplete, and may have no part.
  std::vector<HlsResource> maps;     // The initialization segments.
  std::optional<HlsResource> hinted_part;
  // At the end of the last complete segment, since the Unix epoch, if the playlist has dates.
  std::optional<Duration> end_date;
  Duration target_duration{};
  std::optional<Duration> part_target;
  bool can_block_reload = false;
  bool has_ended = false;
  bool has_splice = false;  // It has or had a discontinuity or a cue, as for an advertisement.

  [[nodiscard]] cmaf::DocumentVersion get_version() const;
};

// These throw SourceError. For the first, a media playlist is one variant with an empty URI.
[[nodiscard]] MultivariantPlaylist parse_multivariant_playlist(std::string_view text);
[[nodiscard]] MediaPlaylist parse_media_playlist(std::string_view text);

}  // namespace fogrelay::cmaf_ingest
