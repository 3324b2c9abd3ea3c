#include "drivers/wasm/cluster_description.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/key_text.h"

namespace fogrelay::wasm {
namespace {

using Json = nlohmann::json;

std::vector<std::string> list_hosts(const Address& address, const std::vector<std::string>& hosts) {
  return hosts.empty() ? std::vector{format_address(address)} : hosts;
}

void read_hosts(const Json& value, Address& address, std::vector<std::string>& hosts) {
  value.get_to(hosts);
  if (hosts.empty()) throw std::invalid_argument("a site has an empty list of addresses");
  for (const std::string& host : hosts) {
    if (!parse_host_port(host)) throw std::invalid_argument(host + " is not HOST:PORT");
    if (address == Address{}) address = parse_address(host).value_or(Address{});
  }
  if (hosts.size() == 1 && address != Address{}) hosts.clear();
}

Key256 read_key(const Json& document, const std::string& name) {
  const std::optional<Key256> key = parse_key(document.at(name).get<std::string>());
  if (!key) throw std::invalid_argument(name + " is not a key of 64 hexadecimal digits");
  return *key;
}

ClusterDescription read_description(const Json& document) {
  ClusterDescription description;
  ClusterInfo& cluster = description.cluster;
  cluster.origin_public_key = read_key(document, "origin_public_key");
  cluster.server_public_key = read_key(document, "server_public_key");
  document.at("site_list_version").get_to(cluster.site_list_version);
  for (const Json& entry : document.at("sites")) {
    Site& site = cluster.sites.emplace_back();
    entry.at("id").get_to(site.id);
    read_hosts(entry.at("edge"), site.edge, site.edge_hosts);
    read_hosts(entry.at("scheduler"), site.scheduler, site.scheduler_hosts);
  }
  if (cluster.sites.empty()) throw std::invalid_argument("sites is empty");
  for (const auto& entry : document.at("addresses").items()) {
    for (const std::string text : entry.value()) {
      const std::optional<Address> address = parse_address(text);
      if (!address) throw std::invalid_argument(text + " is not IP:PORT");
      description.addresses[entry.key()].push_back(*address);
    }
  }
  for (const SettingDescription& setting : get_setting_descriptions({})) {
    apply_setting(cluster.settings, setting.key,
                  document.at("settings").value(setting.key, setting.value));
  }
  return description;
}

}  // namespace

std::vector<Address> ClusterDescription::find_addresses(const std::string& host_port) const {
  if (const std::optional<Address> address = parse_address(host_port)) return {*address};
  return addresses.contains(host_port) ? addresses.at(host_port) : std::vector<Address>{};
}

std::string ClusterDescription::find_host_port(const Address& edge,
                                               std::span<const Site> sites) const {
  for (const Site& site : sites) {
    for (const std::string& host_port : site.edge_hosts) {
      if (!parse_address(host_port) &&
          std::ranges::count(find_addresses(host_port), Address{edge.ip, edge.port}) > 0) {
        return host_port;
      }
    }
  }
  return format_address(edge);
}

std::string format_cluster_description(const ClusterDescription& description) {
  const ClusterInfo& cluster = description.cluster;
  Json document{{"origin_public_key", format_key(cluster.origin_public_key)},
                {"server_public_key", format_key(cluster.server_public_key)},
                {"site_list_version", cluster.site_list_version},
                {"addresses", Json::object()}};
  for (const Site& site : cluster.sites) {
    document["sites"].push_back({{"id", site.id},
                                 {"edge", list_hosts(site.edge, site.edge_hosts)},
                                 {"scheduler", list_hosts(site.scheduler, site.scheduler_hosts)}});
  }
  for (const auto& [host_port, addresses] : description.addresses) {
    for (const Address& address : addresses) {
      document["addresses"][host_port].push_back(format_address(address));
    }
  }
  for (const SettingDescription& setting : get_setting_descriptions(cluster.settings)) {
    document["settings"][setting.key] = setting.value;
  }
  document["settings"].erase("overflow_url");  // Only authenticated viewers may learn it.
  return document.dump() + '\n';
}

ClusterDescription parse_cluster_description(std::string_view text) {
  try {
    return read_description(Json::parse(text));
  } catch (const std::exception& error) {
    throw std::invalid_argument(
        fmt::format("the cluster description is invalid: {}", error.what()));
  }
}

}  // namespace fogrelay::wasm
