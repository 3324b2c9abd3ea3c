#include "drivers/http/http_server.h"

#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <thread>

#include "drivers/http/connections.h"

namespace fogrelay::http {
namespace {

using asio::ip::tcp;

constexpr Duration accept_retry_interval = 100ms;
constexpr std::string_view http2_preface_start = "PRI ";

int select_alpn_protocol(SSL* /*connection*/, const unsigned char** selection,
                         unsigned char* selection_size, const unsigned char* offers,
                         unsigned offers_size, void* /*user_data*/) {
  // nghttp2 prefers h2 to http/1.1.
  const int result = nghttp2_select_next_protocol(const_cast<unsigned char**>(selection),
                                                  selection_size, offers, offers_size);
  return result < 0 ? SSL_TLSEXT_ERR_NOACK : SSL_TLSEXT_ERR_OK;
}

tcp::endpoint to_endpoint(const Address& address) {
  return address.is_ipv4() ? tcp::endpoint(asio::ip::address_v4(address.get_ipv4()), address.port)
                           : tcp::endpoint(asio::ip::address_v6(address.ip), address.port);
}

}  // namespace

bool HttpRequest::accepts_encoding(std::string_view coding) const {
  const std::string header = get_header("accept-encoding").value_or("");
  for (const auto& [name, parameters] : boost::beast::http::ext_list{header}) {
    if (boost::beast::iequals(name, coding)) {
      return parameters.begin() == parameters.end() ||
             parameters.begin()->second.find_first_not_of("0.") != std::string_view::npos;
    }
  }
  return false;
}

struct HttpServer::State {
  void accept_connection() {
    acceptor.async_accept([this](ErrorCode error, tcp::socket socket) {
      if (error) {  // For example, the process has no free file descriptor.
        retry_timer.expires_after(accept_retry_interval);
        retry_timer.async_wait([this](ErrorCode /*error*/) { accept_connection(); });
        return;
      }
      if (sockets.get_size() < context.config.max_connection_count ||
          sockets.evict_waiting_socket()) {
        start_connection(std::make_shared<ServerSocket>(std::move(socket), sockets));
      } else {
        const HttpResponse refusal{.status = 503, .body = "too many connections\n"};
        socket.send(asio::buffer(format_http1_response(refusal)), 0, error);
      }
      accept_connection();
    });
  }

  void start_connection(const std::shared_ptr<ServerSocket>& socket) {
    socket->close_after(context.config.request_timeout);
    if (!context.config.tls_context) {
      return select_version(socket);
    }
    socket->start_tls(*context.config.tls_context, [this, socket](ErrorCode error) {
      error ? socket->close() : select_version(socket);
    });
  }

  void select_version(const std::shared_ptr<ServerSocket>& socket) {
    if (!context.config.accepts_http2) {
      return serve_http1(socket, context, {});
    }
    const auto input = std::make_shared<Bytes>(http2_preface_start.size());
    asio::async_read(*socket, asio::buffer(*input),
                     [=, this](ErrorCode error, std::size_t /*size*/) {
                       if (error) {
                         socket->close();
                       } else if (to_string_view(*input) == http2_preface_start) {
                         serve_http2(socket, context, *input);
                       } else {
                         serve_http1(socket, context, *input);
                       }
                     });
  }

  SocketTable sockets;
  ServerContext context;
  asio::io_context io_context{1};
  tcp::acceptor acceptor{io_context};
  asio::steady_timer retry_timer{io_context};
  std::thread thread;
};

HttpServer::HttpServer(const HttpServerConfig& config) : state_(std::make_unique<State>()) {
  state_->context.config = config;
  if (config.tls_context && config.accepts_http2) {
    SSL_CTX_set_alpn_select_cb(config.tls_context->native_handle(), select_alpn_protocol, nullptr);
  }
  try {
    state_->acceptor = tcp::acceptor(state_->io_context, to_endpoint(config.address));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for HTTP on {}: {}",
                                         format_address(config.address), error.code().message()));
  }
  state_->context.config.address.port = state_->acceptor.local_endpoint().port();
}

HttpServer::~HttpServer() {
  stop();
  state_->context.routes.clear();  // Handlers can own connections, which need the io_context.
}

void HttpServer::add_route(std::string method, std::string path, Handler handler) {
  add_async_route(std::move(method), std::move(path),
                  [handler = std::move(handler)](const HttpRequest& request,
                                                 const std::shared_ptr<HttpResponder>& responder) {
                    responder->send(handler(request));
                  });
}

void HttpServer::add_async_route(std::string method, std::string path, AsyncHandler handler) {
  state_->context.routes.push_back({std::move(method), std::move(path), std::move(handler)});
}

void HttpServer::set_interceptor(Interceptor interceptor) {
  state_->context.interceptor = std::move(interceptor);
}

void HttpServer::set_upload_handler(UploadHandler handler) {
  state_->context.upload_handler = std::move(handler);
}

void HttpServer::start() {
  state_->accept_connection();
  state_->thread = std::thread([this] { state_->io_context.run(); });
}

void HttpServer::stop() {
  state_->io_context.stop();
  if (state_->thread.joinable()) {
    state_->thread.join();
  }
}

void HttpServer::post(std::function<void()> task) {
  asio::post(state_->io_context, std::move(task));
}

Address HttpServer::get_address() const { return state_->context.config.address; }

}  // namespace fogrelay::http
