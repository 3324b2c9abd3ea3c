// Feeds the WebRTC endpoint datagrams from addresses that never complete a handshake, and checks
// that it neither amplifies them nor keeps more than its limit. Each datagram follows a byte that
// selects its source and the elapsed time, and its size in two bytes.
#include <map>

#include "drivers/webrtc/endpoint.h"
#include "drivers/webrtc/stun.h"
#include "support/recording_network.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t max_cookieless_count = 2;
constexpr std::size_t prefix_size = 3;

struct IdleRole final : Node {
  void handle_datagram(TimePoint /*now*/, const Address& source, ByteView /*datagram*/) override {
    if (source.transport == Transport::webrtc) __builtin_trap();
  }
  bool reserve_upload(TimePoint /*now*/, std::size_t /*size*/, TrafficClass kind) override {
    if (kind != TrafficClass::unauthenticated) __builtin_trap();
    return true;
  }
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}
};

struct HandshakeLimitCheck final : MetricSink {
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    if (name == "webrtc_pending_handshakes" && value > max_cookieless_count) __builtin_trap();
  }
};

// The fuzzer cannot find a valid MESSAGE-INTEGRITY by itself.
Bytes write_binding_request(ByteView username_suffix) {
  constexpr std::uint16_t username_type = 0x0006;
  StunWriter writer{StunType::request, {}};
  writer.add_attribute(username_type,
                       to_byte_view(std::string{"fogr"}.append(to_string_view(username_suffix))));
  const ByteView message = writer.finish_message(ice_password);
  return {message.begin(), message.end()};
}

void feed_endpoint(ByteView input) {
  RecordingNetwork network;
  IdleRole role;
  const auto endpoint = create_endpoint({.max_handshake_count = 4 * max_cookieless_count,
                                         .execute_task = [](HandshakeTask task) { task(); },
                                         .introduces_browsers = true},
                                        network);
  endpoint->set_role(role);
  TimePoint now{100s};
  std::map<Address, std::ptrdiff_t> balances;  // Received less sent bytes.
  while (input.size() >= prefix_size) {
    const std::uint8_t selector = input[0];
    const std::size_t size = std::min(
        input.size() - prefix_size, read_big_endian<std::uint16_t>(&input[1]) % max_datagram_size);
    const ByteView bytes = input.subspan(prefix_size, size);
    input = input.subspan(prefix_size + size);
    const Bytes datagram =
        (selector & 4U) != 0 ? write_binding_request(bytes) : Bytes{bytes.begin(), bytes.end()};
    const Address source = Address::from_ipv4(1, 1 + (selector & 3U));
    endpoint->handle_datagram(now, source, datagram);
    endpoint->handle_timeout(now += 1ms + (selector >> 3U) * 200ms);

    std::ptrdiff_t& balance = balances[source];
    balance += std::ssize(datagram);
    const std::vector<SentDatagram> replies = network.take_datagrams();
    for (const SentDatagram& reply : replies) {
      balance -= std::ssize(reply.bytes);
      if (reply.destination != source || balance < 0) __builtin_trap();
    }
    if (replies.size() > 1) __builtin_trap();
    HandshakeLimitCheck check;
    endpoint->collect_metrics(check);
  }
}

}  // namespace
}  // namespace fogrelay::webrtc

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fogrelay::webrtc::feed_endpoint({data, size});
  return 0;
}
