// Resolves host names in the background, so that no role waits for DNS.
#pragma once

#include <future>

#include "base/host_port.h"
#include "drivers/posix/silence_monitor.h"

namespace fogrelay::posix {

struct NameLookup {
  std::vector<Address> addresses;
  std::string error;
};

struct NameQuery : HostPort {
  int family = 0;  // AF_UNSPEC, AF_INET or AF_INET6.
};

// Must not block.
using LookupStarter = std::function<std::future<NameLookup>(const NameQuery& query)>;
// Uses getaddrinfo, on a thread that can outlive the result.
[[nodiscard]] std::future<NameLookup> start_lookup_thread(const NameQuery& query);

// The result returns the addresses that a socket bound to `bind_address` has a route to. It repeats
// a lookup after 30 s, and keeps the last addresses while DNS fails. It does so after 2 s if the
// lookup has failed, or if `input_silence` shows that no server answers, as behind a captive
// portal. While a name has no address and its lookup is slow, it asks for each address family
// separately.
[[nodiscard]] AddressResolver create_address_resolver(
    const Address& bind_address, LookupStarter start_lookup = start_lookup_thread,
    std::shared_ptr<const SilenceMonitor> input_silence = nullptr);

// Blocks until `host_port` is resolved. If that fails, logs a warning and returns no address.
[[nodiscard]] std::vector<Address> look_up_addresses(const std::string& host_port);

}  // namespace fogrelay::posix
