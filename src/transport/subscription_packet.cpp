#include "transport/subscription_packet.h"

#include <algorithm>

#include "base/invariant.h"
#include "wire/credentials.h"

namespace fogrelay::inline transport {
namespace {

constexpr std::size_t header_size = 13;
constexpr std::size_t mac_size = subscription_packet_overhead - header_size;

}  // namespace

Key128 derive_subscription_key(const ChannelKeys& channel_keys, const Ticket& ticket,
                               const Address& player_address) {
  // Messages carry an address without its transport.
  const Address endpoint{player_address.ip, player_address.port};
  const auto holder_id = to_big_endian(ticket.holder_id);
  return truncate_key(
      derive_key(channel_keys.secret, "subscription",
                 {to_big_endian(ticket.serial), to_big_endian(ticket.stripe_index),
                  to_big_endian(ticket.node_time.count()), to_big_endian(ticket.track_id.value),
                  endpoint.to_bytes(),
                  ByteView{holder_id}.first(ticket.holder_id == 0 ? 0 : holder_id.size())}));
}

std::uint64_t derive_subscription_id(const Key128& key) {
  return compute_short_mac(key, to_byte_view("id"));
}

void send_subscription_packet(Network& network, const Address& destination, PacketType type,
                              const Key128& key, std::uint32_t counter, ByteView message) {
  std::array<std::uint8_t, max_subscription_packet_size> packet{static_cast<std::uint8_t>(type)};
  const std::size_t signed_size = header_size + message.size();
  if (signed_size + mac_size > packet.size())
    return report_invariant_failure("a subscription's message fits into its packet");
  write_big_endian(&packet[1], derive_subscription_id(key));
  write_big_endian(&packet[9], counter);
  std::ranges::copy(message, &packet[header_size]);
  write_big_endian(&packet[signed_size], compute_short_mac(key, {packet.data(), signed_size}));
  network.trace_message(Direction::sent, destination, message);
  network.send(destination, {packet.data(), signed_size + mac_size}, {});
}

std::optional<SubscriptionPacket> parse_subscription_packet(ByteView datagram) {
  if (datagram.size() <= subscription_packet_overhead ||
      datagram.size() > max_subscription_packet_size) {
    return std::nullopt;
  }
  return SubscriptionPacket{
      .id = read_big_endian<std::uint64_t>(&datagram[1]),
      .counter = read_big_endian<std::uint32_t>(&datagram[9]),
      .message = datagram.subspan(header_size, datagram.size() - subscription_packet_overhead)};
}

bool verify_subscription_packet(ByteView datagram, const Key128& key) {
  const ByteView signed_bytes = datagram.first(datagram.size() - mac_size);
  return compute_short_mac(key, signed_bytes) ==
         read_big_endian<std::uint64_t>(datagram.last(mac_size).data());
}

}  // namespace fogrelay::inline transport
