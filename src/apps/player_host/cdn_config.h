// Reads the CDN's hosts from player.toml.
#pragma once

#include "base/stream/cdn_route.h"
#include "drivers/config_file/config_table.h"

namespace fogrelay::player_host {

// `cdn_url` is the route of "/". Throws ConfigError.
[[nodiscard]] std::vector<CdnRoute> read_cdn_routes(const config_file::ConfigTable& table);

}  // namespace fogrelay::player_host
