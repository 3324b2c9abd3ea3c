#include "drivers/posix/address_resolver.h"

#include <fmt/format.h>
#include <netdb.h>

#include <map>
#include <thread>

#include "base/warning_log.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {
namespace {

constexpr Duration refresh_interval = 30s;
constexpr Duration retry_interval = 2s;
constexpr Duration family_lookup_delay = 300ms;
constexpr Duration warning_interval = 1min;

NameLookup look_up_name(const NameQuery& name) {
  const addrinfo hints{.ai_family = name.family, .ai_socktype = SOCK_DGRAM};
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

bool is_ready(const std::future<NameLookup>& lookup) {
  return lookup.valid() && lookup.wait_for(0s) == std::future_status::ready;
}

// The addresses of one "HOST:PORT" text.
class CacheEntry {
 public:
  explicit CacheEntry(std::string text) : text_(std::move(text)) {
    if (const std::optional<Address> address = parse_address(text_)) {
      addresses_ = {*address};
    } else {
      name_ = parse_host_port(text_);
    }
  }

  std::vector<Address> find_routed_addresses(TimePoint now, const Address& bind_address,
                                             const LookupStarter& start_lookup,
                                             bool are_servers_silent) {
    for (std::future<NameLookup>& lookup : family_lookups_) {
      if (is_ready(lookup)) add_family_addresses(lookup.get().addresses);
    }
    if (is_ready(lookup_)) finish_lookup(now);
    std::vector<Address> routed = addresses_;
    std::erase_if(routed, [&](const Address& address) {
      return !find_source_address(bind_address, address);
    });
    if (!name_) return routed;
    if (routed.empty() && !addresses_.empty()) {
      report_failure(now, fmt::format("no route from {} to {}", format_address(bind_address),
                                      format_address(addresses_.front())));
    }
    const bool needs_answer = routed.empty() || are_servers_silent;
    if (!lookup_.valid() &&
        now - lookup_time_ > (needs_answer ? retry_interval : refresh_interval)) {
      lookup_ = start_lookup({*name_, AF_UNSPEC});
      family_lookup_time_ = now + family_lookup_delay;
    } else if (lookup_.valid() && needs_answer && now >= family_lookup_time_) {
      family_lookup_time_ = infinite_future;
      start_family_lookups(*name_, bind_address, start_lookup);
    }
    return routed;
  }

 private:
  // A lookup of both families ends only with its slower answer. Its result has the host's preferred
  // order, so it replaces these.
  void start_family_lookups(const HostPort& name, const Address& bind_address,
                            const LookupStarter& start_lookup) {
    family_lookups_.clear();
    // Only a default route leads to these documentation addresses. Nothing is sent to them.
    for (const char* text : {"192.0.2.1:1", "[2001:db8::1]:1"}) {
      const Address address = parse_address(text).value();
      if (find_source_address(bind_address, address)) {
        family_lookups_.push_back(start_lookup({name, get_address_family(address)}));
      }
    }
  }

  void add_family_addresses(const std::vector<Address>& addresses) {
    if (addresses.empty()) return;
    std::erase_if(addresses_, [&](const Address& address) {
      return address.is_ipv4() == addresses.front().is_ipv4();
    });
    addresses_.insert(addresses_.end(), addresses.begin(), addresses.end());
  }

  void finish_lookup(TimePoint now) {
    lookup_time_ = now;
    NameLookup lookup = lookup_.get();
    if (lookup.addresses.empty()) return report_failure(now, lookup.error);
    addresses_ = std::move(lookup.addresses);
    family_lookups_.clear();
  }

  void report_failure(TimePoint now, std::string_view cause) {
    if (now - warning_time_ < warning_interval) return;
    warning_time_ = now;
    log_warning(fmt::format("cannot resolve {}: {}", text_, cause));
  }

  std::string text_;
  std::optional<HostPort> name_;
  std::vector<Address> addresses_;
  std::future<NameLookup> lookup_;
  std::vector<std::future<NameLookup>> family_lookups_;
  TimePoint family_lookup_time_ = infinite_future;
  TimePoint lookup_time_ = infinite_past;
  TimePoint warning_time_ = infinite_past;
};

}  // namespace

// getaddrinfo cannot be cancelled, and a node must not wait for it at its exit.
std::future<NameLookup> start_lookup_thread(const NameQuery& query) {
  std::packaged_task task{look_up_name};
  std::future<NameLookup> result = task.get_future();
  std::thread{std::move(task), query}.detach();
  return result;
}

AddressResolver create_address_resolver(const Address& bind_address, LookupStarter start_lookup,
                                        std::shared_ptr<const SilenceMonitor> input_silence) {
  return [bind_address, start_lookup = std::move(start_lookup),
          input_silence = std::move(input_silence),
          cache =
              std::make_shared<std::map<std::string, CacheEntry>>()](const std::string& host_port) {
    CacheEntry& entry = cache->try_emplace(host_port, host_port).first->second;
    const TimePoint now = get_monotonic_time();
    return entry.find_routed_addresses(now, bind_address, start_lookup,
                                       input_silence && input_silence->is_silent(now));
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
