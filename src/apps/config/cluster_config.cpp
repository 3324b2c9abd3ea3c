#include "apps/config/cluster_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

#include "base/address_scope.h"
#include "drivers/posix/socket_address.h"
#include "wire/home_sites.h"

namespace fogrelay::config {
namespace {

constexpr std::int64_t max_weight = 1'000'000;
constexpr std::int64_t max_id = std::numeric_limits<std::uint32_t>::max();
constexpr std::size_t max_host_count = 4;

// Sets `address` to the first IP address in the value of `key`, and returns Site::*_hosts.
std::vector<std::string> read_service_hosts(const config_file::ConfigTable& table,
                                            std::string_view key, Address& address,
                                            std::set<std::string>& used_hosts) {
  std::vector<std::string> hosts =
      table.is_array(key) ? table.get_strings(key) : std::vector{table.get_string(key)};
  if (hosts.empty() || hosts.size() > max_host_count) {
    table.reject_value(key,
                       fmt::format("expected 1 to {} addresses or host names", max_host_count));
  }
  for (const std::string& host : hosts) {
    const std::optional<HostPort> host_port = parse_host_port(host);
    const std::optional<Address> literal = parse_address(host);
    if (!host_port) {
      table.reject_value(
          key,
          R"(expected "192.0.2.1:7000", "[2001:db8::1]:7000", "edge.example.com:7000" or an array of these)");
    }
    if (host_port->port == 0 || (literal && is_wildcard_address(*literal))) {
      table.reject_value(key, "expected the address and port to which other nodes send");
    }
    if (!used_hosts.insert(literal ? format_address(*literal) : host).second) {
      table.reject_value(key, "another edge or scheduler has this address");
    }
    if (literal && address == Address{}) address = *literal;
  }
  if (hosts.size() == 1 && address != Address{}) hosts.clear();
  return hosts;
}

std::string format_service(const Address& address, const std::vector<std::string>& hosts) {
  if (hosts.empty()) return quote_string(format_address(address));
  std::vector<std::string> quoted(hosts.size());
  std::ranges::transform(hosts, quoted.begin(), quote_string);
  return fmt::format("[{}]", fmt::join(quoted, ", "));
}

void read_cluster_keys(const config_file::ConfigTable& table, ClusterInfo& cluster) {
  cluster.origin_public_key = read_key(table, "origin_public_key");
  cluster.server_public_key = read_key(table, "server_public_key");
  cluster.site_list_version =
      static_cast<std::uint32_t>(table.find_integer("site_list_version", 0, max_id).value_or(0));
  std::set<std::uint32_t> used_ids;
  std::set<std::string> used_hosts;
  for (const config_file::ConfigTable& site_table : table.get_tables("sites")) {
    const auto id = static_cast<std::uint32_t>(site_table.get_integer("id", 0, max_id));
    if (!used_ids.insert(id).second) site_table.reject_value("id", "another site has this id");
    Site& site = cluster.sites.emplace_back(Site{.id = id});
    site.edge_hosts = read_service_hosts(site_table, "edge", site.edge, used_hosts);
    site.scheduler_hosts = read_service_hosts(site_table, "scheduler", site.scheduler, used_hosts);
    site.parent_id = site_table.find_integer("parent_id", 0, max_id);
    site.edge_weight = site_table.find_integer("edge_weight", 1, max_weight);
    site.scheduler_weight = site_table.find_integer("scheduler_weight", 1, max_weight);
  }
  const std::vector<std::uint32_t> home_ids = list_home_sites(cluster).ids;
  for (const config_file::ConfigTable& site_table : table.get_tables("sites")) {
    const auto parent_id = site_table.find_integer("parent_id", 0, max_id);
    if (parent_id && !std::ranges::binary_search(home_ids, *parent_id))
      site_table.reject_value("parent_id", "expected the id of a site that has no parent_id");
  }
  if (cluster.sites.empty()) table.reject_value("sites", "expected at least one [[sites]] table");
}

}  // namespace

std::shared_ptr<const ClusterInfo> read_cluster_info(
    const config_file::ConfigTable& table, const std::vector<std::string>& setting_assignments) {
  auto cluster = std::make_shared<ClusterInfo>();
  if (const auto path = table.find_path("cluster_file")) {
    const config_file::ConfigTable cluster_table = config_file::ConfigTable::read_file(*path);
    read_cluster_keys(cluster_table, *cluster);
    config_file::read_settings(cluster_table, cluster->settings);
    cluster_table.reject_unknown_keys();
  } else if (table.has_key("origin_public_key") || table.has_key("origin_public_key_file") ||
             table.has_key("sites")) {
    read_cluster_keys(table, *cluster);
  } else {
    table.reject_value("cluster_file", "set it, or the public keys and [[sites]] in this file");
  }
  override_settings(table, setting_assignments, cluster->settings);
  return cluster;
}

ClusterInfo read_fetched_cluster_info(const config_file::ConfigTable& table) {
  ClusterInfo cluster;
  read_cluster_keys(table, cluster);
  const std::optional<config_file::ConfigTable> settings = table.find_table("settings");
  for (const SettingDescription& setting : get_setting_descriptions({})) {
    if (!settings || !settings->has_key(setting.key)) continue;
    try {
      apply_setting(cluster.settings, setting.key, settings->get_scalar_text(setting.key));
    } catch (const std::invalid_argument& error) {
      settings->reject_value(setting.key, error.what());
    }
  }
  return cluster;
}

void override_settings(const config_file::ConfigTable& table,
                       const std::vector<std::string>& setting_assignments, Settings& settings) {
  config_file::read_settings(table, settings);
  for (const std::string& assignment : setting_assignments) {
    config_file::apply_setting_assignment(settings, assignment);
  }
}

std::string format_public_keys(const ClusterInfo& cluster) {
  return fmt::format("origin_public_key = \"{}\"\nserver_public_key = \"{}\"\n",
                     format_key(cluster.origin_public_key), format_key(cluster.server_public_key));
}

std::string format_cluster_info(const ClusterInfo& cluster) {
  std::string text = format_public_keys(cluster);
  if (cluster.site_list_version != 0) {
    text += fmt::format("site_list_version = {}\n", cluster.site_list_version);
  }
  for (const Site& site : cluster.sites) {
    text += fmt::format("\n[[sites]]\nid = {}\nedge = {}\nscheduler = {}\n", site.id,
                        format_service(site.edge, site.edge_hosts),
                        format_service(site.scheduler, site.scheduler_hosts));
    for (const auto& [key, value] : list_optional_members(site)) {
      if (*value) text += fmt::format("{} = {}\n", key, **value);
    }
  }
  text += "\n[settings]\n";
  for (const SettingDescription& setting : list_changed_settings(cluster.settings))
    text += fmt::format("{} = {}\n", setting.key, quote_string(setting.value));
  return text;
}

std::vector<SettingDescription> list_changed_settings(const Settings& settings) {
  static const std::vector<SettingDescription> defaults = get_setting_descriptions({});
  std::vector<SettingDescription> changed_settings;
  std::size_t index = 0;
  for (SettingDescription& setting : get_setting_descriptions(settings)) {
    if (setting.value != defaults[index++].value) changed_settings.push_back(std::move(setting));
  }
  return changed_settings;
}

Site read_site(const config_file::ConfigTable& table, const ClusterInfo& cluster) {
  const auto site =
      std::ranges::find(cluster.sites, table.get_integer("site_id", 0, max_id), &Site::id);
  if (site == cluster.sites.end()) table.reject_value("site_id", "no [[sites]] table has this id");
  return *site;
}

Location read_location(const config_file::ConfigTable& table, const ClusterInfo& cluster) {
  Location location{.domain_id = table.find_integer("domain_id", 0, max_id)};
  if (table.has_key("site_id"))
    location.site_id = find_home_site_id(cluster, read_site(table, cluster).id);
  return location;
}

Address read_home_bind_address(const config_file::ConfigTable& table, const ClusterInfo& cluster) {
  if (const std::optional<Address> address = table.find_address("bind")) return *address;
  const auto holds_for_all = [&cluster](auto predicate) {
    return std::ranges::all_of(cluster.sites, [&](const Site& site) {
      return site.edge_hosts.empty() && site.scheduler_hosts.empty() &&
             std::invoke(predicate, site.edge) && std::invoke(predicate, site.scheduler);
    });
  };
  if (holds_for_all(is_loopback_address)) return {.ip = cluster.sites[0].edge.ip};
  return holds_for_all(&Address::is_ipv4) ? Address::from_ipv4(0, 0)
                                          : posix::get_wildcard_address(0);
}

std::string quote_string(std::string_view text) {
  std::string result = "\"";
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    const bool needs_escape = code < 0x20 || code == 0x7f || character == '"' || character == '\\';
    result += needs_escape ? fmt::format("\\u{:04x}", code) : std::string{character};
  }
  return result + '"';
}

Key256 read_key(const config_file::ConfigTable& table, std::string_view key) {
  const std::optional<Key256> value = parse_key(table.get_secret(key));
  if (!value) {
    table.reject_value(table.has_key(key) ? std::string{key} : fmt::format("{}_file", key),
                       "expected a key of 64 hexadecimal digits");
  }
  return *value;
}

}  // namespace fogrelay::config
