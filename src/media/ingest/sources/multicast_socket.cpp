#include "media/ingest/sources/multicast_socket.h"

#include <fmt/format.h>
#include <net/if.h>

#include "drivers/posix/interface_addresses.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::ingest {
namespace {

// Returns 0 if no interface has `address`.
unsigned find_interface_with_address(const Address& address) {
  for (const posix::InterfaceAddress& entry : posix::list_interface_addresses()) {
    if (entry.address.ip == address.ip) return if_nametoindex(entry.interface_name.c_str());
  }
  return 0;
}

unsigned get_interface_index(const std::string& name_or_address) {
  const auto address = parse_ip_address(name_or_address);
  const unsigned index =
      address ? find_interface_with_address(*address) : if_nametoindex(name_or_address.c_str());
  if (index == 0) {
    throw std::runtime_error(
        fmt::format("the input's network interface \"{}\" does not exist", name_or_address));
  }
  return index;
}

sockaddr_storage to_socket_storage(const Address& address) {
  const posix::SocketAddress socket_address =
      posix::to_socket_address(address, posix::get_address_family(address));
  sockaddr_storage storage{};
  std::memcpy(&storage, &socket_address, socket_address.get_size());
  return storage;
}

}  // namespace

posix::UdpSocket open_multicast_socket(const SourceUrl& url) {
  // With index 0, the route to the group determines the interface.
  const unsigned interface_index =
      url.multicast_interface.empty() ? 0 : get_interface_index(url.multicast_interface);
  posix::UdpSocket socket(
      url.address,
      {.shares_port = true, .reuses_address = true, .interface_index = interface_index});
  const int level = url.address.is_ipv4() ? IPPROTO_IP : IPPROTO_IPV6;
  // By default, Linux also delivers what other sockets have joined.
  posix::set_socket_option(socket.get_descriptor(), level,
                           url.address.is_ipv4() ? IP_MULTICAST_ALL : IPV6_MULTICAST_ALL, 0);
  const auto join_group = [&](int option, const auto& request) {
    posix::check_system_call(
        setsockopt(socket.get_descriptor(), level, option, &request, sizeof(request)),
        fmt::format("cannot join multicast group {}{}", format_address(url.address),
                    interface_index == 0 ? " without ?interface=NAME" : ""));
  };
  const sockaddr_storage group = to_socket_storage(url.address);
  if (url.sources.empty()) {
    join_group(MCAST_JOIN_GROUP, group_req{interface_index, group});
  }
  for (const Address& source : url.sources) {
    join_group(MCAST_JOIN_SOURCE_GROUP,
               group_source_req{interface_index, group, to_socket_storage(source)});
  }
  return socket;
}

}  // namespace fogrelay::ingest
