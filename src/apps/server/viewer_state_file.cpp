#include "apps/server/viewer_state_file.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "apps/fleet/day_files.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

using nlohmann::json;

constexpr std::string_view file_name = "state.json";
constexpr std::size_t max_file_size = 1 << 20;
constexpr std::int64_t min_history_duration_s = 24 * 3600;

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream{"/proc/sys/kernel/random/boot_id"} >> boot_id;
  return boot_id;
}

}  // namespace

void StoredViewerState::update_sites(std::int64_t time_s,
                                     const std::set<std::uint32_t>& new_site_ids) {
  for (const std::uint32_t id : new_site_ids) {
    // A site that returns has had viewers before.
    if (!site_ids.empty() && !site_ids.contains(id) && coverage.removed_site_times_s.erase(id) == 0)
      coverage.added_site_times_s[id] = time_s;
  }
  for (const std::uint32_t id : site_ids) {
    if (!new_site_ids.contains(id)) coverage.removed_site_times_s[id] = time_s;
  }
  site_ids = new_site_ids;
  const std::int64_t oldest_time_s =
      time_s - std::max(coverage.retention_s, min_history_duration_s);
  const auto is_old = [&](const auto& entry) { return entry.second < oldest_time_s; };
  std::erase_if(coverage.added_site_times_s, is_old);
  // `fleet export` needs these for as long as the delivery files last.
  std::erase_if(coverage.removed_site_times_s, [&](const auto& entry) {
    return is_old(entry) && std::chrono::seconds{time_s - entry.second} >
                                std::chrono::days{fleet::retained_day_count};
  });
  std::erase_if(coverage.power_loss_times_s,
                [&](std::int64_t loss_time_s) { return loss_time_s < oldest_time_s; });
}

StoredViewerState read_viewer_state(const std::filesystem::path& directory, std::int64_t time_s) {
  const std::filesystem::path path = directory / file_name;
  try {
    if (std::filesystem::exists(path)) {
      const json document = json::parse(posix::read_text_file(path, max_file_size));
      const sessions::ViewerTotals sums = document.at("sums");
      StoredViewerState state{
          document.at("coverage"), document.at("sites"), {sums.played_count, sums.skipped_count}};
      if (document.contains("unsynced") && document["unsynced"].at("boot_id") != read_boot_id()) {
        state.coverage.power_loss_times_s.push_back(
            std::clamp<std::int64_t>(document["unsynced"].at("time_s"), 0, time_s));
      }
      return state;
    }
  } catch (const std::exception& error) {
    spdlog::warn("{} is invalid, and is replaced: {}", path.string(), error.what());
  }
  // Releases up to 0.4.0 wrote no state. An edge without any viewer has only the second file.
  const bool is_older =
      std::ranges::any_of(std::array{"sessions", "default-stream"}, [&](const char* name) {
        std::error_code error_code;
        return std::filesystem::exists(directory.parent_path() / name, error_code);
      });
  return {.coverage = {.start_time_s = is_older ? 0 : time_s}};
}

void write_viewer_state(const std::filesystem::path& directory, const StoredViewerState& state,
                        std::int64_t time_s, bool has_unsynced_records) {
  json document{{"coverage", state.coverage},
                {"sites", state.site_ids},
                {"sums", sessions::ViewerTotals{.played_count = state.counts.played_count,
                                                .skipped_count = state.counts.skipped_count}}};
  if (has_unsynced_records)
    document["unsynced"] = {{"boot_id", read_boot_id()}, {"time_s", time_s}};
  std::filesystem::create_directories(directory);
  posix::write_text_file(directory / file_name, document.dump(), posix::FileAccess::owner_only);
}

}  // namespace fogrelay::server
