#include "apps/server/origin_watcher.h"

#include <spdlog/spdlog.h>

#include "apps/config/server_addresses.h"
#include "apps/server/periodic_thread.h"
#include "apps/server/server_config.h"

namespace fogrelay::server {
namespace {

constexpr Duration poll_interval = 1s;
constexpr int polls_per_lookup = 5;  // While a name has no address.

struct OriginWatcher {
  // Returns the list if it has changed.
  std::optional<std::vector<Address>> poll_file() {
    const auto table = config_file::ConfigTable::read_file(config_path);
    std::vector<std::string> new_texts = table.get_strings("origins");
    const bool needs_lookup =
        !std::ranges::all_of(origins, config::is_resolved) && ++poll_count % polls_per_lookup == 0;
    if (new_texts == texts && !needs_lookup) return std::nullopt;
    std::vector<Address> new_origins = read_origins(table);
    for (std::size_t index = 0; index < new_origins.size(); ++index) {
      const Address& address = new_origins[index];
      if (!config::is_resolved(address) && std::ranges::count(origins, address) == 0)
        table.reject_value("origins", fmt::format("cannot resolve {}", new_texts.at(index)));
    }
    if (own_address && std::erase(new_origins, *own_address) == 0)
      table.reject_value("origins", "a change of this origin's own address needs a restart");
    if (new_origins.size() != origins.size())
      table.reject_value("origins", "a change of their number needs a restart");
    texts = std::move(new_texts);
    if (std::ranges::is_permutation(new_origins, origins)) return std::nullopt;
    spdlog::info("the origins are now {}", fmt::join(texts, ", "));
    return origins = std::move(new_origins);
  }

  std::filesystem::path config_path;
  std::vector<Address> origins;
  std::optional<Address> own_address;
  std::vector<std::string> texts;  // A resolved name is looked up again only when these change.
  int poll_count = 0;
};

}  // namespace

std::jthread watch_origins(const std::filesystem::path& config_path, std::vector<Address> origins,
                           std::optional<Address> own_address, posix::EventLoop& loop,
                           OriginListHandler handle_origins) {
  if (!std::filesystem::is_regular_file(config_path)) return {};

  return start_periodic_thread(
      poll_interval,
      [&loop, handle_origins = std::move(handle_origins), logged_error = std::string{},
       watcher = OriginWatcher{config_path, std::move(origins), own_address}]() mutable {
        try {
          if (const auto list = watcher.poll_file())
            loop.post([handle_origins, list](TimePoint) { handle_origins(*list); });
          logged_error.clear();
        } catch (const std::exception& error) {
          if (std::exchange(logged_error, error.what()) != error.what())
            spdlog::warn("{}; the previous origins stay in use", logged_error);
        }
      });
}

}  // namespace fogrelay::server
