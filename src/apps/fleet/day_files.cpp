#include "apps/fleet/day_files.h"

#include <fmt/chrono.h>

#include <climits>
#include <nlohmann/json.hpp>
#include <regex>

namespace fogrelay::fleet {

std::string format_totals(const DeliveryTotals& totals) {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [sender, byte_count] : totals)
    rows.push_back({sender.first, sender.second, byte_count});
  return rows.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void add_totals(DeliveryTotals& totals, const nlohmann::json& rows) {
  using Row = std::tuple<std::uint64_t, std::string, std::uint64_t>;
  for (const auto& [id, isp_name, byte_count] : rows.get<std::vector<Row>>()) {
    totals[{id, isp_name}] += byte_count;
  }
}

std::string format_day(Duration wall_time) {
  return fmt::format("{:%F}", fmt::gmtime(static_cast<std::time_t>(wall_time / 1s)));
}

bool is_day_file_name(const std::string& name) {
  static const std::regex name_pattern{R"(\d{4}-\d\d-\d\d\.[^/[:cntrl:]]+\.json)"};
  return name.size() <= NAME_MAX && std::regex_match(name, name_pattern);
}

std::vector<std::filesystem::directory_entry> list_day_files(
    const std::filesystem::path& directory) {
  std::vector<std::filesystem::directory_entry> entries;
  if (!std::filesystem::exists(directory)) return entries;
  for (const auto& entry : std::filesystem::directory_iterator{directory}) {
    if (is_day_file_name(entry.path().filename()) && !entry.is_directory())
      entries.push_back(entry);
  }
  return entries;
}

void remove_expired_files(const std::filesystem::path& directory) {
  std::map<std::string, std::vector<std::filesystem::path>> paths_by_day;
  for (const auto& entry : list_day_files(directory))
    paths_by_day[entry.path().filename().string().substr(0, day_text_size)].push_back(entry.path());
  for (; paths_by_day.size() > retained_day_count; paths_by_day.erase(paths_by_day.begin())) {
    for (const std::filesystem::path& path : paths_by_day.begin()->second)
      std::filesystem::remove(path);
  }
}

}  // namespace fogrelay::fleet
