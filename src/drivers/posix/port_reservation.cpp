#include "drivers/posix/port_reservation.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <system_error>

#include "base/random.h"
#include "drivers/posix/tcp_transport.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {
namespace {

constexpr std::uint32_t min_port = 10'081;  // Browsers refuse 10080.
constexpr std::uint32_t range_size = 30'000 - min_port;
constexpr std::uint32_t port_block_size = 16;
constexpr int max_attempt_count = 20;

// A free port may belong to a server that has not started yet, or is restarting.
// Throws std::system_error if the block of `port` is locked.
FileDescriptor lock_port_block(std::uint32_t port) {
  FileDescriptor descriptor{
      check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  sockaddr_un address{.sun_family = AF_UNIX};  // An abstract name, which ends with the process.
  fmt::format_to(&address.sun_path[1], "fogrelay-ports-{}", port / port_block_size);
  check_system_call(
      bind(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      fmt::format("cannot reserve port {}", port));
  return descriptor;
}

}  // namespace

void check_port_availability(const Address& address) {
  const UdpSocket udp_probe{address};
  TcpTransport{0}.start_listening(address);
}

PortReservation::PortReservation(std::uint32_t port_count) {
  if (port_count >= range_size) {
    throw std::system_error{std::make_error_code(std::errc::address_not_available),
                            fmt::format("cannot reserve {} of {} ports", port_count, range_size)};
  }
  Random random{generate_system_seed()};
  for (int attempt_count = 1;; ++attempt_count) {
    first_port_ = min_port +
                  static_cast<std::uint32_t>(random.generate_integer() % (range_size - port_count));
    try {
      reserve_ports(port_count);
      return;
    } catch (const std::system_error&) {
      if (attempt_count == max_attempt_count) throw;
    }
  }
}

void PortReservation::reserve_ports(std::uint32_t port_count) {
  block_locks_.clear();
  for (std::uint32_t index = 0; index < port_count; ++index) {
    const Address wildcard = Address::from_ipv4(0, get_port(index));
    if (index == 0 || wildcard.port % port_block_size == 0)
      block_locks_.push_back(lock_port_block(wildcard.port));
    check_port_availability(wildcard);
  }
}

}  // namespace fogrelay::posix
