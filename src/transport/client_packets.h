// How a server's driver sorts its input before the role sees it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/handshake_quota.h"
#include "wire/channel_packet.h"

namespace fogrelay::inline transport {

// What a server receives from other servers, and a scheduler from its fog nodes, has its own
// socket, and so never waits behind the requests of its clients.
[[nodiscard]] inline bool is_client_packet(std::uint8_t first_byte) {
  constexpr std::array server_types{PacketType::cookie,         PacketType::sealed_reply,
                                    PacketType::reset,          PacketType::denial,
                                    PacketType::path_challenge, PacketType::gossip,
                                    PacketType::stream_report,  PacketType::priority_sealed};
  return first_byte < stripe_packet_prefix &&
         std::ranges::count(server_types, static_cast<PacketType>(first_byte)) == 0;
}

// Returns nullopt unless `datagram` is a hello or a viewer's connect packet.
[[nodiscard]] inline std::optional<HandshakeKind> find_handshake_kind(ByteView datagram) {
  if (has_packet_type(datagram, PacketType::hello)) return HandshakeKind::hello;
  if (!channel_packet::is_viewer_connect(datagram)) return std::nullopt;
  return channel_packet::is_lease_key_id(datagram.subspan(channel_packet::lease_key_id_offset))
             ? HandshakeKind::admitted_connect
             : HandshakeKind::join_connect;
}

}  // namespace fogrelay::inline transport
