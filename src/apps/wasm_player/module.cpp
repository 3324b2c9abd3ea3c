// The exports and imports of the WebAssembly module. web/package/src/module.js is the other side.
// Times are in milliseconds.
#include "apps/wasm_player/page_session.h"
#include "base/warning_log.h"

[[clang::import_module("page"), clang::import_name("postMessage")]] void post_to_page(
    const char* json, std::size_t json_size, const std::uint8_t* bytes, std::size_t size);

namespace fogrelay::wasm_player {
namespace {

Bytes input_buffer;
std::unique_ptr<PageSession> session;

// Returns the time of the next timeout.
double run_operation(double now_ms, const auto& operation) {
  const TimePoint now{from_seconds(now_ms / 1000)};
  if (session) session->advance_time(now);
  operation(now);
  return session ? to_milliseconds(session->get_next_timeout().time_since_epoch()) : HUGE_VAL;
}

}  // namespace

void post_message(const nlohmann::json& message, ByteView bytes) {
  const std::string text = message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  post_to_page(text.data(), text.size(), bytes.data(), bytes.size());
}

// The caller fills the result, and then calls one of the next three functions.
[[clang::export_name("allocateInput")]] std::uint8_t* allocate_input(std::size_t size) {
  input_buffer.resize(size);
  return input_buffer.data();
}

[[clang::export_name("handlePageMessage")]] double handle_page_message(double now_ms) {
  return run_operation(now_ms, [](TimePoint now) {
    const auto message = nlohmann::json::parse(to_string_view(input_buffer));
    if (message.at("type") == "start") {
      warning_handler = [](const std::string& text) {
        post_message({{"type", "warning"}, {"message", text}});
      };
      session = std::make_unique<PageSession>(now, message);
    } else if (message.at("type") == "stop") {
      if (session) std::exchange(session, nullptr)->shut_down();
    } else if (session) {
      session->handle_page_message(message);
    }
  });
}

// A negative `rtp_timestamp` means that the input is no RTP payload.
[[clang::export_name("handleNetworkMessage")]] double handle_network_message(double now_ms,
                                                                             wasm::ConnectionId id,
                                                                             double rtp_timestamp) {
  const auto timestamp =
      rtp_timestamp < 0 ? std::nullopt : std::optional{static_cast<std::uint32_t>(rtp_timestamp)};
  return run_operation(now_ms, [&](TimePoint) {
    if (session) session->handle_network_message(id, timestamp, input_buffer);
  });
}

// For a service. The input is the source as "IP:PORT", followed by the datagram.
[[clang::export_name("handleDatagram")]] double handle_datagram(double now_ms,
                                                                std::size_t address_size,
                                                                bool is_tcp) {
  return run_operation(now_ms, [&](TimePoint) {
    const ByteView input = input_buffer;
    std::optional<Address> source = parse_address(to_string_view(input.first(address_size)));
    const ByteView datagram = input.subspan(address_size);
    if (!session || !source || datagram.empty() || datagram.size() > max_datagram_size) return;
    source->transport = is_tcp ? Transport::tcp : Transport::udp;
    session->handle_datagram(*source, datagram);
  });
}

[[clang::export_name("handleTimeout")]] double handle_timeout(double now_ms) {
  return run_operation(now_ms, [](TimePoint) {
    if (session) session->handle_timeout();
  });
}

}  // namespace fogrelay::wasm_player
