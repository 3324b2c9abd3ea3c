// Reads the file of `fogrelay play --gateway`. docs/home-gateway.md lists its keys.
#pragma once

#include "apps/server/login_keys.h"
#include "media/playback/device_authorizer.h"

namespace fogrelay::cli {

struct GatewayFile {
  std::shared_ptr<server::LoginKeys> login_keys;
  playback::DevicePolicy policy;
  std::filesystem::path state_directory;
};

// Throws ConfigError, also if a key could issue tokens.
[[nodiscard]] inline GatewayFile read_gateway_file(const std::filesystem::path& path,
                                                   const std::string& stream_name) {
  if (stream_name.empty()) {
    throw std::invalid_argument(
        "--gateway needs --stream or the key stream, because a token can be limited to streams");
  }
  const auto table = config_file::ConfigTable::read_file(path);
  const auto keys = std::make_shared<server::LoginKeys>(table.get_table("viewer_tokens"),
                                                        /*is_public_only=*/true);
  GatewayFile file{keys,
                   {std::bind_front(&server::LoginKeys::verify_token, keys), stream_name,
                    static_cast<std::size_t>(table.find_integer("max_devices", 1, 20).value_or(8))},
                   table.find_path("state_directory").value_or(table.get_directory())};
  table.reject_unknown_keys();
  if (table.has_key("state_directory")) std::filesystem::create_directories(file.state_directory);
  return file;
}

}  // namespace fogrelay::cli
