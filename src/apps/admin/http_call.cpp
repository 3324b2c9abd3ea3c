#include "apps/admin/http_call.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "drivers/http/bounded_read_buffer.h"

namespace fogrelay::admin {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace beast_http = beast::http;

class HttpExchange : public std::enable_shared_from_this<HttpExchange> {
 public:
  HttpExchange(asio::io_context& context, std::size_t max_response_size,
               std::function<void(const HttpResult&)> handle_result)
      : stream_(context),
        handle_result_(std::move(handle_result)),
        max_response_size_(max_response_size) {}

  void start_call(const HttpCall& call) {
    request_ = {call.body.empty() ? beast_http::verb::get : beast_http::verb::post, call.path, 11,
                call.body};
    request_.set(beast_http::field::host, format_address(call.address));
    if (!call.body.empty()) {
      request_.set(beast_http::field::content_type, "application/json");
      request_.set(beast_http::field::authorization, call.authorization);
    }
    request_.keep_alive(false);
    request_.prepare_payload();
    parser_.body_limit(max_response_size_);
    if (call.address == Address{}) {
      return asio::post(stream_.get_executor(), [self = shared_from_this()] {
        self->handle_result_({.body = "its host name has no address"});
      });
    }
    timeout_ = call.timeout;
    stream_.expires_after(timeout_);
    const asio::ip::address ip =
        call.address.is_ipv4() ? asio::ip::address{asio::ip::address_v4{call.address.get_ipv4()}}
                               : asio::ip::address{asio::ip::address_v6{call.address.ip}};
    stream_.async_connect(
        {ip, call.address.port},
        beast::bind_front_handler(&HttpExchange::write_request, shared_from_this()));
  }

 private:
  void write_request(beast::error_code error) {
    if (error) return finish_call(error, 0);
    beast_http::async_write(
        stream_, request_,
        beast::bind_front_handler(&HttpExchange::read_response, shared_from_this()));
  }

  void read_response(beast::error_code error, std::size_t /*size*/) {
    if (error) return finish_call(error, 0);
    beast_http::async_read(
        stream_, buffer_, parser_,
        beast::bind_front_handler(&HttpExchange::finish_call, shared_from_this()));
  }

  void finish_call(beast::error_code error, std::size_t /*size*/) {
    stream_.close();
    if (error == beast::error::timeout) {
      handle_result_({.body = fmt::format("no response within {} s", to_seconds(timeout_))});
    } else if (error == beast_http::error::buffer_overflow ||
               error == beast_http::error::body_limit) {
      handle_result_(
          {.body = fmt::format("the response exceeds {} bytes, or {} bytes in one line",
                               max_response_size_, http::BoundedReadBuffer::max_unparsed_size)});
    } else if (error) {
      handle_result_({.body = error.message()});
    } else {
      handle_result_({parser_.get().result_int(), std::move(parser_.get().body())});
    }
  }

  beast::tcp_stream stream_;
  std::function<void(const HttpResult&)> handle_result_;
  std::size_t max_response_size_;
  Duration timeout_{};
  http::BoundedReadBuffer buffer_{max_response_size_};
  beast_http::request<beast_http::string_body> request_;
  beast_http::response_parser<beast_http::string_body> parser_;
};

}  // namespace

void start_http_call(asio::io_context& context, const HttpCall& call,
                     std::function<void(const HttpResult&)> handle_result) {
  std::make_shared<HttpExchange>(context, call.max_response_size, std::move(handle_result))
      ->start_call(call);
}

}  // namespace fogrelay::admin
