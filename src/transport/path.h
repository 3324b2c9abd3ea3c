// What a connection can carry. Both of its ends have one: see Connection and Peer.
#pragma once

#include <algorithm>

#include "wire/channel_packet.h"

namespace fogrelay::inline transport {

// Every driver carries this much. Credential fragments and site list pages rely on it.
inline constexpr std::size_t min_datagram_limit = 1150;

struct Path {
  Address address;
  std::size_t datagram_limit = max_datagram_size;  // From Network::get_datagram_limit.

  // The transport retransmits, so a loss shows only as a delay of all later datagrams.
  [[nodiscard]] bool is_reliable() const { return address.transport == Transport::tcp; }
  // Fog nodes accept a player on this transport.
  [[nodiscard]] bool can_reach_fog_nodes() const { return address.transport != Transport::tcp; }
  // The driver can send on it from Network::send_in_background.
  [[nodiscard]] bool can_send_in_background() const { return address.transport != Transport::tcp; }
  // The peer opens a socket for each destination, so this port does not lead to the others.
  [[nodiscard]] bool has_socket_per_peer() const { return address.is_browser(); }
  // The driver's handshake has proved the address.
  [[nodiscard]] bool is_validated() const { return address.is_browser(); }
  // Per datagram.
  [[nodiscard]] std::size_t get_wire_overhead() const { return address.get_wire_overhead(); }
  // A sender splits or shortens a list that would make its message larger.
  [[nodiscard]] std::size_t get_message_limit() const {
    constexpr std::size_t max_overhead = 128;  // Of a connect packet.
    return std::min(max_message_size, datagram_limit - max_overhead);
  }
};

}  // namespace fogrelay::inline transport
