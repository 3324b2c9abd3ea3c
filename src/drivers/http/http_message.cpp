// The parts of http_server.h that need no server, which the C library also compiles.
#include "base/map_lookup.h"
#include "drivers/http/http_server.h"

namespace fogrelay::http {

std::optional<std::string> HttpRequest::get_header(const std::string& lower_case_name) const {
  const std::string* value = find_value(headers, lower_case_name);
  return value == nullptr ? std::nullopt : std::optional(*value);
}

std::optional<std::string> HttpRequest::get_query_parameter(const std::string& name) const {
  const std::string* value = find_value(query, name);
  return value == nullptr ? std::nullopt : std::optional(*value);
}

std::map<std::string, std::string> list_headers(const HttpResponse& response) {
  std::map<std::string, std::string> headers{{"Content-Type", response.content_type},
                                             {"Cache-Control", "no-store"},
                                             {"X-Content-Type-Options", "nosniff"}};
  for (auto [name, value] : response.headers) {
    std::erase_if(value, [](char character) { return character == '\r' || character == '\n'; });
    headers[name] = std::move(value);
  }
  return headers;
}

}  // namespace fogrelay::http
