// Decides which web pages may read the HTTP output of a player, which requires no token.
#pragma once

#include <vector>

#include "drivers/http/http_server.h"

namespace fogrelay::playback {

// Accepts "*", and an origin as a browser sends it, such as "https://www.example.com". Returns the
// error, or an empty text.
[[nodiscard]] std::string check_allowed_origin(const std::string& text);

// Returns the refusal of a request from a page that is neither the server's own, nor on loopback,
// nor one of `allowed_origins`.
[[nodiscard]] std::optional<http::HttpResponse> find_page_refusal(
    const http::HttpRequest& request, const std::vector<std::string>& allowed_origins);

}  // namespace fogrelay::playback
