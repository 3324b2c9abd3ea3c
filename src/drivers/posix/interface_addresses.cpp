#include "drivers/posix/interface_addresses.h"

#include <ifaddrs.h>

#include <memory>

#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {

std::vector<InterfaceAddress> list_interface_addresses() {
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* address = entry->ifa_addr;
    if (address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6))
      addresses.push_back({entry->ifa_name, from_socket_address(*address, Transport::udp)});
  }
  return addresses;
}

}  // namespace fogrelay::posix
