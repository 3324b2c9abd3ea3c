#include "apps/fleet/day_files.h"

#include <fmt/chrono.h>

#include <climits>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/map_lookup.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"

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

DeliveryTotals parse_totals(const std::string& content) {
  DeliveryTotals totals;
  add_totals(totals, parse_json(content));
  return totals;
}

std::optional<DeliveryTotals> read_totals(const std::filesystem::path& path) {
  try {
    return parse_totals(posix::read_text_file(path, max_day_file_size));
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

bool is_later_version(const DeliveryTotals& totals, const DeliveryTotals& earlier_totals) {
  return std::ranges::all_of(earlier_totals, [&](const auto& row) {
    const std::uint64_t* byte_count = find_value(totals, row.first);
    return byte_count != nullptr && *byte_count >= row.second;
  });
}

}  // namespace fogrelay::fleet
