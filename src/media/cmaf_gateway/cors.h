// Lets a player on another web origin use the gateway. The server decides which requests reach it:
// by a secret path, or by playback/page_access.h.
#pragma once

#include "drivers/http/http_server.h"

namespace fogrelay::cmaf_gateway {

[[nodiscard]] inline http::HttpResponse add_cors_headers(http::HttpResponse response) {
  for (const char* name :
       {"Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Timing-Allow-Origin"}) {
    response.headers.emplace_back(name, "*");
  }
  // A browser must not reuse the response for a page that the server would refuse.
  response.headers.emplace_back("Vary", "Origin");
  return response;
}

[[nodiscard]] inline http::HttpResponse create_preflight_response(
    const http::HttpRequest& request) {
  return add_cors_headers(
      {.headers = {{"Access-Control-Allow-Methods", "GET, HEAD, POST"},
                   {"Access-Control-Allow-Headers",
                    request.get_header("access-control-request-headers").value_or("*")},
                   {"Access-Control-Allow-Private-Network", "true"},
                   {"Access-Control-Max-Age", "7200"}}});
}

}  // namespace fogrelay::cmaf_gateway
