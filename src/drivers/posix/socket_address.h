// Conversion between Address and the socket API.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <optional>

#include "base/address.h"

namespace fogrelay::posix {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6);
  }
};

[[nodiscard]] inline int get_address_family(const Address& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}
// All addresses of this host: "[::]", or "0.0.0.0" on a kernel without IPv6.
[[nodiscard]] Address get_wildcard_address(std::uint16_t port);
// `family` is that of the socket. An AF_INET6 socket takes IPv4-mapped addresses.
[[nodiscard]] SocketAddress to_socket_address(const Address& address, int family);
[[nodiscard]] Address from_socket_address(const SocketAddress& address, Transport transport);
// `address` must refer to a whole sockaddr_in or sockaddr_in6.
[[nodiscard]] Address from_socket_address(const sockaddr& address, Transport transport);
// Binds `descriptor` and returns its address. Throws std::system_error, naming `address`.
Address bind_socket(int descriptor, const Address& address);
// Replaces a wildcard IP address in `local_address` with the source address of the route to
// `destination`. Returns nullopt if a socket bound to `local_address` has no such route. Sends
// nothing.
[[nodiscard]] std::optional<Address> find_source_address(Address local_address,
                                                         const Address& destination);
[[nodiscard]] inline Address get_source_address(Address local_address, const Address& destination) {
  return find_source_address(local_address, destination).value_or(local_address);
}
// Returns false if the kernel refuses the option.
bool set_socket_option(int descriptor, int level, int name, int value);

// The value of a received control message.
template <typename Value>
std::optional<Value> find_control_value(msghdr& message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof(value));
    return value;
  }
  return std::nullopt;
}

}  // namespace fogrelay::posix
