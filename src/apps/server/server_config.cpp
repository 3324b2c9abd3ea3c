#include "apps/server/server_config.h"

#include <fmt/format.h>
#include <sched.h>

#include <regex>
#include <set>

#include "apps/admin/operator_credential.h"
#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "apps/config/server_addresses.h"
#include "apps/server/channel_logging.h"
#include "apps/server/track_config.h"
#include "base/address_scope.h"
#include "base/random.h"
#include "drivers/posix/address_resolver.h"
#include "drivers/posix/event_loop.h"
#include "drivers/posix/socket_address.h"
#include "drivers/posix/text_file.h"
#include "drivers/webrtc/client_hello.h"
#include "drivers/websocket/filter_factory.h"
#include "transport/client_packets.h"
#include "wire/channel_packet.h"
#include "wire/credentials.h"
#include "wire/origin_credentials.h"

namespace fogrelay::server {
namespace {

// What one thread sends when no two datagrams share a buffer; see journal/reports/performance.md.
constexpr Bitrate send_thread_rate = Bitrate::from_mbps(2200);
const Address default_packager_address = Address::from_ipv4(0x7f000001, 8100);

// Names the key that holds a secret, for an error.
std::string get_secret_key(const config_file::ConfigTable& table, const std::string& key) {
  return table.has_key(key) ? key : key + "_file";
}

// On the web port, a player can tell edges apart only by their IP addresses.
std::uint16_t read_web_port(const config_file::ConfigTable& table, const ClusterInfo& cluster,
                            const Site& site) {
  const auto get_host = [](const Site& entry) {
    const std::string text =
        entry.edge_hosts.empty() ? format_address(entry.edge) : entry.edge_hosts.front();
    return text.substr(0, text.rfind(':'));
  };
  const std::uint16_t port = cluster.settings.edge_web_port;
  if (port != 0 && std::ranges::count(cluster.sites, get_host(site), get_host) > 1) {
    table.reject_value("site_id", "another edge has the same host, so edge_web_port must be 0");
  }
  return port;
}

[[nodiscard]] KeySource read_server_keys(const config_file::ConfigTable& table,
                                         const std::vector<std::string>& assignments,
                                         ServerConfig& config, bool is_origin = false) {
  config.cluster = config::read_cluster_info(table, assignments);
  config.random_seed = generate_system_seed();
  config.get_wall_clock_offset = posix::get_wall_clock_offset;
  enable_channel_logging(config);
  const auto read_ring = [table, cluster = config.cluster, is_origin] {
    return config::read_key_ring(table, *cluster, is_origin);
  };
  const auto ring = std::make_shared<KeyRing>(read_ring());
  config.keys = ring;
  return {ring, read_ring};
}

ServerHostOptions read_host_options(const config_file::ConfigTable& table,
                                    const Address& public_address) {
  const std::optional<std::filesystem::path> secret_path = table.find_path("cluster_secret_file");
  return {
      .loop_options = {.bind_address = table.find_address("bind").value_or(public_address)},
      .admin_address = table.find_address("admin_listen"),
      .state_directory = table.get_path("state_directory"),
      .operators_path =
          table.find_path("operators_file")
              .value_or(secret_path ? secret_path->parent_path() / admin::operators_file_name : ""),
      .replaced_secrets = config::parse_replaced_secrets(table.get_secret("cluster_secret")),
      .is_redeployed = std::filesystem::exists(table.get_directory() / "redeployed"),
      .start_marker_directory = table.get_directory() / "started"};
}

// The first `deploy` of a cluster leaves a copy of its cluster file on each origin. A later origin
// gets it as first-sites.toml, beside the file `redeployed`.
AnnouncedSites read_first_sites(const config_file::ConfigTable& table) {
  std::filesystem::path path = table.get_directory() / "first-cluster.toml";
  if (!std::filesystem::exists(path)) path.replace_filename("first-sites.toml");
  if (!std::filesystem::exists(path)) return {};
  return describe_announced_sites(
      config::read_fetched_cluster_info(config_file::ConfigTable::read_file(path)));
}

// A service with a host name or several addresses listens on every address of both families.
Address get_listen_address(const config_file::ConfigTable& table, const Address& address,
                           const std::vector<std::string>& hosts) {
  std::set<std::uint16_t> ports;
  for (const std::string& host : hosts)
    ports.insert(parse_host_port(host).value_or(HostPort{}).port);
  if (ports.size() > 1 && !table.has_key("bind")) {
    table.reject_value("bind", "set it, because the addresses of this site have different ports");
  }
  return ports.empty() ? address : posix::get_wildcard_address(*ports.begin());
}

// Those that the node's own thread leaves.
std::int64_t count_spare_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores) - 1;
}

// By default, the sending threads and the node's own thread leave no core shared.
std::size_t read_send_thread_count(const config_file::ConfigTable& table,
                                   std::int64_t useful_count) {
  const std::int64_t default_count = std::min(useful_count, count_spare_cores());
  return static_cast<std::size_t>(table.find_integer("send_thread_count", 0, 256)
                                      .value_or(default_count < 2 ? 0 : default_count));
}

// An overloaded server first sheds viewers' key exchanges, then hellos, which fog nodes send
// too, and never the messages of open channels, such as heartbeats.
posix::SheddingRule get_backlog_tolerance(ByteView datagram) {
  const std::optional<HandshakeKind> kind = find_handshake_kind(datagram);
  if (has_packet_type(datagram, PacketType::hello) ||
      has_packet_type(datagram, PacketType::site_probe) ||
      has_packet_type(datagram, PacketType::index_query)) {
    return {30ms, kind};
  }
  if (kind) return {10ms, kind};
  // Dropping a browser's later flights would waste the work that its hello has cost.
  const std::optional<webrtc::DtlsRecord> record =
      static_cast<webrtc::RecordType>(datagram[0]) == webrtc::RecordType::handshake
          ? webrtc::take_record(datagram)
          : std::nullopt;
  if (record && webrtc::parse_hello_fragment(*record)) return {10ms, HandshakeKind::browser_hello};
  return {};
}

std::shared_ptr<LoginKeys> read_login_keys(const config_file::ConfigTable& table,
                                           ServerConfig& config) {
  auto keys = std::make_shared<LoginKeys>(table.get_table("viewer_tokens"));
  config.verify_viewer_token = std::bind_front(&LoginKeys::verify_token, keys);
  config.get_login_key_version = std::bind_front(&LoginKeys::get_version, keys);
  config.read_token_claims = tokens::read_token_claims;
  return keys;
}

sessions::StoreLimits read_session_limits(const config_file::ConfigTable& table) {
  sessions::StoreLimits limits;
  if (const auto hours = table.find_integer("session_retention_hours", 0, 2160)) {
    limits.retention = *hours * 1h;
  }
  if (const auto size_mb = table.find_integer("session_storage_mb", 20, 1'000'000)) {
    limits.max_total_size = *size_mb * 1'000'000;
  }
  return limits;
}

// Returns null if the table `key` is absent.
std::shared_ptr<http::TlsContext> read_tls_context(const config_file::ConfigTable& table,
                                                   std::string_view key, bool verifies_peer) {
  const std::optional<config_file::ConfigTable> tls = table.find_table(key);
  if (!tls) return nullptr;
  const http::TlsPaths paths{verifies_peer ? std::optional{tls->get_path("ca_file")} : std::nullopt,
                             tls->get_path("certificate_file"), tls->get_path("key_file")};
  try {
    return http::load_tls_context(paths);
  } catch (const std::runtime_error& error) {
    table.reject_value(key, error.what());
  }
}

playback::PullServerConfig read_pull_server_config(const config_file::ConfigTable& table) {
  playback::PullServerConfig config{
      .address = table.find_address("listen").value_or(default_packager_address),
      .tls_context = read_tls_context(table, "tls", /*verifies_peer=*/false),
      .pull_secret = table.get_secret("pull_secret"),
      .allowed_origin = table.find_string("allowed_origin").value_or("*"),
      .allows_unsigned_paths = table.find_boolean("allow_unsigned_paths").value_or(false)};
  if (!config.tls_context && !is_loopback_address(config.address)) {
    table.reject_value("listen",
                       "an address other than loopback needs the table [tls], or the pull secret "
                       "and the stream would travel in clear text");
  }
  constexpr std::size_t max_header_value_size = 256;
  const auto matches_pattern = [](const std::string& text, const char* pattern) {
    return text.size() <= max_header_value_size && std::regex_match(text, std::regex{pattern});
  };
  if (!matches_pattern(config.pull_secret, "[!-~]{16,}")) {
    table.reject_value(get_secret_key(table, "pull_secret"),
                       "expected 16 to 256 printable ASCII characters without spaces");
  }
  if (!matches_pattern(config.allowed_origin, R"(\*|https?://[\w.:\[\]-]+)")) {
    table.reject_value("allowed_origin",
                       R"(expected "*", or a scheme and a host such as "https://example.com")");
  }
  return config;
}

etcd::EtcdOptions read_etcd_options(const config_file::ConfigTable& table,
                                    const origin::OriginConfig& config) {
  // The first generation's key names the election, because no rotation changes it.
  const Key256& first_key = config.keys->get_generations().front().certificate.origin_public_key;
  etcd::EtcdOptions options{
      .endpoints = table.get_addresses("etcd_endpoints"),
      .key = fmt::format("/fogrelay/{}/epoch", config::format_key(first_key))};
  if (options.endpoints.empty() == (config.origins.size() > 1)) {
    table.reject_value("etcd_endpoints", "three origins need etcd, and a lone origin uses none");
  }
  options.tls_context = read_tls_context(table, "etcd_tls", /*verifies_peer=*/true);
  return options;
}

std::optional<prefix_file::PrefixFile> read_prefixes(const config_file::ConfigTable& table) {
  const auto path = table.find_path("prefix_file");
  if (!path) return std::nullopt;
  try {
    return prefix_file::PrefixFile{*path};
  } catch (const std::runtime_error& error) {
    table.reject_value("prefix_file", error.what());
  }
}

}  // namespace

std::vector<Address> read_origins(const config_file::ConfigTable& table) {
  std::vector<Address> origins = config::read_server_addresses(table, "origins");
  const std::size_t distinct_count = std::set<Address>{origins.begin(), origins.end()}.size();
  if ((origins.size() != 1 && origins.size() != 3) || distinct_count != origins.size()) {
    table.reject_value("origins", "expected one address or three different ones");
  }
  return origins;
}

OriginFile read_origin_config(const config_file::ConfigTable& table,
                              const std::vector<std::string>& assignments) {
  OriginFile file;
  origin::OriginConfig& config = file.config;
  file.keys = read_server_keys(table, assignments, config, /*is_origin=*/true);
  config.origins = read_origins(table);
  const bool is_replicated = config.origins.size() > 1;
  config.origin_index = static_cast<std::size_t>(
      is_replicated ? table.get_integer("origin_index", 0, 2)
                    : table.find_integer("origin_index", 0, 0).value_or(0));
  read_tracks(table, file);
  config.payload_alignment = containers::ts_packet_size;

  // A machine often resolves its own name to a loopback address.
  const Address& own_address = config.origins[config.origin_index];
  const bool has_name = !parse_address(table.get_strings("origins")[config.origin_index]);
  file.host = read_host_options(table, has_name ? Address{.port = own_address.port} : own_address);
  config.resolve_address = posix::create_address_resolver(file.host.loop_options.bind_address);
  file.host.first_sites = read_first_sites(table);
  file.host.loop_options.keeps_send_order = true;
  file.host.loop_options.send_thread_count =
      static_cast<std::size_t>(table.find_integer("fan_out_thread_count", 0, 64)
                                   .value_or(posix::origin_fan_out_thread_count));
  file.etcd = read_etcd_options(table, config);
  if (const std::optional<std::string> pull_secret = table.find_secret("pull_secret"))
    config.packager_token = derive_packager_token(*pull_secret);
  table.reject_unknown_keys();
  origin::validate_config(config);
  return file;
}

EdgeFile read_edge_config(const config_file::ConfigTable& table,
                          const std::vector<std::string>& assignments) {
  EdgeFile file;
  edge::EdgeConfig& config = file.config;
  file.keys = read_server_keys(table, assignments, config);
  file.login_keys = read_login_keys(table, config);
  const Site site = config::read_site(table, *config.cluster);
  config.site_id = site.id;
  config.origins = read_origins(table);
  config.egress_cap = Bitrate::from_mbps(table.get_number("egress_mbps", 1, 1e6));
  config.max_stream_count = static_cast<std::uint32_t>(
      table.find_integer("max_streams_per_account", 0, 100).value_or(config.max_stream_count));
  if (table.has_key("unlimited_accounts"))
    config.unlimited_accounts = table.get_strings("unlimited_accounts");
  file.session_limits = read_session_limits(table);
  file.prefixes = read_prefixes(table);

  file.host = read_host_options(table, get_listen_address(table, site.edge, site.edge_hosts));
  config.resolve_address = posix::create_address_resolver(file.host.loop_options.bind_address);
  posix::EventLoopOptions& loop_options = file.host.loop_options;
  loop_options.max_tcp_connection_count =
      static_cast<std::size_t>(table.find_integer("max_tcp_connections", 0, 1'000'000)
                                   .value_or(loop_options.max_tcp_connection_count));
  loop_options.send_thread_count =
      read_send_thread_count(table, static_cast<std::int64_t>(config.egress_cap.bits_per_second /
                                                              send_thread_rate.bits_per_second));
  loop_options.is_client_packet = is_client_packet;
  if (loop_options.max_tcp_connection_count > 0) loop_options.tcp_mode = posix::TcpMode::listen;
  loop_options.web_port = read_web_port(table, *config.cluster, site);
  loop_options.create_stream_filter = websocket::create_filter_factory(
      read_tls_context(table, "websocket_tls", /*verifies_peer=*/false));
  loop_options.get_backlog_tolerance = get_backlog_tolerance;
  table.reject_unknown_keys();
  return file;
}

SchedulerFile read_scheduler_config(const config_file::ConfigTable& table,
                                    const std::vector<std::string>& assignments) {
  SchedulerFile file;
  scheduler::SchedulerConfig& config = file.config;
  file.keys = read_server_keys(table, assignments, config);
  file.login_keys = read_login_keys(table, config);
  const Site site = config::read_site(table, *config.cluster);
  config.site_id = site.id;

  file.host =
      read_host_options(table, get_listen_address(table, site.scheduler, site.scheduler_hosts));
  file.host.loop_options.send_thread_count =
      static_cast<std::size_t>(table.find_integer("send_thread_count", 0, 256)
                                   .value_or(std::min<std::int64_t>(1, count_spare_cores())));
  file.host.loop_options.is_client_packet = is_client_packet;
  file.host.loop_options.get_backlog_tolerance = get_backlog_tolerance;
  file.host.loop_options.alternate_port =
      static_cast<std::uint16_t>(table.find_integer("alternate_port", 0, 65'535).value_or(0));
  config.resolve_address = posix::create_address_resolver(file.host.loop_options.bind_address);
  file.prefixes = read_prefixes(table);
  if (file.prefixes) config.prefix_table = file.prefixes->get_table();
  table.reject_unknown_keys();
  return file;
}

PackagerFile read_packager_config(const config_file::ConfigTable& table,
                                  const std::vector<std::string>& assignments) {
  PackagerFile file;
  file.keys = read_server_keys(table, assignments, file.config);
  file.config.origins = read_origins(table);
  file.config.server = read_pull_server_config(table);
  Address bind_address = file.config.origins.front();
  if (!std::ranges::all_of(file.config.origins, is_loopback_address)) {
    bind_address = std::ranges::all_of(file.config.origins, &Address::is_ipv4)
                       ? Address::from_ipv4(0, 0)
                       : Address{};
  }
  bind_address.port = 0;
  file.bind_address = table.find_address("bind").value_or(bind_address);
  file.admin_address = table.find_address("admin_listen");
  file.index = static_cast<std::uint32_t>(table.find_integer("packager_index", 0, 255).value_or(0));
  table.reject_unknown_keys();
  return file;
}

bool is_file_source(std::string_view source) {
  return source != ingest::match_clock_source && source.find("://") == std::string_view::npos;
}

std::string make_source_absolute(const std::string& source) {
  return is_file_source(source) ? std::filesystem::absolute(source).string() : source;
}

}  // namespace fogrelay::server
