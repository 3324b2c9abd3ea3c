#include "drivers/portable/loopback_server.h"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>

#include "base/key_text.h"
#include "base/random.h"
#include "drivers/portable/clock.h"

namespace fogrelay::portable {
namespace {

namespace beast_http = boost::beast::http;
using asio::ip::tcp;

constexpr std::size_t max_connection_count = 64;
constexpr std::uint32_t max_header_size = 16384;
constexpr Duration idle_timeout = 60s;

http::SharedBytes share_text(std::string_view text) {
  return http::copy_to_shared_bytes(to_byte_view(text));
}

http::HttpRequest convert_request(const beast_http::request<beast_http::empty_body>& message,
                                  std::string_view target) {
  http::HttpRequest request{.method = std::string(message.method_string()),
                            .path = std::string(target.substr(0, target.find('?'))),
                            .target = std::string(target)};
  for (std::string_view query = target.substr(request.path.size()); !query.empty();) {
    const std::string_view parameter = query.substr(0, query.find('&', 1)).substr(1);
    const std::string_view name = parameter.substr(0, parameter.find('='));
    request.query.emplace(name, parameter.substr(std::min(name.size() + 1, parameter.size())));
    query.remove_prefix(parameter.size() + 1);
  }
  for (const auto& field : message) {
    std::string name(field.name_string());
    std::ranges::transform(name, name.begin(),
                           [](unsigned char character) { return std::tolower(character); });
    request.headers.emplace(std::move(name), std::string(field.value()));
  }
  return request;
}

}  // namespace

class LoopbackServer::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(LoopbackServer& server, tcp::socket socket)
      : server_(server), socket_(std::move(socket)) {}

  void read_request() {
    parser_.emplace();
    parser_->header_limit(max_header_size);
    beast_http::async_read_header(
        socket_, input_, *parser_,
        [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
          error ? self->close_socket() : self->dispatch_request();
        });
  }

  void queue_block(http::SharedBytes block) {
    queued_size_ += block->size();
    queue_.push_back(std::move(block));
  }

  // With `ends_response`, the next request is read after the queued blocks.
  void flush_blocks(bool ends_response) {
    ends_response_ = ends_response;
    if (!is_writing_) write_blocks();
  }

  void close_socket() {
    ErrorCode ignored_error;
    socket_.close(ignored_error);
  }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] bool is_authorized() const { return is_authorized_; }
  [[nodiscard]] bool keeps_alive() const { return keeps_alive_; }
  [[nodiscard]] std::size_t get_queued_size() const { return queued_size_; }
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_; }

 private:
  void dispatch_request();

  void write_blocks() {
    activity_time_ = get_monotonic_time();
    is_writing_ = !queue_.empty();
    if (!is_writing_) {
      if (std::exchange(ends_response_, false)) keeps_alive_ ? read_request() : close_socket();
      return;
    }
    std::vector<asio::const_buffer> buffers;
    for (const http::SharedBytes& block : queue_) buffers.push_back(asio::buffer(*block));
    queued_size_ = 0;
    asio::async_write(socket_, buffers,
                      [self = shared_from_this(), blocks = std::exchange(queue_, {})](
                          ErrorCode error, std::size_t /*size*/) {
                        error ? self->close_socket() : self->write_blocks();
                      });
  }

  LoopbackServer& server_;
  tcp::socket socket_;
  boost::beast::flat_buffer input_{std::size_t{2} * max_header_size};
  std::optional<beast_http::request_parser<beast_http::empty_body>> parser_;
  std::vector<http::SharedBytes> queue_;
  std::size_t queued_size_ = 0;
  TimePoint activity_time_ = get_monotonic_time();
  bool is_authorized_ = false;  // A request has had the base path.
  bool keeps_alive_ = false;
  bool is_writing_ = false;
  bool ends_response_ = false;
};

// One response. It has no effect after its end, when the connection serves the next request.
class LoopbackServer::Exchange final : public http::HttpResponder,
                                       public http::HttpStream,
                                       public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(std::shared_ptr<Connection> connection, bool has_body)
      : connection_(std::move(connection)), has_body_(has_body) {}

  void send(http::HttpResponse response) override {
    if (!is_open()) return;
    response.body_blocks.insert(response.body_blocks.begin(), share_text(response.body));
    std::size_t size = 0;
    for (const http::SharedBytes& block : response.body_blocks) size += block->size();
    queue_head(response, fmt::format("Content-Length: {}\r\n", size));
    if (has_body_) {
      for (const http::SharedBytes& block : response.body_blocks) connection_->queue_block(block);
    }
    finish();
  }

  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits limits) override {
    if (!is_open()) return shared_from_this();
    max_queue_size_ = limits.max_size;
    is_chunked_ = has_body_;
    queue_head(head, "Transfer-Encoding: chunked\r\n");
    has_body_ ? connection_->flush_blocks(/*ends_response=*/false) : finish();
    return shared_from_this();
  }

  bool write(http::SharedBytes block) override {
    if (!is_open() || block->empty()) return true;
    if (connection_->get_queued_size() > max_queue_size_) return false;
    connection_->queue_block(share_text(fmt::format("{:x}\r\n", block->size())));
    connection_->queue_block(std::move(block));
    connection_->queue_block(share_text("\r\n"));
    connection_->flush_blocks(/*ends_response=*/false);
    return true;
  }

  void finish() override {
    if (!is_open()) return;
    if (is_chunked_) connection_->queue_block(share_text("0\r\n\r\n"));
    std::exchange(connection_, nullptr)->flush_blocks(/*ends_response=*/true);
  }

  void abort_response() override {
    if (is_open()) connection_->close_socket();
  }
  [[nodiscard]] bool is_open() const override { return connection_ && connection_->is_open(); }

 private:
  void queue_head(const http::HttpResponse& response, std::string_view framing_line) {
    const std::string_view reason =
        beast_http::obsolete_reason(beast_http::int_to_status(response.status));
    std::string text =
        fmt::format("HTTP/1.1 {} {}\r\nConnection: {}\r\n{}", response.status, reason,
                    connection_->keeps_alive() ? "keep-alive" : "close", framing_line);
    for (const auto& [name, value] : http::list_headers(response))
      text += fmt::format("{}: {}\r\n", name, value);
    connection_->queue_block(share_text(text + "\r\n"));
  }

  std::shared_ptr<Connection> connection_;  // Null after the response's end.
  bool has_body_;
  bool is_chunked_ = false;
  std::size_t max_queue_size_ = 0;
};

void LoopbackServer::Connection::dispatch_request() {
  const auto& message = parser_->get();
  const std::string_view target = message.target();
  const bool is_head = message.method() == beast_http::verb::head;
  const auto exchange = std::make_shared<Exchange>(shared_from_this(), !is_head);
  activity_time_ = get_monotonic_time();
  keeps_alive_ = false;
  if (!server_.has_base_path(target))
    return exchange->send({.status = 404, .body = "no such path\n"});
  if ((!is_head && message.method() != beast_http::verb::get) || !parser_->is_done()) {
    return exchange->send({.status = 405,
                           .body = "expected GET or HEAD, without a body\n",
                           .headers = {{"Allow", "GET, HEAD"}}});
  }
  if (message.version() < 11)  // An object that is still arriving needs the chunked coding.
    return exchange->send({.status = 505, .body = "expected HTTP/1.1\n"});
  is_authorized_ = true;
  keeps_alive_ = message.keep_alive();
  try {
    server_.handle_request_(convert_request(message, target.substr(server_.base_path_.size())),
                            exchange);
  } catch (const std::exception&) {
    exchange->abort_response();  // It may have sent a head.
  }
}

LoopbackServer::LoopbackServer(asio::io_context& context,
                               http::HttpServer::AsyncHandler handle_request)
    : handle_request_(std::move(handle_request)),
      base_path_('/' + format_key(generate_system_seed())),
      acceptor_(context) {
  if (const ErrorCode error = start_listening())
    throw std::runtime_error("cannot listen for HTTP on 127.0.0.1: " + error.message());
  port_ = acceptor_.local_endpoint().port();
}

std::string LoopbackServer::get_origin() const { return fmt::format("http://127.0.0.1:{}", port_); }

void LoopbackServer::handle_timeout(TimePoint now) {
  for (const auto& connection : connections_) {
    if (now > connection->get_activity_time() + idle_timeout) connection->close_socket();
  }
  connections_.remove_if([](const auto& connection) { return !connection->is_open(); });
  if (!acceptor_.is_open()) start_listening();
}

void LoopbackServer::close_sockets() {
  ErrorCode ignored_error;
  acceptor_.close(ignored_error);
  for (const auto& connection : connections_) connection->close_socket();
}

ErrorCode LoopbackServer::start_listening() {
  ErrorCode error;
  acceptor_.open(tcp::v4(), error);
#ifndef _WIN32  // There, the option would let another process take the port.
  if (!error) acceptor_.set_option(tcp::acceptor::reuse_address(true), error);
#endif
  if (!error) acceptor_.bind({asio::ip::address_v4::loopback(), port_}, error);
  if (!error) acceptor_.listen(tcp::acceptor::max_listen_connections, error);
  ErrorCode ignored_error;
  error ? static_cast<void>(acceptor_.close(ignored_error)) : accept_connection();
  return error;
}

void LoopbackServer::accept_connection() {
  acceptor_.async_accept([this](ErrorCode error, tcp::socket socket) {
    if (error) {
      acceptor_.close(error);  // handle_timeout() listens again.
      return;
    }
    connections_.remove_if([](const auto& connection) { return !connection->is_open(); });
    // Another application's connections must not exclude the media player.
    if (connections_.size() >= max_connection_count) {
      const auto& evicted = *std::ranges::min_element(connections_, {}, [](const auto& connection) {
        return std::pair{connection->is_authorized(), connection->get_activity_time()};
      });
      evicted->close_socket();
    }
    socket.set_option(tcp::no_delay(true), error);
    connections_.emplace_back(std::make_shared<Connection>(*this, std::move(socket)))
        ->read_request();
    accept_connection();
  });
}

// The comparison takes constant time.
bool LoopbackServer::has_base_path(std::string_view target) const {
  return target.size() > base_path_.size() && target[base_path_.size()] == '/' &&
         sodium_memcmp(target.data(), base_path_.data(), base_path_.size()) == 0;
}

}  // namespace fogrelay::portable
