#include "drivers/portable/name_resolver.h"

#include <boost/asio/ip/udp.hpp>

#include "drivers/portable/clock.h"

namespace fogrelay::portable {
namespace {

using asio::ip::udp;

constexpr Duration refresh_interval = 30s;
constexpr Duration retry_interval = 2s;

struct NameCache : std::enable_shared_from_this<NameCache> {
  struct Entry {
    std::vector<Address> addresses;
    TimePoint lookup_time = infinite_past;
    bool is_lookup_running = false;
  };

  explicit NameCache(ClientLoop& client_loop) : loop(client_loop), resolver(loop.get_context()) {}

  std::vector<Address> find_addresses(const std::string& host_port) {
    Entry& entry = entries[host_port];
    const std::optional<Address> literal = parse_address(host_port);
    std::vector<Address> addresses = literal ? std::vector{*literal} : entry.addresses;
    std::erase_if(addresses, [this](const Address& address) { return !has_route(address); });
    const Duration interval =
        addresses.empty() || loop.is_silent() ? retry_interval : refresh_interval;
    const std::optional<HostPort> name = parse_host_port(host_port);
    if (!literal && name && !entry.is_lookup_running &&
        get_monotonic_time() > entry.lookup_time + interval) {
      start_lookup(*name, entry);
    }
    return addresses;
  }

  // Connecting a UDP socket sends nothing.
  bool has_route(const Address& address) {
    ErrorCode error;
    udp::socket{resolver.get_executor()}.connect(to_endpoint<udp>(address), error);
    return !error;
  }

  void start_lookup(const HostPort& name, Entry& entry) {
    entry.is_lookup_running = true;
    resolver.async_resolve(name.host, std::to_string(name.port), udp::resolver::numeric_service,
                           [self = shared_from_this(), &entry](
                               ErrorCode error, const udp::resolver::results_type& results) {
                             entry.is_lookup_running = false;
                             entry.lookup_time = get_monotonic_time();
                             if (error) return;
                             entry.addresses.clear();
                             for (const auto& result : results)
                               entry.addresses.push_back(to_address(result.endpoint()));
                           });
  }

  ClientLoop& loop;
  udp::resolver resolver;
  std::map<std::string, Entry> entries;
};

}  // namespace

AddressResolver create_address_resolver(
    ClientLoop& loop, const std::map<std::string, std::vector<Address>>& known_addresses) {
  const auto cache = std::make_shared<NameCache>(loop);
  for (const auto& [host_port, addresses] : known_addresses)
    cache->entries[host_port].addresses = addresses;
  return [cache](const std::string& host_port) { return cache->find_addresses(host_port); };
}

}  // namespace fogrelay::portable
