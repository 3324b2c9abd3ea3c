// A blocking GET request.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>

#include "base/units.h"

namespace fogrelay::server {

struct HttpStatusError : std::runtime_error {
  HttpStatusError(const std::string& message, Duration retry_after)
      : std::runtime_error(message), retry_after(retry_after) {}

  Duration retry_after;  // From the header Retry-After, at most an hour. Zero without that header.
};

// True for https://, and for http:// on loopback.
[[nodiscard]] bool is_trustworthy_url(const std::string& url);
// `ca_path` replaces the system's authorities. Throws HttpStatusError for a status other than 200,
// and std::runtime_error for a body above `max_size` bytes, and after 3 s.
[[nodiscard]] std::string read_url(const std::string& url,
                                   const std::optional<std::filesystem::path>& ca_path,
                                   std::size_t max_size);

}  // namespace fogrelay::server
