// What an HTTP request asks of the object store.
#pragma once

#include "drivers/http/http_server.h"

namespace fogrelay::cmaf_gateway {

struct RequestedRange {
  std::optional<std::uint64_t> first;  // nullopt: `last` is the size of a suffix.
  std::optional<std::uint64_t> last;
};

struct ObjectRequest {
  std::string path;  // As the player has encoded it.
  std::string name;  // With the query, but without HLS delivery directives and CMCD.
  std::optional<RequestedRange> range;  // nullopt also for an invalid range, and for several.
  std::optional<std::uint64_t> media_sequence;  // These two are of a blocking playlist reload.
  std::optional<std::uint64_t> part_index;

  [[nodiscard]] bool is_manifest() const {
    return path.ends_with(".m3u8") || path.ends_with(".mpd");
  }
  [[nodiscard]] std::string get_content_type() const;
};

[[nodiscard]] ObjectRequest parse_object_request(const http::HttpRequest& request);
// `target` with only the query parameters for whose name `is_kept` is true.
[[nodiscard]] std::string filter_query(const std::string& target,
                                       const std::function<bool(const std::string& name)>& is_kept);

}  // namespace fogrelay::cmaf_gateway
