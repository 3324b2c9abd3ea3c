// What the connections of a server share, in both HTTP versions: limits, routes and headers.
#pragma once

#include "drivers/http/http_server.h"

namespace fogrelay::http {

// An empty field takes 20 times its wire size in memory.
inline constexpr std::size_t max_field_count = 100;

struct Route {
  std::string method;
  std::string path;
  HttpServer::AsyncHandler handler;
};

struct ServerContext {
  // Sets the path and the query of `request` from `target`, and calls the route's handler.
  void dispatch_request(HttpRequest request, std::string_view target,
                        std::shared_ptr<HttpResponder> responder) const;
  [[nodiscard]] HttpResponse get_header_limit_response() const;
  [[nodiscard]] HttpResponse get_body_limit_response() const;

  HttpServerConfig config;
  std::vector<Route> routes;
  std::size_t reserved_body_size = 0;
  HttpServer::Interceptor interceptor;
  HttpServer::UploadHandler upload_handler;
};

}  // namespace fogrelay::http
