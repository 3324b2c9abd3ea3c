// Reads the renditions of a source, so that `fogrelay up` can configure a track for each.
#pragma once

#include "media/cmaf_ingest/source_context.h"

namespace fogrelay::cmaf_ingest {

// The rate of each video's track, with all audio and the records, highest first. It is empty if the
// manifest states no rates. Throws SourceError.
[[nodiscard]] std::vector<Bitrate> estimate_track_rates(std::string_view manifest, bool is_dash);

// Requests the manifest until it is valid. Throws SourceError with the last error after `timeout`.
[[nodiscard]] std::vector<Bitrate> probe_track_rates(
    const HttpUrl& url, const std::optional<std::filesystem::path>& ca_path, Duration timeout);

}  // namespace fogrelay::cmaf_ingest
