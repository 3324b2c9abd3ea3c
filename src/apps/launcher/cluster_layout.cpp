#include "apps/launcher/cluster_layout.h"

#include <fmt/format.h>

#include <functional>

#include "base/address_scope.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/ingest/source_url.h"

namespace fogrelay::launcher {
namespace {

Address parse_host(const std::string& host) {
  const bool needs_brackets = host.find(':') != std::string::npos && !host.starts_with('[');
  const std::optional<Address> address =
      parse_address(needs_brackets ? fmt::format("[{}]:0", host) : host + ":0");
  if (!address || is_wildcard_address(*address)) {
    throw std::invalid_argument(
        fmt::format("--host \"{}\" is invalid: expected an IP address of this machine", host));
  }
  return *address;
}

// allocate_port adds the next port to an IP address.
ClusterLayout create_layout(const LocalClusterOptions& options,
                            const std::function<Address(Address)>& allocate_port) {
  const Address host = parse_host(options.host);
  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  const auto allocate_server = [&] {
    return ClusterLayout::Server{allocate_port(host), allocate_port(loopback)};
  };

  ClusterLayout layout{allocate_port(loopback), allocate_port(loopback)};
  for (std::uint32_t index = 0; index < options.origin_count; ++index) {
    layout.origins.push_back(allocate_server());
  }
  for (std::uint32_t index = 0; index < options.site_count; ++index) {
    layout.edges.push_back(allocate_server());
    layout.schedulers.push_back(allocate_server());
  }
  while (options.origin_count > 1 && layout.etcd_members.size() < options.origin_count) {
    layout.etcd_members.push_back({allocate_port(loopback), allocate_port(loopback)});
  }
  layout.web_player_address = allocate_port(host);
  return layout;
}

}  // namespace

bool uses_generated_passphrase(const LocalClusterOptions& options) {
  return options.input_passphrase_path.empty() &&
         std::ranges::any_of(options.inputs, [](const std::string& input) {
           if (cmaf_ingest::is_cmaf_source(input)) return false;
           const std::optional<ingest::SourceUrl> url = ingest::parse_source_url(input);
           return url && url->protocol == ingest::SourceProtocol::srt && !url->is_srt_caller &&
                  url->srt_passphrase.empty();
         });
}

ClusterLayout allocate_cluster_layout(const LocalClusterOptions& options) {
  std::optional<posix::PortReservation> reservation;
  std::uint32_t port = options.base_port;
  if (port == 0) {
    std::uint32_t port_count = 0;
    create_layout(options, [&](const Address& address) {
      ++port_count;
      return address;
    });
    port = reservation.emplace(port_count).get_port(0);
  }
  ClusterLayout layout = create_layout(options, [&](Address address) {
    if (port > UINT16_MAX) {
      throw std::invalid_argument(fmt::format(
          "--base-port {} is invalid: the cluster needs ports above 65535", options.base_port));
    }
    address.port = static_cast<std::uint16_t>(port++);
    posix::check_port_availability(address);
    return address;
  });
  layout.port_reservation = std::move(reservation);
  return layout;
}

}  // namespace fogrelay::launcher
