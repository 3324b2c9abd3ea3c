#include "apps/fleet/delivery_directory.h"

#include <fmt/format.h>

#include "base/map_lookup.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fleet {
namespace {

constexpr std::string_view checkpoint_name = "checkpoint";
// 400 days of four matches on 5,000 fog nodes take about 0.3 GB.
constexpr std::uintmax_t max_directory_size = 4'000'000'000;

nlohmann::json format_files(const std::map<std::string, DayFile>& files) {
  nlohmann::json json = nlohmann::json::object();
  for (const auto& [name, file] : files) json[name] = format_day_file(file);
  return json;
}

std::map<std::string, DayFile> parse_files(const nlohmann::json& json) {
  std::map<std::string, DayFile> files;
  for (const auto& [name, rows] : json.items()) {
    if (is_day_file_name(name)) files[name] = parse_day_file(rows);
  }
  return files;
}

}  // namespace

void to_json(nlohmann::json& json, const DirectorySnapshot& snapshot) {
  json = {{"state", snapshot.state},
          {"versions", snapshot.versions},
          {"files", format_files(snapshot.changed_files)},
          {"is_restored", snapshot.is_restored},
          {"is_drained", snapshot.is_drained}};
  if (snapshot.is_superseded) json["is_superseded"] = true;
  if (snapshot.history_time_s) json["history_time_s"] = *snapshot.history_time_s;
}

void from_json(const nlohmann::json& json, DirectorySnapshot& snapshot) {
  snapshot.state = json.at("state");
  json.at("versions").get_to(snapshot.versions);
  snapshot.changed_files = parse_files(json.at("files"));
  snapshot.is_restored = json.at("is_restored");
  snapshot.is_drained = json.value("is_drained", false);
  snapshot.is_superseded = json.value("is_superseded", false);
  snapshot.history_time_s.reset();
  if (json.contains("history_time_s"))
    snapshot.history_time_s = json["history_time_s"].get<std::int64_t>();
}

FileVersions DeliveryDirectory::list_versions() {
  FileVersions versions;
  for (const auto& entry : list_day_files(path_)) {
    const std::string name = entry.path().filename();
    const auto& [write_time, version] = version_cache_[name];
    if (!version || write_time != entry.last_write_time()) std::ignore = read_file(name);
    if (version) versions[name] = *version;
  }
  return versions;
}

std::optional<DayFile> DeliveryDirectory::read_file(const std::string& name) {
  if (!is_day_file_name(name) || !std::filesystem::exists(path_ / name)) return std::nullopt;
  auto& [write_time, version] = version_cache_[name];
  try {
    // The time is read first, so a write during the read is noticed by the next call.
    write_time = std::filesystem::last_write_time(path_ / name);
    DayFile file =
        parse_day_file(parse_json(posix::read_text_file(path_ / name, max_day_file_size)));
    version = get_version(file);
    return file;
  } catch (const std::exception&) {
    version.reset();
    return std::nullopt;
  }
}

void DeliveryDirectory::read_files(const std::string& name_prefix, const FileVisitor& visit_file) {
  for (const auto& entry : list_day_files(path_)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(name_prefix)) continue;
    std::optional<DayFile> file = read_file(name);
    visit_file(name, file ? &*file : nullptr);
  }
}

void DeliveryDirectory::write_file(const std::string& name, const DayFile& file) {
  std::filesystem::create_directories(path_);
  // Two writes can have the same time.
  if (auto* entry = find_value(version_cache_, name)) entry->second.reset();
  posix::write_text_file(path_ / name, dump_json(format_day_file(file)),
                         posix::FileAccess::owner_only);
}

void DeliveryDirectory::check_size() const {
  std::uintmax_t size = 0;
  for (const auto& entry : list_day_files(path_)) size += entry.file_size();
  if (size > max_directory_size)
    throw std::runtime_error(
        fmt::format("{} exceeds {} bytes", path_.string(), max_directory_size));
}

// The checkpoint is a redo log. It then drops its files, so that a deleted one does not return.
void DeliveryDirectory::write_checkpoint(const nlohmann::json& state,
                                         const std::map<std::string, DayFile>& files,
                                         const std::function<void()>& handle_sync) {
  std::filesystem::create_directories(path_);
  posix::write_text_file(path_ / checkpoint_name,
                         dump_json({{"state", state}, {"files", format_files(files)}}),
                         posix::FileAccess::owner_only);
  handle_sync();
  for (const auto& [name, file] : files) write_file(name, file);
  if (!files.empty()) write_checkpoint(state, {});
}

DirectorySnapshot DeliveryDirectory::read_checkpoint() {
  DirectorySnapshot checkpoint;
  if (!std::filesystem::exists(path_ / checkpoint_name)) return checkpoint;
  const nlohmann::json json =
      parse_json(posix::read_text_file(path_ / checkpoint_name, max_day_file_size));
  checkpoint.state = json.at("state");
  checkpoint.changed_files = parse_files(json.at("files"));
  // A file that was restored from the next site can be later than the checkpoint.
  std::erase_if(checkpoint.changed_files, [&](const auto& entry) {
    const std::optional<DayFile> file = read_file(entry.first);
    return file && can_replace_file(*file, entry.second);
  });
  return checkpoint;
}

}  // namespace fogrelay::fleet
