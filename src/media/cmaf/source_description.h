// What a viewer needs to know of a track's source, without parsing its manifests.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace fogrelay::cmaf {

// The name of the document. No URL has it.
inline constexpr std::string_view source_description_name = "#source";

struct RenditionPattern {
  TrackId track_id;
  // The name of the video's media playlist, or that of its segments with '*' for each number.
  std::string pattern;
  std::string representation_id;  // Of an MPD. Empty for HLS.
};

struct SourceDescription {
  std::string manifest_path;
  // "SCHEME://AUTHORITY" of the source, if its manifests name media by absolute URLs.
  std::string absolute_url_prefix;
  std::vector<RenditionPattern> renditions;
  // An MPD's availabilityStartTime in milliseconds, which a packager's restart changes. 0 for HLS.
  std::uint64_t run_id = 0;

  // The track whose video the object is.
  [[nodiscard]] std::optional<TrackId> find_track(std::string_view object_name) const;
};

[[nodiscard]] std::string encode_source_description(const SourceDescription& description);
[[nodiscard]] std::optional<SourceDescription> parse_source_description(std::string_view content);

}  // namespace fogrelay::cmaf
