// Reads player.toml. docs/configuration.md lists its keys.
#pragma once

#include "apps/player_host/token_file.h"
#include "base/stream/cdn_route.h"
#include "drivers/config_file/config_table.h"
#include "drivers/posix/silence_monitor.h"
#include "roles/player/player.h"

namespace fogrelay::player_host {

inline constexpr std::uint32_t max_bitrate_limit_kbps = 1'000'000;

// Returns what is wrong with `name` as the name of a stream, or an empty text.
[[nodiscard]] std::string check_stream_name(const std::string& name);

struct PlayerFile {
  player::PlayerConfig config;  // Complete, with a fresh random_seed.
  Address bind_address;         // For EventLoopOptions::bind_address, with TcpMode::connect.
  // Shared by the event loop and the resolver.
  std::shared_ptr<posix::SilenceMonitor> input_silence = std::make_shared<posix::SilenceMonitor>();
  std::optional<TokenFile> token_file;
  std::vector<CdnRoute> cdn_routes;
  std::optional<std::filesystem::path> cdn_ca_path;
  Duration cdn_timeout = 1s;
};

// Throws ConfigError, also for an unknown key. Pass ConfigTable::read_file(path).
[[nodiscard]] PlayerFile read_player_config(const config_file::ConfigTable& table);

}  // namespace fogrelay::player_host
