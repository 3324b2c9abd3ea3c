// Sends arbitrary bytes to the library's HTTP server, over loopback. Each "$" becomes its base
// path.
#include <boost/asio/write.hpp>

#include "drivers/portable/loopback_server.h"

namespace {

using namespace fogrelay;
using boost::asio::ip::tcp;

struct ServerFixture {
  void handle_request(const http::HttpRequest& request,
                      const std::shared_ptr<http::HttpResponder>& responder) const {
    if (!has_base_path || !request.path.starts_with('/')) __builtin_trap();
    if (request.query.empty()) return responder->send({.body = request.target});
    const auto stream = responder->start_stream({}, {});
    stream->write(http::copy_to_shared_bytes(to_byte_view(request.target)));
    request.query.contains("abort") ? stream->abort_response() : stream->finish();
  }

  bool has_base_path = false;  // In the current input.
  boost::asio::io_context context;
  portable::LoopbackServer server{context, std::bind_front(&ServerFixture::handle_request, this)};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static ServerFixture fixture;
  std::string input;
  for (const char character : to_string_view({data, size})) {
    input += character == '$' ? fixture.server.get_base_path() : std::string(1, character);
  }
  // The fuzzer can also learn the path from the comparisons that it traces.
  fixture.has_base_path = input.find(fixture.server.get_base_path()) != std::string::npos;
  const std::string origin = fixture.server.get_origin();
  const auto port = static_cast<std::uint16_t>(std::stoi(origin.substr(origin.rfind(':') + 1)));
  tcp::socket client{fixture.context};
  client.connect({boost::asio::ip::address_v4::loopback(), port});
  client.set_option(tcp::socket::linger{true, 0});  // TIME_WAIT would exhaust the ports.
  client.non_blocking(true);
  boost::system::error_code error;
  const std::string_view text = input;
  for (const std::string_view part : {text.substr(0, size / 2), text.substr(size / 2)}) {
    boost::asio::write(client, boost::asio::buffer(part), error);
    fixture.context.poll();
  }
  client.close();
  fixture.context.poll();
  return 0;
}
