// An HTTP/1.1 server for one application's media player. It has no TLS and no thread of its own.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <list>

#include "drivers/http/http_server.h"
#include "drivers/portable/endpoint.h"

namespace fogrelay::portable {

// Listens on a free port of 127.0.0.1, which every application on the device can reach. So it
// answers only below a random path of 256 bits.
class LoopbackServer {
 public:
  // `handle_request` gets GET and HEAD requests, with a path and a target that are relative to
  // get_base_url() and not percent-decoded. Responders and streams are not thread-safe. `context`
  // must outlive *this, and must not run afterwards. Throws std::runtime_error.
  LoopbackServer(asio::io_context& context, http::HttpServer::AsyncHandler handle_request);

  [[nodiscard]] std::string get_origin() const;  // "http://127.0.0.1:PORT".
  [[nodiscard]] const std::string& get_base_path() const { return base_path_; }
  [[nodiscard]] std::string get_base_url() const { return get_origin() + base_path_; }
  // Closes idle connections, and replaces a listening socket that has failed, as iOS makes those of
  // a suspended app do. Call it several times a second.
  void handle_timeout(TimePoint now);
  void close_sockets();

 private:
  class Connection;
  class Exchange;
  ErrorCode start_listening();
  void accept_connection();
  [[nodiscard]] bool has_base_path(std::string_view target) const;

  http::HttpServer::AsyncHandler handle_request_;
  std::string base_path_;
  std::uint16_t port_ = 0;
  asio::ip::tcp::acceptor acceptor_;
  std::list<std::shared_ptr<Connection>> connections_;  // Oldest first.
};

}  // namespace fogrelay::portable
