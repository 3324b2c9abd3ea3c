#include "drivers/posix/address_resolver.h"

#include <fmt/format.h>
#include <netdb.h>

#include <thread>

#include "base/warning_log.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {
namespace {

NameLookup look_up_name(const NameQuery& name) {
  const addrinfo hints{.ai_family = to_socket_family(name.family), .ai_socktype = SOCK_DGRAM};
  addrinfo* first_entry = nullptr;
  if (const int error = getaddrinfo(name.host.c_str(), nullptr, &hints, &first_entry); error != 0) {
    return {.error = gai_strerror(error)};
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> entries{first_entry, freeaddrinfo};
  NameLookup lookup;
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    lookup.addresses.push_back(from_socket_address(*entry->ai_addr, Transport::udp));
    Address& address = lookup.addresses.back();
    // Debian gives the machine's own name this address. A server that listens on all addresses
    // would answer it from 127.0.0.1, and the client would not recognize the server.
    if (address.ip == parse_address("127.0.1.1:1")->ip) address = *parse_address("127.0.0.1:1");
    address.port = name.port;
  }
  return lookup;
}

}  // namespace

int to_socket_family(AddressFamily family) {
  if (family == AddressFamily::any) return AF_UNSPEC;
  return family == AddressFamily::ipv4 ? AF_INET : AF_INET6;
}

// getaddrinfo cannot be cancelled, and a node must not wait for it at its exit.
std::future<NameLookup> start_lookup_thread(const NameQuery& query) {
  std::packaged_task task{look_up_name};
  std::future<NameLookup> result = task.get_future();
  std::thread{std::move(task), query}.detach();
  return result;
}

AddressResolver create_address_resolver(const Address& bind_address, LookupStarter start_lookup,
                                        std::shared_ptr<const SilenceMonitor> input_silence) {
  const auto cache =
      std::make_shared<NameCache>(std::move(start_lookup), [bind_address](const Address& address) {
        return find_source_address(bind_address, address).has_value();
      });
  return [cache, input_silence = std::move(input_silence)](const std::string& host_port) {
    const TimePoint now = get_monotonic_time();
    return cache->find_addresses(now, host_port, input_silence && input_silence->is_silent(now));
  };
}

std::vector<Address> look_up_addresses(const std::string& host_port) {
  NameLookup lookup = look_up_name({parse_host_port(host_port).value()});
  if (!lookup.error.empty()) {
    log_warning(fmt::format("cannot resolve {}: {}", host_port, lookup.error));
  }
  return std::move(lookup.addresses);
}

}  // namespace fogrelay::posix
