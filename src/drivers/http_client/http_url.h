// HTTP and HTTPS URLs, parsed by the library that also requests them.
#pragma once

#include <optional>
#include <string>

namespace fogrelay::http_client {

struct HttpUrl {
  std::string origin;            // "SCHEME://HOST[:PORT]" in lower case, without a default port.
  std::string target;            // The path and the query, percent-encoded.
  bool has_credentials = false;  // A user name preceded the host. Neither member has it.

  [[nodiscard]] std::string get_text() const { return origin + target; }
  [[nodiscard]] std::string get_path() const { return target.substr(0, target.find('?')); }
};

[[nodiscard]] inline bool has_http_scheme(std::string_view text) {
  return text.starts_with("http://") || text.starts_with("https://");
}

// These return nullopt for an invalid URL, and for any other scheme.
[[nodiscard]] std::optional<HttpUrl> parse_http_url(const std::string& text);
[[nodiscard]] std::optional<HttpUrl> resolve_http_url(const HttpUrl& base,
                                                      const std::string& reference);

}  // namespace fogrelay::http_client
