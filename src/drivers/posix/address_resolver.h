// Resolves host names in the background, so that no role waits for DNS.
#pragma once

#include "base/name_cache.h"
#include "drivers/posix/silence_monitor.h"

namespace fogrelay::posix {

// AF_UNSPEC, AF_INET or AF_INET6.
[[nodiscard]] int to_socket_family(AddressFamily family);

// Uses getaddrinfo, on a thread that can outlive the result.
[[nodiscard]] std::future<NameLookup> start_lookup_thread(const NameQuery& query);

// The result is a NameCache of the addresses that a socket bound to `bind_address` has a route to.
// `input_silence` tells it when no server answers.
[[nodiscard]] AddressResolver create_address_resolver(
    const Address& bind_address, LookupStarter start_lookup = start_lookup_thread,
    std::shared_ptr<const SilenceMonitor> input_silence = nullptr);

// Blocks until `host_port` is resolved. If that fails, logs a warning and returns no address.
[[nodiscard]] std::vector<Address> look_up_addresses(const std::string& host_port);

}  // namespace fogrelay::posix
