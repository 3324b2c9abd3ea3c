// HTTP/1.1 (RFC 9112), with Boost.Beast.
#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "drivers/http/bounded_read_buffer.h"
#include "drivers/http/connections.h"

namespace fogrelay::http {
namespace {

namespace beast_http = boost::beast::http;

constexpr Duration linger_timeout = 1s;
// Smaller bodies do not count toward max_total_body_size, so large ones cannot exclude them.
constexpr std::size_t min_reserved_body_size = 4096;

// Enforces max_field_count.
class RequestParser final : public beast_http::request_parser<beast_http::string_body> {
  void on_field_impl(beast_http::field field, boost::beast::string_view name,
                     boost::beast::string_view value, ErrorCode& error) override {
    if (++field_count_ > max_field_count) {
      error = beast_http::error::header_limit;
    } else {
      get().insert(field, name, value);
    }
  }

  std::size_t field_count_ = 0;
};

HttpRequest convert_request(beast_http::request<beast_http::string_body>& message) {
  HttpRequest request{.method = std::string(message.method_string())};
  for (const auto& field : message) {
    std::string name(field.name_string());
    std::ranges::transform(name, name.begin(),
                           [](unsigned char character) { return std::tolower(character); });
    request.headers.emplace(std::move(name), std::string(field.value()));
  }
  request.body = std::move(message.body());
  return request;
}

// Without `content_length`, the body is chunked, or ends when the connection closes.
std::string format_head(const HttpResponse& response, std::optional<std::size_t> content_length,
                        bool keep_alive) {
  beast_http::response<beast_http::empty_body> head;
  head.result(response.status);
  for (const auto& [name, value] : list_headers(response)) {
    head.set(name, value);
  }
  if (content_length) {
    head.content_length(*content_length);
  } else if (response.is_chunked) {
    head.chunked(true);
  }
  head.set(beast_http::field::connection, keep_alive ? "keep-alive" : "close");
  std::ostringstream text;
  text << head.base();
  return text.str();
}

class Connection final : public HttpStream, public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<ServerSocket> socket, ServerContext& context, ByteView input)
      : socket_(std::move(socket)), context_(context), input_(input.size()) {
    input_.commit(
        asio::buffer_copy(input_.prepare(input.size()), asio::buffer(input.data(), input.size())));
  }

  void read_request() {
    parser_ = std::make_unique<RequestParser>();
    parser_->header_limit(static_cast<std::uint32_t>(context_.config.max_header_size));
    parser_->body_limit(context_.config.max_body_size);
    is_head_request_ = false;
    keep_alive_ = false;
    socket_->close_after(context_.config.request_timeout);
    input_.set_read_limit(context_.config.max_header_size);
    beast_http::async_read_header(
        *socket_, input_, *parser_,
        [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
          if (!error && self->context_.upload_handler) return self->start_upload();
          error || self->parser_->is_done() ? self->handle_request(error) : self->read_body();
        });
  }

  void send_response(const HttpResponse& response) {
    std::size_t size = response.body.size();
    for (const SharedBytes& block : response.body_blocks) {
      size += block->size();
    }
    std::string text = format_head(response, size, keep_alive_);
    std::vector<SharedBytes> blocks;
    if (!is_head_request_) {
      text += response.body;
      blocks = response.body_blocks;
    }
    blocks.insert(blocks.begin(), copy_to_shared_bytes(to_byte_view(text)));
    send_blocks(std::move(blocks),
                keep_alive_ ? &Connection::read_request : &Connection::shut_down);
  }

  void start_stream(HttpResponse head, QueueLimits limits) {
    // A client of HTTP/1.0 takes an orderly close for the end of the body.
    if (head.is_chunked && !accepts_chunks_) socket_->set_reset_on_close(true);
    is_chunked_ = head.is_chunked &= accepts_chunks_;
    // The response to HEAD ends at once, while the handler still uses the stream.
    keep_alive_ &= is_chunked_ && !is_head_request_;
    if (!keep_alive_) discard_input();
    queue_ = OutputQueue(limits);
    is_finishing_ = is_head_request_;
    is_sending_ = true;
    send_blocks({copy_to_shared_bytes(to_byte_view(format_head(head, std::nullopt, keep_alive_)))},
                &Connection::send_queued_block);
  }

  bool write(SharedBytes block) override {
    if (!is_open() || block->empty()) {
      return true;
    }
    const bool is_queued = queue_.push(OutputQueue::Clock::now(), std::move(block));
    if (!is_sending_) {
      send_queued_block();
    }
    return is_queued;
  }

  void finish() override {
    if (!std::exchange(is_finishing_, true) && !is_sending_) {
      send_queued_block();
    }
  }

  void abort_response() override { socket_->close(); }

  [[nodiscard]] bool is_open() const override { return socket_->is_open() && !is_finishing_; }
  [[nodiscard]] bool has_client_closed() const { return socket_->has_peer_closed(); }
  [[nodiscard]] asio::any_io_executor get_executor() { return socket_->get_executor(); }

  // Reads and ignores input until the peer closes the connection.
  void discard_input() {
    constexpr std::size_t read_size = 4096;
    input_.clear();
    input_.set_read_limit(read_size);
    socket_->async_read_some(input_.prepare(read_size),
                             [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                               error ? self->socket_->close() : self->discard_input();
                             });
    is_discarding_input_ = true;
  }

 private:
  void start_upload();
  void read_upload();
  void read_body();
  void handle_request(ErrorCode error);

  void send_queued_block() {
    SharedBytes block = queue_.pop();
    is_sending_ = block != nullptr;
    const auto share_text = [](std::string_view text) {
      return copy_to_shared_bytes(to_byte_view(text));
    };
    if (block && is_chunked_) {
      send_blocks({share_text(fmt::format("{:x}\r\n", block->size())), block, share_text("\r\n")},
                  &Connection::send_queued_block);
    } else if (block) {
      send_blocks({std::move(block)}, &Connection::send_queued_block);
    } else if (is_finishing_ && is_chunked_ && !is_head_request_) {
      send_blocks({share_text("0\r\n\r\n")},
                  keep_alive_ ? &Connection::read_request : &Connection::shut_down);
    } else if (is_finishing_) {
      shut_down();
    } else {
      socket_->cancel_timeout();
    }
  }

  void send_blocks(std::vector<SharedBytes> blocks, void (Connection::*continuation)()) {
    socket_->close_after(context_.config.write_timeout);
    std::vector<asio::const_buffer> buffers(blocks.size());
    std::ranges::transform(blocks, buffers.begin(),
                           [](const SharedBytes& block) { return asio::buffer(*block); });
    // The default completion condition would limit each system call to 64 KiB.
    const auto get_max_size = [](ErrorCode error, std::size_t /*size*/) {
      return error ? 0 : SIZE_MAX;
    };
    asio::async_write(*socket_, buffers, get_max_size,
                      [self = shared_from_this(), blocks = std::move(blocks), continuation](
                          ErrorCode error, std::size_t /*size*/) {
                        error ? self->socket_->close() : std::invoke(continuation, *self);
                      });
  }

  // Closing with unread input would reset the connection and could discard the response.
  void shut_down() {
    socket_->shut_down_sending();
    socket_->close_after(linger_timeout);
    if (!is_discarding_input_) {
      discard_input();
    }
  }

  std::shared_ptr<ServerSocket> socket_;
  ServerContext& context_;
  BoundedReadBuffer input_;
  std::unique_ptr<RequestParser> parser_;
  std::unique_ptr<HttpUpload> upload_;
  OutputQueue queue_{QueueLimits{}};
  bool is_head_request_ = false;
  bool keep_alive_ = false;
  bool accepts_chunks_ = false;
  bool is_chunked_ = false;
  bool is_sending_ = false;
  bool is_finishing_ = false;
  bool is_discarding_input_ = false;
};

class Responder final : public HttpResponder {
 public:
  explicit Responder(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

  void send(HttpResponse response) override {
    if (!is_answered_.exchange(true)) {
      asio::post(connection_->get_executor(),
                 [connection = connection_, response = std::move(response)] {
                   connection->send_response(response);
                 });
    }
  }

  std::shared_ptr<HttpStream> start_stream(HttpResponse head, QueueLimits limits) override {
    if (is_answered_.exchange(true)) {
      throw std::logic_error("start_stream: the request is already answered");
    }
    connection_->start_stream(std::move(head), limits);
    return connection_;
  }

  [[nodiscard]] bool has_client_closed() const override { return connection_->has_client_closed(); }

 private:
  std::shared_ptr<Connection> connection_;
  std::atomic<bool> is_answered_ = false;
};

void Connection::start_upload() {
  HttpRequest request = convert_request(parser_->get());
  request.target = std::string{parser_->get().target()};
  UploadDecision decision = context_.upload_handler(request);
  is_head_request_ = request.method == "HEAD";
  if (const auto* response = std::get_if<HttpResponse>(&decision)) {
    keep_alive_ = parser_->is_done() && parser_->keep_alive();
    return send_response(*response);
  }
  upload_ = std::move(std::get<std::unique_ptr<HttpUpload>>(decision));
  if (!boost::beast::iequals(request.get_header("expect").value_or(""), "100-continue"))
    return read_upload();
  send_blocks({copy_to_shared_bytes(to_byte_view("HTTP/1.1 100 Continue\r\n\r\n"))},
              &Connection::read_upload);
}

void Connection::read_upload() {
  std::string& body = parser_->get().body();
  if (const std::optional<HttpResponse> refusal = upload_->add_bytes(to_byte_view(body))) {
    upload_.reset();
    return send_response(*refusal);
  }
  body.clear();
  socket_->close_after(context_.config.request_timeout, /*awaits_client=*/false);
  if (parser_->is_done()) {
    keep_alive_ = parser_->keep_alive();
    return std::exchange(upload_, nullptr)->finish(std::make_shared<Responder>(shared_from_this()));
  }
  input_.set_read_limit(2 * BoundedReadBuffer::max_unparsed_size);
  input_.reserve(BoundedReadBuffer::max_unparsed_size);  // The capacity limits each read.
  beast_http::async_read_some(*socket_, input_, *parser_,
                              [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                                if (!error) return self->read_upload();
                                self->upload_.reset();
                                self->handle_request(error);
                              });
}

void Connection::read_body() {
  const HttpServerConfig& config = context_.config;
  const std::size_t body_size = parser_->content_length().value_or(config.max_body_size);
  const std::size_t reserved_size = body_size < min_reserved_body_size ? 0 : body_size;
  if (context_.reserved_body_size + reserved_size > config.max_total_body_size) {
    send_response({.status = 503,
                   .body = fmt::format("the request bodies in progress exceed {} bytes\n",
                                       config.max_total_body_size)});
    return;
  }
  context_.reserved_body_size += reserved_size;
  // Chunk-size lines and trailers get the allowance of a header.
  input_.set_read_limit(config.max_body_size + config.max_header_size);
  beast_http::async_read(
      *socket_, input_, *parser_,
      [self = shared_from_this(), reserved_size](ErrorCode error, std::size_t /*size*/) {
        self->context_.reserved_body_size -= reserved_size;
        self->handle_request(error);
      });
}

void Connection::handle_request(ErrorCode error) {
  const HttpServerConfig& config = context_.config;
  auto message = parser_->release();  // Frees an incomplete body too.
  if (error == beast_http::error::buffer_overflow) {
    error =
        parser_->is_header_done() ? beast_http::error::body_limit : beast_http::error::header_limit;
  }
  if (error == beast_http::error::header_limit) {
    send_response(context_.get_header_limit_response());
  } else if (error == beast_http::error::body_limit) {
    send_response(context_.get_body_limit_response());
  } else if (error == beast_http::error::end_of_stream ||
             (error &&
              error.category() != make_error_code(beast_http::error::bad_method).category())) {
    socket_->close();
  } else if (error) {
    send_response({.status = 400, .body = fmt::format("invalid request: {}\n", error.message())});
  } else {
    keep_alive_ = parser_->keep_alive();
    accepts_chunks_ = message.version() >= 11;
    socket_->close_after(config.request_timeout, /*awaits_client=*/false);
    is_head_request_ = message.method() == beast_http::verb::head;
    HttpRequest request = convert_request(message);
    request.client_address = socket_->get_client_address();
    context_.dispatch_request(std::move(request), message.target(),
                              std::make_shared<Responder>(shared_from_this()));
  }
}

}  // namespace

std::string format_http1_response(const HttpResponse& response) {
  return format_head(response, response.body.size(), false) + response.body;
}

void serve_http1(std::shared_ptr<ServerSocket> socket, ServerContext& context, ByteView input) {
  std::make_shared<Connection>(std::move(socket), context, input)->read_request();
}

}  // namespace fogrelay::http
