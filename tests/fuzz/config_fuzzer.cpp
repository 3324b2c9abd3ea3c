#include "apps/launcher/deployment.h"
#include "apps/player_host/player_config.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  try {
    const auto table =
        config_file::ConfigTable::parse_text(to_string_view({data, size}), "player.toml");
    if (table.has_key("origins")) static_cast<void>(launcher::read_deployment(table));
    // These keys would make the reader open a path of the fuzzer's choice.
    if (!table.has_key("cluster_file") && !table.has_key("token_file")) {
      static_cast<void>(player_host::read_player_config(table));
    }
  } catch (const config_file::ConfigError&) {
    return 0;
  }
  return 0;
}
