#include "drivers/etcd/etcd_client.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "base/printable_text.h"
#include "base/units.h"
#include "drivers/http/bounded_read_buffer.h"

namespace fogrelay::etcd {
namespace {

namespace asio = boost::asio;
namespace beast_http = boost::beast::http;
using TcpStream = boost::beast::tcp_stream;
using Request = beast_http::request<beast_http::string_body>;

// A frozen member, or one that has lost etcd's own leader, accepts a request and never answers.
constexpr Duration request_timeout = 3s;
constexpr std::size_t max_response_size = 64 << 10;  // A response holds at most one key.

// The stream's timeout applies only to asynchronous operations.
void run_operation(asio::io_context& context, const auto& start_operation) {
  start_operation([](const boost::system::error_code& error, auto&&...) {
    if (error) throw std::runtime_error{error.message()};
  });
  context.restart();
  context.run();
}

nlohmann::json exchange_messages(asio::io_context& context, auto& stream, const Request& request) {
  http::BoundedReadBuffer buffer{max_response_size};
  beast_http::response_parser<beast_http::string_body> parser;
  parser.body_limit(max_response_size);
  run_operation(context, [&](auto handler) { beast_http::async_write(stream, request, handler); });
  run_operation(context,
                [&](auto handler) { beast_http::async_read(stream, buffer, parser, handler); });
  const auto& response = parser.get();
  if (response.result() != beast_http::status::ok) {
    throw std::runtime_error{
        fmt::format("HTTP status {}: {}", response.result_int(), make_printable(response.body()))};
  }
  return nlohmann::json::parse(response.body());
}

void perform_handshake(asio::io_context& context, asio::ssl::stream<TcpStream&>& stream,
                       const asio::ip::address& ip) {
  SSL* connection = stream.native_handle();
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection), ip.to_string().c_str()) != 1) {
    throw std::runtime_error{"TLS: cannot require the member's IP address in its certificate"};
  }
  try {
    run_operation(context, [&](auto handler) {
      stream.async_handshake(asio::ssl::stream_base::client, handler);
    });
  } catch (const std::runtime_error& error) {
    const auto result = SSL_get_verify_result(connection);
    throw std::runtime_error{fmt::format(
        "TLS: {}", result == X509_V_OK ? error.what() : X509_verify_cert_error_string(result))};
  }
}

}  // namespace

nlohmann::json post_json(const EtcdMember& member, const std::string& target,
                         const nlohmann::json& body, const std::stop_token& stop_token) {
  const Address& address = member.address;
  const asio::ip::address ip = address.is_ipv4()
                                   ? asio::ip::address{asio::ip::address_v4{address.get_ipv4()}}
                                   : asio::ip::address{asio::ip::address_v6{address.ip}};
  Request request{beast_http::verb::post, target, 11, body.dump()};
  request.set(beast_http::field::host, format_address(address));
  request.prepare_payload();

  asio::io_context context;
  TcpStream stream{context};
  stream.expires_after(request_timeout);
  const std::stop_callback stop_callback{stop_token,
                                         [&] { asio::post(context, [&] { stream.close(); }); }};
  run_operation(context, [&](auto handler) { stream.async_connect({ip, address.port}, handler); });
  if (member.tls_context == nullptr) return exchange_messages(context, stream, request);

  // Otherwise the request waits for the acknowledgement of the last handshake message.
  stream.socket().set_option(asio::ip::tcp::no_delay{true});
  asio::ssl::stream<TcpStream&> tls_stream{stream, *member.tls_context};
  perform_handshake(context, tls_stream, ip);
  return exchange_messages(context, tls_stream, request);
}

}  // namespace fogrelay::etcd
