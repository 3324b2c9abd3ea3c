#include "fog_service/port_mapper.h"

#include <fmt/format.h>
#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <natpmp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <memory>
#include <stdexcept>

#include "runtime/clock.h"

namespace fogrelay {
namespace {

// A mapping that outlives a crashed node expires after this time.
constexpr std::chrono::seconds mapping_lifetime = 1h;
constexpr Duration retry_interval = 60s;
constexpr Duration response_timeout = 2s;

// These two return the granted lifetime, and throw std::runtime_error. A `lifetime` of zero
// removes the mapping.
std::chrono::seconds request_upnp_mapping(std::uint16_t port, std::chrono::seconds lifetime) {
  const std::unique_ptr<UPNPDev, decltype(&freeUPNPDevlist)> devices{
      upnpDiscover(response_timeout / 1ms, nullptr, "", UPNP_LOCAL_PORT_ANY, 0, 2, nullptr),
      freeUPNPDevlist};
  UPNPUrls urls{};
  const std::unique_ptr<UPNPUrls, decltype(&FreeUPNPUrls)> urls_owner{&urls, FreeUPNPUrls};
  IGDdatas gateway{};
  std::array<char, 64> local_ip{};
  // 1 is a connected gateway, and 2 one that does not report a connection.
  const int gateway_kind =
      UPNP_GetValidIGD(devices.get(), &urls, &gateway, local_ip.data(), local_ip.size());
  if (gateway_kind != 1 && gateway_kind != 2) throw std::runtime_error("no UPnP gateway answered");

  const std::string port_text = std::to_string(port);
  const char* service = gateway.first.servicetype;
  const int result =
      lifetime == 0s
          ? UPNP_DeletePortMapping(urls.controlURL, service, port_text.c_str(), "UDP", nullptr)
          : UPNP_AddPortMapping(urls.controlURL, service, port_text.c_str(), port_text.c_str(),
                                local_ip.data(), "fogrelay", "UDP", nullptr,
                                std::to_string(lifetime.count()).c_str());
  if (result != UPNPCOMMAND_SUCCESS) {
    throw std::runtime_error(fmt::format("the UPnP gateway refused with error {}", result));
  }
  return lifetime;
}

std::chrono::seconds request_nat_pmp_mapping(std::uint16_t port, std::chrono::seconds lifetime) {
  natpmp_t client{};
  int result = initnatpmp(&client, 0, 0);
  const std::unique_ptr<natpmp_t, decltype(&closenatpmp)> client_owner{&client, closenatpmp};
  if (result == 0) {
    result =
        sendnewportmappingrequest(&client, NATPMP_PROTOCOL_UDP, port, lifetime == 0s ? 0 : port,
                                  static_cast<std::uint32_t>(lifetime.count()));
  }
  natpmpresp_t response{};
  if (result >= 0) result = NATPMP_TRYAGAIN;
  for (const TimePoint deadline = get_monotonic_time() + response_timeout;
       result == NATPMP_TRYAGAIN && get_monotonic_time() < deadline;) {
    pollfd descriptor{.fd = client.s, .events = POLLIN};
    poll(&descriptor, 1, 100);
    result = readnatpmpresponseorretry(&client, &response);
  }
  if (result != 0) {
    throw std::runtime_error(
        fmt::format("the default gateway granted no NAT-PMP mapping (error {})", result));
  }
  return std::chrono::seconds{response.pnu.newportmapping.lifetime};
}

std::chrono::seconds request_mapping(PortMappingProtocol protocol, std::uint16_t port,
                                     std::chrono::seconds lifetime) {
  return protocol == PortMappingProtocol::upnp ? request_upnp_mapping(port, lifetime)
                                               : request_nat_pmp_mapping(port, lifetime);
}

}  // namespace

PortMapper::PortMapper(PortMappingProtocol protocol, std::uint16_t port)
    : protocol_(protocol), port_(port), status_("off") {
  if (protocol == PortMappingProtocol::off) return;
  thread_ = std::jthread{[this, delay = renew_mapping()](const std::stop_token& stop) mutable {
    std::mutex timer_mutex;
    std::unique_lock lock{timer_mutex};
    std::condition_variable_any timer;
    while (!timer.wait_for(lock, stop, delay, [&stop] { return stop.stop_requested(); })) {
      delay = renew_mapping();
    }
  }};
}

PortMapper::~PortMapper() {
  thread_ = {};  // Stops and joins.
  try {
    if (is_mapped_) request_mapping(protocol_, port_, 0s);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot remove the port mapping: {}", error.what());
  }
}

std::string PortMapper::get_status() const {
  const std::lock_guard lock{mutex_};
  return status_;
}

Duration PortMapper::renew_mapping() {
  std::string status = fmt::format("UDP port {} is mapped", port_);
  Duration delay = retry_interval;
  try {
    delay = std::clamp<Duration>(request_mapping(protocol_, port_, mapping_lifetime) / 2, 1s,
                                 mapping_lifetime / 2);
    is_mapped_ = true;
  } catch (const std::runtime_error& error) {
    status = fmt::format("failed: {}", error.what());
  }
  const std::lock_guard lock{mutex_};
  if (status != status_) spdlog::info("port mapping: {}", status);
  status_ = status;
  return delay;
}

}  // namespace fogrelay
