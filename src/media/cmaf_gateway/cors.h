// Lets a player on any web origin use the gateway, which holds no credential of its own.
#pragma once

#include "drivers/http/http_server.h"

namespace fogrelay::cmaf_gateway {

[[nodiscard]] inline http::HttpResponse add_cors_headers(http::HttpResponse response) {
  for (const char* name :
       {"Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Timing-Allow-Origin"}) {
    response.headers.emplace_back(name, "*");
  }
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
