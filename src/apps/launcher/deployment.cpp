#include "apps/launcher/deployment.h"

#include <set>

#include "base/address_scope.h"
#include "base/host_port.h"
#include "policy/prefix_table.h"

namespace fogrelay::launcher {
namespace {

using config_file::ConfigTable;

// `used_ips` has the machines that run the same role already.
Machine read_machine(const ConfigTable& table, std::set<Address>& used_ips) {
  const std::string name = table.get_string("host");
  const bool is_bare_ipv6 = name.find(':') != std::string::npos && !name.starts_with('[');
  const std::string host = is_bare_ipv6 ? '[' + name + ']' : name;
  if (!parse_host_port(host + ":1")) {
    table.reject_value("host", "expected an IP address or a host name, without a port");
  }
  const std::optional<Address> admin_ip = parse_ip_address(table.get_string("admin_ip"));
  if (!admin_ip || is_wildcard_address(*admin_ip)) {
    table.reject_value("admin_ip", "expected the machine's IP address, without a port");
  }
  if (!used_ips.insert(*admin_ip).second) {
    table.reject_value("admin_ip", "this machine has the same role already");
  }
  return {host, *admin_ip};
}

std::string copy_table(const ConfigTable& parent, std::string_view key) {
  const std::optional<ConfigTable> table = parent.find_table(key);
  return table ? table->format_entries() : "";
}

LoginKeySource read_login_key_source(const ConfigTable& tokens) {
  if (tokens.has_key("jwks_url") || tokens.has_key("jwks_file") || tokens.has_key("key_file")) {
    return LoginKeySource::operator_keys;
  }
  const auto algorithm_index = tokens.find_choice("algorithm", {"hs256", "es256"});
  if (!algorithm_index) return LoginKeySource::unset;
  return *algorithm_index == 0 ? LoginKeySource::generated_secret
                               : LoginKeySource::generated_key_pair;
}

}  // namespace

Deployment read_deployment(const ConfigTable& table) {
  Deployment deployment{.origin_text = table.get_table("origin").format_entries(),
                        .edge_text = copy_table(table, "edge"),
                        .scheduler_text = copy_table(table, "scheduler"),
                        .packager_text = copy_table(table, "packager"),
                        .viewer_tokens_text = copy_table(table, "viewer_tokens"),
                        .has_input = table.get_table("origin").has_key("input")};
  if (const std::optional<ConfigTable> tokens = table.find_table("viewer_tokens")) {
    deployment.login_key_source = read_login_key_source(*tokens);
  }
  std::set<Address> origin_ips;
  for (const ConfigTable& origin : table.get_tables("origins")) {
    deployment.origins.push_back(read_machine(origin, origin_ips));
  }
  if (origin_ips.size() != 1 && origin_ips.size() != 3) {
    table.reject_value("origins", "expected one [[origins]] table, or three");
  }
  std::set<Address> site_ips;
  std::set<std::uint32_t> site_ids;
  for (const ConfigTable& site : table.get_tables("sites")) {
    const auto id = static_cast<std::uint32_t>(site.get_integer("id", 0, UINT32_MAX));
    if (!site_ids.insert(id).second) site.reject_value("id", "another site has this id");
    deployment.sites.push_back({id, read_machine(site, site_ips),
                                site.get_number("egress_mbps", 1, 1e6),
                                site.find_integer("parent_id", 0, UINT32_MAX),
                                site.find_integer("scheduler_weight", 1, 1'000'000)});
  }
  for (const ConfigTable& site : table.get_tables("sites")) {
    const auto parent_id = site.find_integer("parent_id", 0, UINT32_MAX);
    const auto parent = std::ranges::find(deployment.sites, parent_id, &DeployedSite::id);
    if (parent_id && (parent == deployment.sites.end() || parent->parent_id))
      site.reject_value("parent_id", "expected the id of a site that has no parent_id");
  }
  if (site_ids.empty()) table.reject_value("sites", "expected at least one [[sites]] table");
  std::set<Address> packager_ips;
  for (const ConfigTable& packager : table.get_tables("packagers")) {
    deployment.packagers.push_back(read_machine(packager, packager_ips));
  }
  if (const std::optional<ConfigTable> enrolment = table.find_table("enrolment")) {
    std::set<Address> enrolment_ips;
    deployment.enrolment = read_machine(*enrolment, enrolment_ips);
  }
  config_file::read_settings(table, deployment.settings);
  table.reject_unknown_keys();
  return deployment;
}

}  // namespace fogrelay::launcher
