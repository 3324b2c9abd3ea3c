#include "apps/fleet/day_files.h"

#include <fmt/chrono.h>

#include <climits>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/map_lookup.h"
#include "wire/credentials.h"

namespace fogrelay::fleet {
namespace {

constexpr std::array<std::string_view, 3> state_names{"open", "closed", "frozen"};
constexpr std::size_t trailer_index = 3;  // In the last row.

std::string_view get_state_name(FileState state) {
  return state_names.at(static_cast<std::size_t>(state));
}

FileState parse_state(const nlohmann::json& json) {
  const auto* name = std::ranges::find(state_names, json.get<std::string>());
  if (name == state_names.end()) throw std::runtime_error("the file's state is unknown");
  return static_cast<FileState>(name - state_names.begin());
}

std::uint64_t compute_checksum(const nlohmann::json& rows) {
  return compute_short_mac({}, to_byte_view(dump_json(rows)));
}

}  // namespace

void DayFile::add_site(std::uint32_t site_id) {
  if (std::ranges::count(site_ids, site_id) == 0) site_ids.push_back(site_id);
}

bool FileVersion::is_newer_than(const FileVersion& other) const {
  return std::tuple{state == FileState::frozen, byte_count, state} >
         std::tuple{other.state == FileState::frozen, other.byte_count, other.state};
}

FileVersion get_version(const DayFile& file) {
  FileVersion version{.state = file.state, .mac = file.mac};
  for (const auto& [sender, byte_count] : file.totals) version.byte_count += byte_count;
  return version;
}

void to_json(nlohmann::json& json, const FileVersion& version) {
  json = {version.byte_count, get_state_name(version.state), version.mac};
}

void from_json(const nlohmann::json& json, FileVersion& version) {
  version = {json.at(0), parse_state(json.at(1)), json.at(2)};
}

std::string dump_json(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

nlohmann::json format_totals(const DeliveryTotals& totals) {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [sender, byte_count] : totals)
    rows.push_back({sender.first, sender.second, byte_count});
  return rows;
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

nlohmann::json format_day_file(const DayFile& file) {
  nlohmann::json rows = format_totals(file.totals);
  rows.push_back(
      {0,
       "",
       0,
       {{"sites", file.site_ids}, {"state", get_state_name(file.state)}, {"mac", file.mac}}});
  const std::uint64_t checksum = compute_checksum(rows);
  rows.back()[trailer_index]["checksum"] = checksum;
  return rows;
}

DayFile parse_day_file(nlohmann::json rows) {
  DayFile file;
  if (!rows.is_array() || rows.empty()) throw std::runtime_error("it is no array of rows");
  if (rows.back().size() > trailer_index) {
    nlohmann::json& trailer = rows.back().at(trailer_index);
    const nlohmann::json checksum = trailer.at("checksum");
    trailer.erase("checksum");
    if (!checksum.is_number_unsigned() || checksum != compute_checksum(rows))
      throw std::runtime_error("its checksum is wrong");
    trailer.at("sites").get_to(file.site_ids);
    file.state = parse_state(trailer.at("state"));
    file.mac = trailer.at("mac");
    rows.erase(rows.size() - 1);
  }
  add_totals(file.totals, rows);
  return file;
}

std::uint64_t compute_file_mac(const Key128& key, const std::string& name, const DayFile& file) {
  return compute_short_mac(
      key, to_byte_view(dump_json(
               {name, format_totals(file.totals), file.site_ids, get_state_name(file.state)})));
}

bool can_replace_file(const DayFile& file, const DayFile& earlier_file) {
  return !get_version(earlier_file).is_newer_than(get_version(file)) &&
         std::ranges::all_of(earlier_file.totals, [&](const auto& row) {
           const std::uint64_t* byte_count = find_value(file.totals, row.first);
           return byte_count != nullptr && *byte_count >= row.second;
         });
}

}  // namespace fogrelay::fleet
