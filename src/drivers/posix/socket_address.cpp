#include "drivers/posix/socket_address.h"

#include <fmt/format.h>

#include "base/address_scope.h"
#include "drivers/posix/file_descriptor.h"

namespace fogrelay::posix {

Address get_wildcard_address(std::uint16_t port) {
  const FileDescriptor probe{socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  return !probe.is_open() && errno == EAFNOSUPPORT ? Address::from_ipv4(0, port)
                                                   : Address{.port = port};
}

SocketAddress to_socket_address(const Address& address, int family) {
  SocketAddress result{};
  if (family == AF_INET) {
    result.ipv4.sin_family = AF_INET;
    result.ipv4.sin_port = htons(address.port);
    result.ipv4.sin_addr.s_addr = htonl(address.get_ipv4());
  } else {
    result.ipv6.sin6_family = AF_INET6;
    result.ipv6.sin6_port = htons(address.port);
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return result;
}

Address from_socket_address(const SocketAddress& address, Transport transport) {
  Address result;
  if (address.generic.sa_family == AF_INET) {
    result = Address::from_ipv4(ntohl(address.ipv4.sin_addr.s_addr), ntohs(address.ipv4.sin_port));
  } else {
    std::memcpy(result.ip.data(), &address.ipv6.sin6_addr, result.ip.size());
    result.port = ntohs(address.ipv6.sin6_port);
  }
  result.transport = transport;
  return result;
}

Address from_socket_address(const sockaddr& address, Transport transport) {
  SocketAddress copy{.generic = address};
  std::memcpy(&copy, &address, copy.get_size());
  return from_socket_address(copy, transport);
}

Address bind_socket(int descriptor, const Address& address) {
  if (!address.is_ipv4()) set_socket_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  const std::string operation =
      fmt::format("cannot bind {} {}", address.transport == Transport::udp ? "UDP" : "TCP",
                  format_address(address));
  SocketAddress socket_address = to_socket_address(address, get_address_family(address));
  socklen_t size = socket_address.get_size();
  check_system_call(bind(descriptor, &socket_address.generic, size), operation);
  check_system_call(getsockname(descriptor, &socket_address.generic, &size), operation);
  return from_socket_address(socket_address, address.transport);
}

std::optional<Address> find_source_address(Address local_address, const Address& destination) {
  if (local_address.is_ipv4() != destination.is_ipv4() && local_address.ip != Address{}.ip) {
    return std::nullopt;
  }
  const int family = get_address_family(destination);
  const FileDescriptor probe{socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  SocketAddress address = to_socket_address(destination, family);
  socklen_t size = address.get_size();
  if (connect(probe.get_value(), &address.generic, size) < 0 ||
      getsockname(probe.get_value(), &address.generic, &size) < 0) {
    return std::nullopt;
  }
  if (is_wildcard_address(local_address)) {
    local_address.ip = from_socket_address(address, Transport::udp).ip;
  }
  return local_address;
}

bool set_socket_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

}  // namespace fogrelay::posix
