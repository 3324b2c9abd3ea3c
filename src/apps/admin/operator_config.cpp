#include "apps/admin/operator_config.h"

#include <fmt/format.h>

#include <future>
#include <limits>
#include <map>
#include <set>

#include "apps/config/server_addresses.h"
#include "base/key_text.h"
#include "drivers/posix/descriptor_limit.h"

namespace fogrelay::admin {

std::string format_endpoint(const AdminEndpoint& endpoint) {
  return fmt::format("{} ({})", format_server_name(endpoint.name),
                     format_address(endpoint.address));
}

OperatorConfig read_operator_config(const config_file::ConfigTable& table) {
  OperatorConfig config;
  std::ignore = table.find_string("control_secret");
  std::ignore = table.find_path("control_secret_file");
  config.read_control_secret = [table] {
    const auto credential = parse_operator_credential(table.get_secret("control_secret"));
    if (credential) return *credential;
    table.reject_value(table.has_key("control_secret") ? "control_secret" : "control_secret_file",
                       parse_key(table.get_secret("control_secret"))
                           ? "it is from 0.3.0 or earlier, and every site can derive it. Replace "
                             "it with the output of `fogrelay token operator --key-dir keys`"
                           : "expected the output of `fogrelay token operator`");
  };
  config.dashboard_address =
      table.find_address("dashboard_listen").value_or(config.dashboard_address);
  config.dashboard_state_directory = table.find_path("dashboard_state_directory").value_or("");
  config.video_url = table.find_string("video_url").value_or("");
  if (table.has_key("video_url") && !config.video_url.starts_with("http://") &&
      !config.video_url.starts_with("https://")) {
    table.reject_value("video_url", "expected an http:// or https:// URL");
  }
  posix::raise_descriptor_limit();  // Each concurrent lookup has a socket.
  std::vector<std::future<std::optional<Address>>> lookups;
  const auto add_endpoint = [&](ServerName name, const config_file::ConfigTable& parent,
                                std::string_view key, const std::string& text) {
    config.endpoints.push_back({name});
    lookups.push_back(std::async(parse_address(text) ? std::launch::deferred : std::launch::async,
                                 config::resolve_host_port,
                                 config::validate_host_port(parent, key, text)));
  };
  std::uint32_t origin_index = 0;
  for (const std::string& text : table.get_strings("origin_admins")) {
    add_endpoint({Role::origin, origin_index++}, table, "origin_admins", text);
  }
  std::set<std::uint32_t> site_ids;
  for (const config_file::ConfigTable& site : table.get_tables("sites")) {
    const auto id = static_cast<std::uint32_t>(
        site.get_integer("id", 0, std::numeric_limits<std::uint32_t>::max()));
    if (!site_ids.insert(id).second) site.reject_value("id", "another site has the same id");
    add_endpoint({Role::edge, id}, site, "edge_admin", site.get_string("edge_admin"));
    add_endpoint({Role::scheduler, id}, site, "scheduler_admin",
                 site.get_string("scheduler_admin"));
  }
  std::uint32_t packager_index = 0;
  for (const Address& address : table.get_addresses("packager_admins")) {
    config.endpoints.push_back({{Role::packager, packager_index++}, address});
  }
  table.reject_unknown_keys();
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    config.endpoints[index].address = lookups[index].get().value_or(Address{});
  }
  if (config.endpoints.empty()) {
    throw config_file::ConfigError(
        "the operator file lists no server: expected origin_admins and [[sites]]");
  }
  return config;
}

std::string format_operator_config(const std::vector<AdminEndpoint>& endpoints,
                                   std::string_view control_secret_path) {
  std::vector<std::string> origins;
  std::vector<std::string> packagers;
  std::map<std::uint32_t, std::string> site_lines;
  for (const auto& [name, address] : endpoints) {
    const std::string value = fmt::format("\"{}\"", format_address(address));
    if (name.role == Role::origin) {
      origins.push_back(value);
    } else if (name.role == Role::packager) {
      packagers.push_back(value);
    } else {
      site_lines[name.id] += fmt::format("{}_admin = {}\n", get_role_name(name.role), value);
    }
  }
  std::string text = fmt::format("control_secret_file = \"{}\"\norigin_admins = [{}]\n",
                                 control_secret_path, fmt::join(origins, ", "));
  if (!packagers.empty())
    text += fmt::format("packager_admins = [{}]\n", fmt::join(packagers, ", "));
  for (const auto& [id, lines] : site_lines) {
    text += fmt::format("\n[[sites]]\nid = {}\n{}", id, lines);
  }
  return text;
}

}  // namespace fogrelay::admin
