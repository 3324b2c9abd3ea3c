#include "apps/launcher/cluster_layout.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/address_scope.h"
#include "base/random.h"
#include "drivers/posix/tcp_transport.h"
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

constexpr std::uint32_t port_block_size = 16;

// A free port may belong to another cluster whose server has not started yet, or is restarting.
// Throws std::system_error if another launcher has reserved the block of `port`.
posix::FileDescriptor reserve_port_block(std::uint32_t port) {
  posix::FileDescriptor descriptor{
      posix::check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  sockaddr_un address{.sun_family = AF_UNIX};  // An abstract name, which ends with the process.
  fmt::format_to(&address.sun_path[1], "fogrelay-ports-{}", port / port_block_size);
  posix::check_system_call(
      bind(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      fmt::format("cannot reserve port {}", port));
  return descriptor;
}

ClusterLayout allocate_ports(const LocalClusterOptions& options, std::uint32_t port) {
  const Address host = parse_host(options.host);
  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  std::vector<posix::FileDescriptor> reservations;
  const auto allocate_port = [&](Address address) {
    if (port > UINT16_MAX) {
      throw std::invalid_argument(fmt::format(
          "--base-port {} is invalid: the cluster needs ports above 65535", options.base_port));
    }
    if (options.base_port == 0 && (reservations.empty() || port % port_block_size == 0)) {
      reservations.push_back(reserve_port_block(port));
    }
    address.port = static_cast<std::uint16_t>(port++);
    const posix::UdpSocket udp_probe{address};
    posix::TcpTransport{0}.start_listening(address);
    return address;
  };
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
  layout.port_reservations = std::move(reservations);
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
  if (options.base_port != 0) return allocate_ports(options, options.base_port);
  // Below the ephemeral range, so that no client socket takes a port before its server binds it.
  constexpr std::uint32_t first_port = 10'000;
  constexpr std::uint32_t range_size = 20'000;
  Random random{generate_system_seed()};
  for (int attempt_count = 20;;) {
    try {
      return allocate_ports(options, first_port + random.generate_integer() % range_size);
    } catch (const std::system_error&) {
      if (--attempt_count == 0) throw;
    }
  }
}

}  // namespace fogrelay::launcher
