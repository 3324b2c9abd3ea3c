#include "apps/player_host/player_config.h"

#include <fmt/format.h>

#include "apps/config/cluster_config.h"
#include "apps/player_host/cdn_config.h"
#include "base/random.h"
#include "drivers/posix/address_resolver.h"
#include "transport/channel.h"
#include "wire/catalog.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::player_host {

std::string check_stream_name(const std::string& name) {
  return is_valid_track_name(name)
             ? ""
             : fmt::format("expected 1 to {} letters, digits, '.', '_' or '-'",
                           max_track_name_size);
}

PlayerFile read_player_config(const config_file::ConfigTable& table) {
  PlayerFile file;
  player::PlayerConfig& config = file.config;
  config.cluster = config::read_cluster_info(table);
  config.random_seed = generate_system_seed();
  config.token = table.get_secret("token");
  if (config.token.size() > max_token_size) {
    table.reject_value(table.has_key("token") ? "token" : "token_file",
                       fmt::format("expected a token of at most {} bytes", max_token_size));
  }
  if (const auto path = table.find_path("token_file")) file.token_file.emplace(*path, config.token);
  config.ranking_key = hash_token_subject(config.token);
  config.location = config::read_location(table, *config.cluster);
  config.is_edge_only = table.find_boolean("edge_only").value_or(false);
  if (const auto name = table.find_string("stream")) {
    if (const std::string error = check_stream_name(*name); !error.empty())
      table.reject_value("stream", error);
    config.stream_name = *name;
  }
  config.max_rate = {
      1000 * static_cast<std::uint64_t>(
                 table.find_integer("max_bitrate_kbps", 0, max_bitrate_limit_kbps).value_or(0))};
  file.bind_address = config::read_home_bind_address(table, *config.cluster);
  config.resolve_address = posix::create_address_resolver(
      file.bind_address, posix::start_lookup_thread, file.input_silence);
  file.cdn_routes = read_cdn_routes(table);
  config.has_cdn = !file.cdn_routes.empty();
  file.cdn_ca_path = table.find_path("cdn_ca_file");
  if (const auto timeout_ms = table.find_integer("cdn_timeout_ms", 500, 20'000))
    file.cdn_timeout = std::chrono::milliseconds{*timeout_ms};
  table.reject_unknown_keys();
  return file;
}

}  // namespace fogrelay::player_host
