// Ports that one process chooses, and that other processes bind later.
#pragma once

#include <vector>

#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {

// Throws std::system_error, naming `address`, if it cannot be bound for both UDP and TCP.
void check_port_availability(const Address& address);

// Consecutive ports that are free for UDP and TCP on every IPv4 address. They are below the
// ephemeral range, so no client socket takes one, and no other process's reservation overlaps them.
class PortReservation {
 public:
  // Throws std::system_error if it finds no `port_count` free ports.
  explicit PortReservation(std::uint32_t port_count);

  [[nodiscard]] std::uint16_t get_port(std::uint32_t index) const {
    return static_cast<std::uint16_t>(first_port_ + index);
  }

 private:
  void reserve_ports(std::uint32_t port_count);

  std::uint32_t first_port_ = 0;
  std::vector<FileDescriptor> block_locks_;
};

}  // namespace fogrelay::posix
