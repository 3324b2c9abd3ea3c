// Resolves the sites' host names with the system's resolver, without blocking the role.
#pragma once

#include <map>

#include "base/host_port.h"
#include "drivers/portable/client_loop.h"

namespace fogrelay::portable {

// The result returns the addresses that the device has a route to. It starts with
// `known_addresses`, repeats a lookup after 30 s, or after 2 s while no server can be reached, and
// keeps the last addresses while DNS fails. The destructor of `loop` waits for a running lookup.
[[nodiscard]] AddressResolver create_address_resolver(
    ClientLoop& loop, const std::map<std::string, std::vector<Address>>& known_addresses);

}  // namespace fogrelay::portable
