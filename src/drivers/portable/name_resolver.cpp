#include "drivers/portable/name_resolver.h"

#include <boost/asio/ip/udp.hpp>
#include <thread>

#include "base/name_cache.h"
#include "drivers/portable/clock.h"

namespace fogrelay::portable {
namespace {

using asio::ip::udp;

NameLookup look_up_name(const NameQuery& query) {
  asio::io_context context;
  udp::resolver resolver{context};
  const std::string port = std::to_string(query.port);
  const udp protocol = query.family == AddressFamily::ipv4 ? udp::v4() : udp::v6();
  constexpr auto flags = udp::resolver::numeric_service;
  ErrorCode error;
  NameLookup lookup;
  for (const auto& result : query.family == AddressFamily::any
                                ? resolver.resolve(query.host, port, flags, error)
                                : resolver.resolve(protocol, query.host, port, flags, error)) {
    lookup.addresses.push_back(to_address(result.endpoint()));
  }
  if (error) lookup.error = error.message();
  return lookup;
}

// async_resolve would run all lookups in turn on one thread, and join it in the context's
// destructor. A detached thread needs the library to stay loaded: ELF builds link with -z nodelete,
// and dyld unloads no image with thread-local variables.
std::future<NameLookup> start_lookup_thread(const NameQuery& query) {
#ifdef _WIN32
  HMODULE module = nullptr;
  GetModuleHandleExA(GET_MODULE_HANDLE_EX_FLAG_PIN | GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS,
                     reinterpret_cast<LPCSTR>(&look_up_name), &module);
#endif
  std::packaged_task<NameLookup(const NameQuery&)> task{look_up_name};
  std::future<NameLookup> result = task.get_future();
  std::thread{std::move(task), query}.detach();
  return result;
}

}  // namespace

AddressResolver create_address_resolver(
    ClientLoop& loop, const std::map<std::string, std::vector<Address>>& known_addresses) {
  const auto has_route = [&loop](const Address& address) {
    ErrorCode error;  // Connecting a UDP socket sends nothing.
    udp::socket{loop.get_context()}.connect(to_endpoint<udp>(address), error);
    return !error;
  };
  const auto cache = std::make_shared<NameCache>(start_lookup_thread, has_route);
  for (const auto& [host_port, addresses] : known_addresses)
    cache->set_addresses(host_port, addresses);
  return [cache, &loop](const std::string& host_port) {
    return cache->find_addresses(get_monotonic_time(), host_port, loop.is_silent());
  };
}

}  // namespace fogrelay::portable
