// Reads the renditions of a source, so that `fogrelay up` can configure a track for each.
#pragma once

#include "media/cmaf_ingest/source_context.h"

namespace fogrelay::cmaf_ingest {

struct ProbedVideo {
  std::size_t listed_index = 0;
  Bitrate track_rate;  // With all audio and the records.
};

struct ProbedLadder {
  std::vector<ProbedVideo> videos;  // Highest first. Empty if the manifest states no rates.
  bool is_corrected = false;        // The segments' sizes contradict the manifest's bandwidths.
};

// Requests the manifest until it is valid, and then one segment of each video. Throws SourceError
// with the last error if the manifest takes longer than `timeout`.
[[nodiscard]] ProbedLadder probe_ladder(const HttpUrl& url,
                                        const std::optional<std::filesystem::path>& ca_path,
                                        Duration timeout);

}  // namespace fogrelay::cmaf_ingest
