// Keeps the URLs of an HLS playlist or an MPD on the gateway, and below its secret path.
#pragma once

#include <string>
#include <string_view>

namespace fogrelay::cmaf_gateway {

struct UrlRewrite {
  std::string source_origin;   // "SCHEME://AUTHORITY", or empty. The gateway replaces this host.
  std::string gateway_origin;  // "http://AUTHORITY".
  std::string base_path;       // The secret path, or empty.

  // Changes only the URLs that resolve to one of the two origins. Each result is absolute, so no
  // base URL can direct `base_path` to another host. With `base_path`, it also removes content
  // steering, by which a server replaces the host of any URL.
  [[nodiscard]] std::string rewrite_urls(std::string_view manifest) const;
};

}  // namespace fogrelay::cmaf_gateway
