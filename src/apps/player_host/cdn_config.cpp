#include "apps/player_host/cdn_config.h"

#include <algorithm>

namespace fogrelay::player_host {
namespace {

std::string read_origin(const config_file::ConfigTable& table, std::string_view key) {
  std::string url = table.get_string(key);
  if (url.ends_with('/')) url.pop_back();
  const bool has_scheme = url.starts_with("http://") || url.starts_with("https://");
  const std::string authority = has_scheme ? url.substr(url.find("//") + 2) : "";
  const auto is_authority_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view{".-_:[]"}.find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (authority.empty() || !std::ranges::all_of(authority, is_authority_character)) {
    table.reject_value(key, "expected https://HOST[:PORT] or http://HOST[:PORT], without a path");
  }
  return url;
}

CdnRoute read_route(const config_file::ConfigTable& table, std::string prefix,
                    const std::string& key) {
  const std::string backup_key = "backup_" + key;
  return {std::move(prefix), read_origin(table, key),
          table.has_key(backup_key) ? read_origin(table, backup_key) : ""};
}

}  // namespace

std::vector<CdnRoute> read_cdn_routes(const config_file::ConfigTable& table) {
  std::vector<CdnRoute> routes;
  if (table.has_key("cdn_url") || table.has_key("backup_cdn_url"))
    routes.push_back(read_route(table, "/", "cdn_url"));
  for (const config_file::ConfigTable& entry : table.get_tables("cdn_routes")) {
    const std::string prefix = entry.get_string("path_prefix");
    if (!prefix.starts_with('/'))
      entry.reject_value("path_prefix", "expected a path that starts with '/'");
    if (std::ranges::count(routes, prefix, &CdnRoute::path_prefix) > 0)
      entry.reject_value("path_prefix", "another route has this prefix");
    routes.push_back(read_route(entry, prefix, "url"));
  }
  return routes;
}

}  // namespace fogrelay::player_host
