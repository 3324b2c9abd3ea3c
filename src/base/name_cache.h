// Decides when a host name is looked up, and keeps its addresses. A driver supplies the lookups.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <future>
#include <map>

#include "base/host_port.h"
#include "base/units.h"
#include "base/warning_log.h"

namespace fogrelay::inline base {

enum class AddressFamily : std::uint8_t { any, ipv4, ipv6 };

struct NameQuery : HostPort {
  AddressFamily family = AddressFamily::any;
};

struct NameLookup {
  std::vector<Address> addresses;
  std::string error;
};

// Must not block, and neither must the destructor of its result.
using LookupStarter = std::function<std::future<NameLookup>(const NameQuery& query)>;

// Repeats a lookup after 30 s, and keeps the last addresses while DNS fails. It repeats it after
// 2 s if no address has a route, or if no server answers, as behind a captive portal. If such a
// lookup is slow, it also asks for each address family separately.
class NameCache {
 public:
  NameCache(LookupStarter start_lookup, std::function<bool(const Address&)> has_route)
      : start_lookup_(std::move(start_lookup)), has_route_(std::move(has_route)) {}

  // `addresses` apply until a lookup of `host_port` succeeds.
  void set_addresses(const std::string& host_port, std::vector<Address> addresses) {
    entries_[host_port].addresses = std::move(addresses);
  }

  // Returns the latest known addresses that have a route, and starts the lookups that are due.
  [[nodiscard]] std::vector<Address> find_addresses(TimePoint now, const std::string& host_port,
                                                    bool are_servers_silent) {
    if (const std::optional<Address> literal = parse_address(host_port)) {
      return has_route_(*literal) ? std::vector{*literal} : std::vector<Address>{};
    }
    const std::optional<HostPort> name = parse_host_port(host_port);
    if (!name) return {};
    Entry& entry = entries_[host_port];
    collect_results(now, host_port, entry);
    std::vector<Address> routed = entry.addresses;
    std::erase_if(routed, std::not_fn(std::cref(has_route_)));
    if (routed.empty() && !entry.addresses.empty()) {
      report_failure(now, host_port, entry, "no route to " + format_address(entry.addresses[0]));
    }
    const bool needs_answer = routed.empty() || are_servers_silent;
    if (!entry.lookup.valid() &&
        now > entry.lookup_time + (needs_answer ? retry_interval : refresh_interval)) {
      entry.lookup = start_lookup_({*name});
      entry.family_lookup_time = now + family_lookup_delay;
    } else if (entry.lookup.valid() && needs_answer && now >= entry.family_lookup_time) {
      start_family_lookups(now, *name, entry);
    }
    return routed;
  }

 private:
  static constexpr Duration refresh_interval = 30s;
  static constexpr Duration retry_interval = 2s;
  static constexpr Duration family_lookup_delay = 300ms;
  static constexpr Duration warning_interval = 1min;

  struct Entry {
    std::vector<Address> addresses;
    std::future<NameLookup> lookup;  // Of both families.
    std::map<AddressFamily, std::future<NameLookup>> family_lookups;
    TimePoint family_lookup_time = infinite_future;
    TimePoint lookup_time = infinite_past;
    TimePoint warning_time = infinite_past;
  };

  static bool is_ready(const std::future<NameLookup>& lookup) {
    return lookup.valid() && lookup.wait_for(0s) == std::future_status::ready;
  }

  // A lookup of both families ends only with its slower answer. Each family has at most one lookup
  // of its own in progress.
  void start_family_lookups(TimePoint now, const HostPort& name, Entry& entry) {
    entry.family_lookup_time = now + retry_interval;
    // Only a default route leads to these documentation addresses. Nothing is sent to them.
    for (const auto& [family, text] : {std::pair{AddressFamily::ipv4, "192.0.2.1:1"},
                                       std::pair{AddressFamily::ipv6, "[2001:db8::1]:1"}}) {
      std::future<NameLookup>& lookup = entry.family_lookups[family];
      if (!lookup.valid() && has_route_(parse_address(text).value())) {
        lookup = start_lookup_({name, family});
      }
    }
  }

  static void collect_results(TimePoint now, const std::string& host_port, Entry& entry) {
    for (auto& [family, lookup] : entry.family_lookups) {
      if (is_ready(lookup)) replace_family_addresses(lookup.get().addresses, entry);
    }
    if (!is_ready(entry.lookup)) return;
    entry.lookup_time = now;
    NameLookup result = entry.lookup.get();
    if (result.addresses.empty()) return report_failure(now, host_port, entry, result.error);
    // This result has the host's preferred order, so it replaces those of single families.
    entry.addresses = std::move(result.addresses);
    entry.family_lookups.clear();
  }

  // An unchanged answer keeps the order, because a new order restarts connections.
  static void replace_family_addresses(const std::vector<Address>& addresses, Entry& entry) {
    if (addresses.empty()) return;
    std::erase_if(entry.addresses, [&](const Address& address) {
      return address.is_ipv4() == addresses.front().is_ipv4() &&
             std::ranges::count(addresses, address) == 0;
    });
    for (const Address& address : addresses) {
      if (std::ranges::count(entry.addresses, address) == 0) entry.addresses.push_back(address);
    }
  }

  static void report_failure(TimePoint now, const std::string& host_port, Entry& entry,
                             std::string_view cause) {
    if (now < entry.warning_time + warning_interval) return;
    entry.warning_time = now;
    log_warning(fmt::format("cannot resolve {}: {}", host_port, cause));
  }

  LookupStarter start_lookup_;
  std::function<bool(const Address&)> has_route_;
  std::map<std::string, Entry> entries_;
};

}  // namespace fogrelay::inline base
