// Resolves host names in the background, so that no role waits for DNS.
#pragma once

#include <future>

#include "base/host_port.h"

namespace fogrelay::posix {

struct NameLookup {
  std::vector<Address> addresses;
  std::string error;
};

// Must not block.
using LookupStarter = std::function<std::future<NameLookup>(const HostPort& name)>;
// Uses getaddrinfo, on a thread that can outlive the result.
[[nodiscard]] std::future<NameLookup> start_lookup_thread(const HostPort& name);

// The result returns the addresses that a socket bound to `bind_address` has a route to. It repeats
// a lookup after 30 s, or 2 s after a failure, and keeps the last addresses while DNS fails.
[[nodiscard]] AddressResolver create_address_resolver(
    const Address& bind_address, LookupStarter start_lookup = start_lookup_thread);

// Blocks until `host_port` is resolved. If that fails, logs a warning and returns no address.
[[nodiscard]] std::vector<Address> look_up_addresses(const std::string& host_port);

}  // namespace fogrelay::posix
