#include "drivers/posix/socket_network.h"

#include <linux/filter.h>

#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {
namespace {

// Makes the first socket of an SO_REUSEPORT group the only one that receives.
bool select_first_socket(int descriptor) {
  sock_filter return_zero{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{.len = 1, .filter = &return_zero};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

}  // namespace

// A node binds its socket without SO_REUSEPORT, so a second process on the port still fails.
SocketNetwork::SocketNetwork(const UdpSocket& socket) : socket_(socket) {
  if (!set_socket_option(socket.get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1)) return;
  try {
    // Nobody reads it, so its receive buffer would only collect ICMP errors.
    own_socket_.emplace(socket.get_local_address(),
                        UdpSocketOptions{.receive_buffer_size = 0,
                                         .shares_port = true,
                                         .reports_send_errors = true,
                                         .avoids_fragments = true,
                                         .called_addresses = socket.get_called_addresses()});
  } catch (const std::system_error&) {
    return;  // The node's socket is only slower.
  }
  if (!select_first_socket(socket.get_descriptor())) own_socket_.reset();
}

}  // namespace fogrelay::posix
