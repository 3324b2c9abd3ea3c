// Resolves the sites' host names with the system's resolver, without blocking the role.
#pragma once

#include <map>

#include "base/host_port.h"
#include "drivers/portable/client_loop.h"

namespace fogrelay::portable {

// The result is a NameCache of the addresses that the device has a route to, which starts with
// `known_addresses`. Each lookup has a thread, which can outlive `loop`.
[[nodiscard]] AddressResolver create_address_resolver(
    ClientLoop& loop, const std::map<std::string, std::vector<Address>>& known_addresses);

}  // namespace fogrelay::portable
