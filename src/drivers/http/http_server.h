// A small HTTP server that runs on its own thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/units.h"
#include "drivers/http/output_queue.h"
#include "drivers/http/tls_context.h"

namespace fogrelay::http {

struct HttpRequest {
  std::string method;
  std::string path;                            // Percent-decoded, without the query.
  std::map<std::string, std::string> query;    // Percent-decoded.
  std::map<std::string, std::string> headers;  // Names are in lower case.
  std::string body;
  std::string target;      // The path and the query, as the client has encoded them.
  Address client_address;  // Only with HTTP/1.1.

  [[nodiscard]] std::optional<std::string> get_header(const std::string& lower_case_name) const;
  [[nodiscard]] std::optional<std::string> get_query_parameter(const std::string& name) const;
  // True if Accept-Encoding names the content coding with a weight above 0.
  [[nodiscard]] bool accepts_encoding(std::string_view coding) const;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::vector<SharedBytes> body_blocks;  // They follow `body`, and are not copied.
  std::vector<std::pair<std::string, std::string>> headers;  // Cache-Control defaults to no-store.
  // For a stream that ends: its client can tell finish() from a failure, and reuse the connection.
  bool is_chunked = false;
};

// The headers of `response` with the defaults, except Content-Length.
[[nodiscard]] std::map<std::string, std::string> list_headers(const HttpResponse& response);

// The body of a streaming response. Use it only on the server thread (see HttpServer::post).
class HttpStream {
 public:
  virtual ~HttpStream() = default;
  // Never blocks. Returns false if the reader is too slow for the queue limits: `block` and all
  // queued blocks were then discarded, and the stream stays open. No block is sent in part.
  virtual bool write(SharedBytes block) = 0;
  // Ends the response after the queued blocks. Do not use a chunked stream afterwards.
  virtual void finish() = 0;
  virtual void abort_response() { finish(); }  // The client of a chunked stream sees an error.
  [[nodiscard]] virtual bool is_open() const = 0;
};

// Answers one request. Only the first answer counts.
class HttpResponder {
 public:
  virtual ~HttpResponder() = default;
  virtual void send(HttpResponse response) = 0;  // Thread-safe while the server exists.
  // Sends the status and headers of `head`. Call it only on the server thread.
  [[nodiscard]] virtual std::shared_ptr<HttpStream> start_stream(HttpResponse head,
                                                                 QueueLimits limits) = 0;
  // True if the client has closed the connection, or its sending half. For the server thread.
  [[nodiscard]] virtual bool has_client_closed() const { return false; }
};

// Receives the body of one request as it arrives. It is destroyed without finish() if that fails.
class HttpUpload {
 public:
  virtual ~HttpUpload() = default;
  // A response refuses the rest of the body.
  [[nodiscard]] virtual std::optional<HttpResponse> add_bytes(ByteView bytes) = 0;
  virtual void finish(std::shared_ptr<HttpResponder> responder) = 0;
};
// A response answers the request without reading its body.
using UploadDecision = std::variant<std::unique_ptr<HttpUpload>, HttpResponse>;

struct HttpServerConfig {
  Address address;  // With port 0, the kernel chooses the port.
  // A further connection evicts one that waits for its client, or else gets status 503.
  std::size_t max_connection_count = 256;
  std::size_t max_header_size = 16384;  // At most BoundedReadBuffer::max_unparsed_size.
  std::size_t max_body_size = 65536;
  std::size_t max_total_body_size = 4 << 20;  // Of the requests that are being received.
  Duration request_timeout = 30s;           // For receiving a request, and again for answering it.
  Duration write_timeout = 60s;             // For sending one response or one block of a stream.
  std::shared_ptr<TlsContext> tls_context;  // Null: no TLS.
  // By ALPN, or with prior knowledge. Over HTTP/2, requests have no body and responses do not
  // stream.
  bool accepts_http2 = false;
};

// Handlers run on the server thread and must not block. An exception becomes status 500. A GET
// route also answers HEAD. A path that ends in '*' matches every path with that prefix.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;
  using AsyncHandler = std::function<void(const HttpRequest&, std::shared_ptr<HttpResponder>)>;
  using Interceptor = std::function<bool(HttpRequest&, std::shared_ptr<HttpResponder>&)>;

  // The request has only a method, a target and headers. It must not throw.
  using UploadHandler = std::function<UploadDecision(const HttpRequest&)>;

  // Binds the address, or throws std::runtime_error with the address and the cause.
  explicit HttpServer(const HttpServerConfig& config);
  ~HttpServer();  // Responders and streams must be released before it.
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  // Add all routes before start(). The first matching route answers.
  void add_route(std::string method, std::string path, Handler handler);
  void add_async_route(std::string method, std::string path, AsyncHandler handler);
  // `interceptor` precedes all routes, and returns true if it answers the request. Otherwise the
  // routes get the request and the responder as it has left them.
  void set_interceptor(Interceptor interceptor);
  // `handler` takes every request of HTTP/1.1, in place of the routes. The request_timeout then
  // applies to each read.
  void set_upload_handler(UploadHandler handler);
  void start();
  void stop();  // Joins the server thread. No handler or task runs afterwards.

  void post(std::function<void()> task);  // Runs `task` on the server thread. Thread-safe.
  [[nodiscard]] Address get_address() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fogrelay::http
