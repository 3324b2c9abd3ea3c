// HTTP/2 (RFC 9113), with nghttp2.
#include <nghttp2/nghttp2.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_suffix.hpp>
#include <utility>

#include "drivers/http/connections.h"

namespace fogrelay::http {
namespace {

constexpr std::uint32_t max_stream_count = 128;
constexpr std::size_t max_queued_count = 4 * max_stream_count;  // Frames other than DATA.
// A handler keeps a request that the client has reset, so the stream limit does not bound them.
constexpr std::size_t max_responder_count = 8 * max_stream_count;
constexpr std::size_t min_write_size = 65536;  // Unless nothing else is queued.

struct Http2Stream {
  HttpRequest request;
  std::string target;
  std::size_t header_size = 0;
  std::size_t field_count = 0;
  std::optional<HttpResponse> response;
  boost::beast::buffers_suffix<std::vector<asio::const_buffer>> unsent_body;  // Of `response`.
};

class Http2Connection final : public std::enable_shared_from_this<Http2Connection> {
 public:
  Http2Connection(std::shared_ptr<ServerSocket> socket, const ServerContext& context)
      : socket_(std::move(socket)), context_(context) {
    nghttp2_session_callbacks* callbacks = nullptr;
    if (nghttp2_session_callbacks_new(&callbacks) != 0) throw std::bad_alloc();
    nghttp2_session_callbacks_set_on_header_callback(callbacks, handle_header);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, handle_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, handle_stream_close);
    nghttp2_session* session = nullptr;
    const int result = nghttp2_session_server_new(&session, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    if (result != 0) throw std::bad_alloc();
    session_.reset(session);
    const nghttp2_settings_entry setting{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, max_stream_count};
    nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &setting, 1);
  }

  void handle_input(ByteView input) {
    if (nghttp2_session_mem_recv(session_.get(), input.data(), input.size()) < 0) {
      return socket_->close();
    }
    is_reading_ = false;
    write_frames();
  }

  // No effect if the client has reset the stream, or if it has a response.
  void send_response(std::int32_t stream_id, HttpResponse new_response) {
    const auto entry = streams_.find(stream_id);
    if (entry == streams_.end() || entry->second.response) return;
    Http2Stream& stream = entry->second;
    const HttpResponse& response = stream.response.emplace(std::move(new_response));
    std::vector<asio::const_buffer> buffers{asio::buffer(response.body)};
    for (const SharedBytes& block : response.body_blocks)
      buffers.emplace_back(asio::buffer(*block));
    stream.unsent_body = decltype(stream.unsent_body)(buffers);

    auto headers = list_headers(response);
    headers[":status"] = std::to_string(response.status);  // Sorts first, as it must.
    headers["Content-Length"] = std::to_string(asio::buffer_size(buffers));
    std::vector<nghttp2_nv> fields;
    for (const auto& [name, value] : headers) {
      // nghttp2 copies both, and converts the name to lower case.
      fields.push_back({.name = const_cast<std::uint8_t*>(to_byte_view(name).data()),
                        .value = const_cast<std::uint8_t*>(to_byte_view(value).data()),
                        .namelen = name.size(),
                        .valuelen = value.size()});
    }
    const nghttp2_data_provider body{.source = {.ptr = &stream}, .read_callback = read_body};
    nghttp2_submit_response(session_.get(), stream_id, fields.data(), fields.size(),
                            stream.request.method == "HEAD" ? nullptr : &body);
    write_frames();
  }

  [[nodiscard]] asio::any_io_executor get_executor() { return socket_->get_executor(); }

 private:
  static int handle_header(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                           const std::uint8_t* name_bytes, std::size_t name_size,
                           const std::uint8_t* value_bytes, std::size_t value_size,
                           std::uint8_t /*flags*/, void* user_data) {
    auto& self = *static_cast<Http2Connection*>(user_data);
    Http2Stream& stream = self.streams_[frame->hd.stream_id];
    stream.header_size += name_size + value_size;
    ++stream.field_count;
    const std::string_view name = to_string_view({name_bytes, name_size});
    const std::string_view value = to_string_view({value_bytes, value_size});
    if (self.exceeds_header_limit(stream)) return 0;
    if (name == ":method") {
      stream.request.method = value;
    } else if (name == ":path") {
      stream.target = value;
    } else {
      stream.request.headers.emplace(name, value);
    }
    return 0;
  }

  static int handle_frame(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                          void* user_data) {
    if (frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      static_cast<Http2Connection*>(user_data)->handle_request(
          frame->hd.stream_id, /*has_body=*/(frame->hd.flags & NGHTTP2_FLAG_END_STREAM) == 0);
    }
    return 0;
  }

  static int handle_stream_close(nghttp2_session* /*session*/, std::int32_t stream_id,
                                 std::uint32_t /*error_code*/, void* user_data) {
    static_cast<Http2Connection*>(user_data)->streams_.erase(stream_id);
    return 0;
  }

  static ssize_t read_body(nghttp2_session* /*session*/, std::int32_t /*stream_id*/,
                           std::uint8_t* destination, std::size_t max_size, std::uint32_t* flags,
                           nghttp2_data_source* source, void* user_data) {
    const auto& self = *static_cast<Http2Connection*>(user_data);
    self.socket_->close_after(self.context_.config.write_timeout);
    auto& body = static_cast<Http2Stream*>(source->ptr)->unsent_body;
    const std::size_t size = asio::buffer_copy(asio::buffer(destination, max_size), body);
    body.consume(size);
    if (asio::buffer_size(body) == 0) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  [[nodiscard]] bool exceeds_header_limit(const Http2Stream& stream) const {
    return stream.header_size > context_.config.max_header_size ||
           stream.field_count > max_field_count;
  }

  void handle_request(std::int32_t stream_id, bool has_body);

  // A refused stream costs a queued frame, so a client that reads nothing must not be read either.
  void read_input() {
    if (is_reading_ || nghttp2_session_get_outbound_queue_size(session_.get()) > max_queued_count)
      return;
    is_reading_ = true;
    socket_->async_read_some(
        asio::buffer(input_), [self = shared_from_this()](ErrorCode error, std::size_t size) {
          error ? self->socket_->close() : self->handle_input(ByteView{self->input_}.first(size));
        });
  }

  void write_frames() {
    if (output_.empty()) start_write();
    read_input();
  }

  void start_write() {
    while (output_.size() < min_write_size) {
      const std::uint8_t* bytes = nullptr;
      const ssize_t size = nghttp2_session_mem_send(session_.get(), &bytes);
      if (size < 0) return socket_->close();
      if (size == 0) break;
      output_.insert(output_.end(), bytes, bytes + size);
    }
    if (output_.empty()) {
      if (nghttp2_session_want_read(session_.get()) == 0) socket_->close();
      return;
    }
    asio::async_write(*socket_, asio::buffer(output_),
                      [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                        self->output_.clear();
                        error ? self->socket_->close() : self->write_frames();
                      });
  }

  std::shared_ptr<ServerSocket> socket_;
  const ServerContext& context_;
  std::map<std::int32_t, Http2Stream> streams_;
  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> session_{nullptr,
                                                                            nghttp2_session_del};
  std::array<std::uint8_t, 4096> input_{};
  // Each responder has a copy, and can release it on any thread.
  std::shared_ptr<void> responder_token_ = std::make_shared<char>();
  bool is_reading_ = false;
  Bytes output_;  // Not empty while a write is in progress.
};

class Http2Responder final : public HttpResponder {
 public:
  Http2Responder(std::shared_ptr<Http2Connection> connection, std::int32_t stream_id,
                 std::shared_ptr<void> token)
      : connection_(std::move(connection)), stream_id_(stream_id), token_(std::move(token)) {}

  void send(HttpResponse response) override {
    asio::post(connection_->get_executor(), [connection = connection_, stream_id = stream_id_,
                                             response = std::move(response)]() mutable {
      connection->send_response(stream_id, std::move(response));
    });
  }

  std::shared_ptr<HttpStream> start_stream(HttpResponse /*head*/, QueueLimits /*limits*/) override {
    throw std::logic_error("start_stream: a streaming response needs HTTP/1.1");
  }

 private:
  std::shared_ptr<Http2Connection> connection_;
  std::int32_t stream_id_;
  std::shared_ptr<void> token_;
};

void Http2Connection::handle_request(std::int32_t stream_id, bool has_body) {
  socket_->close_after(context_.config.request_timeout);
  const Http2Stream& stream = streams_[stream_id];
  const auto responder =
      std::make_shared<Http2Responder>(shared_from_this(), stream_id, responder_token_);
  if (std::cmp_greater(responder_token_.use_count() - 1, max_responder_count)) {
    responder->send({.status = 429, .body = "the connection has too many unanswered requests\n"});
  } else if (exceeds_header_limit(stream)) {
    responder->send(context_.get_header_limit_response());
  } else if (has_body) {
    responder->send({.status = 413, .body = "a request over HTTP/2 must have no body\n"});
  } else {
    context_.dispatch_request(stream.request, stream.target, responder);
  }
}

}  // namespace

void serve_http2(std::shared_ptr<ServerSocket> socket, const ServerContext& context,
                 ByteView input) {
  std::make_shared<Http2Connection>(std::move(socket), context)->handle_input(input);
}

}  // namespace fogrelay::http
