#include "drivers/wasm/cluster_description.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/key_text.h"
#include "wire/home_sites.h"

namespace fogrelay::wasm {
namespace {

using Json = nlohmann::json;

std::vector<std::string> list_hosts(const Address& address, const std::vector<std::string>& hosts) {
  return hosts.empty() ? std::vector{format_address(address)} : hosts;
}

std::string format_error(std::string_view cause) {
  return fmt::format("the cluster description is invalid: {}", cause);
}

// Copying a member recurses, so this drops whatever is nested deeper than any known member.
Json parse_document(std::string_view text) {
  constexpr int max_depth = 8;
  const auto is_kept = [](int depth, Json::parse_event_t, Json&) { return depth <= max_depth; };
  return Json::parse(text, is_kept, /*allow_exceptions=*/false);
}

// After an error, each function continues with default values. The first error is kept.
class DescriptionReader {
 public:
  tl::expected<ClusterDescription, std::string> read_description(const Json& document) {
    require_condition(!document.is_discarded(), "it is not JSON");
    ClusterDescription description;
    ClusterInfo& cluster = description.cluster;
    cluster.origin_public_key = read_key(document, "origin_public_key");
    cluster.server_public_key = read_key(document, "server_public_key");
    get_member(document, "site_list_version", 0U).get_to(cluster.site_list_version);
    for (const Json& entry : get_member(document, "sites", Json::array())) {
      Site& site = cluster.sites.emplace_back();
      get_member(entry, "id", 0U).get_to(site.id);
      read_hosts(read_strings(entry, "edge"), site.edge, site.edge_hosts);
      read_hosts(read_strings(entry, "scheduler"), site.scheduler, site.scheduler_hosts);
      for (const auto& [name, member] : list_optional_members(site)) {
        if (entry.contains(name)) *member = get_member(entry, name, 0U).get<std::uint32_t>();
      }
    }
    require_condition(!cluster.sites.empty(), "sites is empty");
    const Json addresses = get_member(document, "addresses", Json::object());
    for (const auto& entry : addresses.items()) {
      for (const std::string& text : read_strings(addresses, entry.key())) {
        const std::optional<Address> address = parse_address(text);
        require_condition(address.has_value(), text + " is not IP:PORT");
        description.addresses[entry.key()].push_back(address.value_or(Address{}));
      }
    }
    if (error_.empty()) return description;
    return tl::make_unexpected(format_error(error_));
  }

 private:
  void require_condition(bool condition, std::string error) {
    if (!condition && error_.empty()) error_ = std::move(error);
  }

  // The member must have the type of `default_value`.
  Json get_member(const Json& object, const std::string& name, const Json& default_value) {
    const auto member = object.find(name);
    require_condition(member != object.end(), fmt::format("key '{}' not found", name));
    if (member == object.end()) return default_value;
    const bool has_type = member->type() == default_value.type();
    require_condition(has_type,
                      fmt::format("{} is not a valid {}", name, default_value.type_name()));
    return has_type ? *member : default_value;
  }

  std::vector<std::string> read_strings(const Json& object, const std::string& name) {
    std::vector<std::string> strings;
    for (const Json& element : get_member(object, name, Json::array())) {
      require_condition(element.is_string(), name + " has an element that is not a string");
      if (element.is_string()) strings.push_back(element);
    }
    return strings;
  }

  void read_hosts(std::vector<std::string> listed_hosts, Address& address,
                  std::vector<std::string>& hosts) {
    hosts = std::move(listed_hosts);
    require_condition(!hosts.empty(), "a site has an empty list of addresses");
    for (const std::string& host : hosts) {
      require_condition(parse_host_port(host).has_value(), host + " is not HOST:PORT");
      if (address == Address{}) address = parse_address(host).value_or(Address{});
    }
    if (hosts.size() == 1 && address != Address{}) hosts.clear();
  }

  Key256 read_key(const Json& document, const std::string& name) {
    const std::optional<Key256> key = parse_key(get_member(document, name, "").get<std::string>());
    require_condition(key.has_value(), name + " is not a key of 64 hexadecimal digits");
    return key.value_or(Key256{});
  }

  std::string error_;
};

}  // namespace

std::vector<Address> ClusterDescription::find_addresses(const std::string& host_port) const {
  if (const std::optional<Address> address = parse_address(host_port)) return {*address};
  return addresses.contains(host_port) ? addresses.at(host_port) : std::vector<Address>{};
}

std::string ClusterDescription::find_host_port(const Address& edge,
                                               std::span<const Site> sites) const {
  const auto is_edge = [&](const Address& address) {
    return address.ip == edge.ip &&
           (address.port == edge.port || edge.port == cluster.settings.edge_web_port);
  };
  for (const Site& site : sites) {
    for (const std::string& host_port : site.edge_hosts) {
      if (!parse_address(host_port) && std::ranges::any_of(find_addresses(host_port), is_edge))
        return fmt::format("{}:{}", host_port.substr(0, host_port.rfind(':')), edge.port);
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
    for (const auto& [name, member] : list_optional_members(site)) {
      if (*member) document["sites"].back()[name] = **member;
    }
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

tl::expected<ClusterDescription, std::string> parse_site_description(std::string_view text) {
  return DescriptionReader{}.read_description(parse_document(text));
}

ClusterDescription parse_cluster_description(std::string_view text) {
  const Json document = parse_document(text);
  auto description = DescriptionReader{}.read_description(document);
  if (!description) throw std::invalid_argument(description.error());
  try {
    for (const SettingDescription& setting : get_setting_descriptions({})) {
      apply_setting(description->cluster.settings, setting.key,
                    document.at("settings").value(setting.key, setting.value));
    }
  } catch (const std::exception& error) {
    throw std::invalid_argument(format_error(error.what()));
  }
  return *std::move(description);
}

}  // namespace fogrelay::wasm
