// Further sockets on the port of a node's socket. Threads that share one socket contend for its
// counters in each send call, and for its queue in each receive call.
#pragma once

#include <functional>
#include <vector>

#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {

// Returns true if a datagram that starts with `first_byte` belongs to a client.
using ClientPacketTest = std::function<bool(std::uint8_t first_byte)>;

// Returns `thread_count` sockets, and one more that only sends. With `is_client_packet`, each
// source address has one of the former for its client packets. `node_socket` gets all other
// datagrams. Throws std::system_error.
[[nodiscard]] std::vector<UdpSocket> open_socket_group(const UdpSocket& node_socket,
                                                       std::size_t thread_count,
                                                       const ClientPacketTest& is_client_packet);

}  // namespace fogrelay::posix
