// The input to which a packager uploads: push://IP:PORT/KEY/PATH.
#pragma once

#include "base/address.h"
#include "drivers/http_client/http_url.h"

namespace fogrelay::cmaf_ingest {

struct PushUrl {
  Address address;
  std::string key;
  http_client::HttpUrl manifest_url;  // Without the key, as viewers and logs name it.
};

[[nodiscard]] inline bool is_push_source(std::string_view source) {
  return source.starts_with("push://");
}
[[nodiscard]] inline bool is_cmaf_source(std::string_view source) {
  return is_push_source(source) || http_client::has_http_scheme(source);
}

// Throws SourceError, whose message omits the key.
[[nodiscard]] PushUrl parse_push_url(std::string_view source);

}  // namespace fogrelay::cmaf_ingest
