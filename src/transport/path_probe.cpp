#include "transport/path_probe.h"

#include <algorithm>

namespace fogrelay::inline transport {
namespace {

constexpr double padding_egress_share = 0.005;  // Fits in the default edge_margin.
constexpr double padding_burst_seconds = 2;

void send_padded(Network& network, const Address& destination, PacketType type, std::uint64_t nonce,
                 std::size_t size) {
  static constexpr std::array<std::uint8_t, max_datagram_size> padding{};
  const auto header = channel_packet::make_prefix(type, nonce);
  network.send(destination, header, ByteView{padding}.first(size - header.size()));
}

TokenBucket make_padding_limit(Bitrate egress_cap) {
  const double rate =
      std::max<double>(max_datagram_size, padding_egress_share * egress_cap.get_bytes_per_second());
  return {rate, rate * padding_burst_seconds};
}

}  // namespace

void send_path_probe(Network& network, const Address& edge, std::uint64_t nonce, std::size_t size) {
  send_padded(network, edge, PacketType::path_probe, nonce, size);
}

std::optional<std::uint64_t> parse_path_probe_reply(ByteView datagram) {
  if (!has_packet_type(datagram, PacketType::path_probe_reply) ||
      datagram.size() < path_probe_header_size) {
    return std::nullopt;
  }
  return channel_packet::read_identifier(datagram);
}

PathProbeResponder::PathProbeResponder(Network& network, Bitrate egress_cap,
                                       PaddingAllowance try_use_allowance)
    : network_(network),
      padding_limit_(make_padding_limit(egress_cap)),
      try_use_allowance_(std::move(try_use_allowance)) {}

bool PathProbeResponder::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (!has_packet_type(datagram, PacketType::path_probe)) return false;
  const std::size_t size = datagram.size();
  if (size < small_path_probe_size || size > max_datagram_size) return true;
  const bool is_padded = size > small_path_probe_size &&
                         (padding_limit_.try_consume_tokens(now, static_cast<double>(size)) ||
                          (try_use_allowance_ && try_use_allowance_(now, source)));
  send_padded(network_, source, PacketType::path_probe_reply,
              channel_packet::read_identifier(datagram), is_padded ? size : path_probe_header_size);
  return true;
}

}  // namespace fogrelay::inline transport
