#include "drivers/http/server_context.h"

#include <fmt/format.h>

#include <boost/url/parse.hpp>
#include <boost/url/url_view.hpp>

namespace fogrelay::http {
namespace {

bool matches_path(std::string_view pattern, std::string_view path) {
  return pattern.ends_with('*') ? path.starts_with(pattern.substr(0, pattern.size() - 1))
                                : path == pattern;
}

// RFC 3986 forbids these, but browsers and FFmpeg send them as they are.
std::string encode_unescaped_characters(std::string_view target) {
  std::string result;
  for (const char character : target) {
    const bool is_unescaped = std::string_view{"[]^`{|}"}.find(character) != std::string_view::npos;
    result += is_unescaped ? fmt::format("%{:02X}", int{character}) : std::string(1, character);
  }
  return result;
}

HttpResponse create_exception_response(const std::exception& exception) {
  return {.status = 500, .body = fmt::format("{}\n", exception.what())};
}

}  // namespace

void ServerContext::dispatch_request(HttpRequest request, std::string_view target,
                                     std::shared_ptr<HttpResponder> responder) const {
  const std::string encoded_target = encode_unescaped_characters(target);
  const auto url = boost::urls::parse_origin_form(encoded_target);
  if (!url) {
    return responder->send({.status = 400, .body = "invalid request target\n"});
  }
  request.path = url->path();
  for (const auto& parameter : url->params()) {
    request.query.emplace(parameter.key, parameter.value);
  }
  request.target = target;
  const std::shared_ptr<HttpResponder> original_responder = responder;
  try {
    if (interceptor && interceptor(request, responder)) return;
  } catch (const std::exception& exception) {
    return original_responder->send(create_exception_response(exception));
  }
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes) {
    if (!matches_path(route.path, request.path)) {
      continue;
    }
    if (route.method != (request.method == "HEAD" ? "GET" : request.method)) {
      allowed_methods.push_back(route.method);
      continue;
    }
    try {
      route.handler(request, responder);
    } catch (const std::exception& exception) {
      responder->send(create_exception_response(exception));
    }
    return;
  }
  if (allowed_methods.empty()) {
    responder->send({.status = 404, .body = "no such path\n"});
  } else {
    responder->send({.status = 405,
                     .body = "method not allowed\n",
                     .headers = {{"Allow", fmt::format("{}", fmt::join(allowed_methods, ", "))}}});
  }
}

HttpResponse ServerContext::get_header_limit_response() const {
  return {.status = 431,
          .body = fmt::format("request header exceeds {} bytes or {} fields\n",
                              config.max_header_size, max_field_count)};
}

HttpResponse ServerContext::get_body_limit_response() const {
  return {.status = 413,
          .body = fmt::format("request body exceeds {} bytes\n", config.max_body_size)};
}

}  // namespace fogrelay::http
