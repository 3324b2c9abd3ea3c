// The addresses of the host's network interfaces.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"

namespace fogrelay::posix {

struct InterfaceAddress {
  std::string interface_name;
  Address address;
};

// Throws std::system_error if the kernel does not list them.
[[nodiscard]] std::vector<InterfaceAddress> list_interface_addresses();

}  // namespace fogrelay::posix
