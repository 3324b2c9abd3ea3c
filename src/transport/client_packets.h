// How a server's driver sorts its input before the role sees it.
#pragma once

#include <algorithm>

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

}  // namespace fogrelay::inline transport
