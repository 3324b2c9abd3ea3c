#include "apps/fleet/copy_store.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>

#include "base/map_lookup.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fleet {
namespace {

constexpr std::string_view list_version_name = "list_version";

}  // namespace

std::vector<std::uint32_t> CopyStore::list_sites() {
  const std::scoped_lock lock{mutex_};
  std::vector<std::uint32_t> site_ids;
  if (!std::filesystem::exists(path_)) return site_ids;
  for (const auto& entry : std::filesystem::directory_iterator{path_}) {
    const std::string name = entry.path().filename();
    std::uint32_t site_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), site_id);
    if (name == std::to_string(site_id) && entry.is_directory()) site_ids.push_back(site_id);
  }
  return site_ids;
}

CopyStore::Copy& CopyStore::open_copy(std::uint32_t site_id) {
  if (Copy* copy = find_value(copies_, site_id)) return *copy;
  DeliveryDirectory directory{path_ / std::to_string(site_id)};
  DirectorySnapshot checkpoint;
  try {
    checkpoint = directory.read_checkpoint();
  } catch (const std::exception& error) {
    spdlog::warn("ignoring the checkpoint in {}: {}", directory.get_path().string(), error.what());
  }
  std::uint32_t list_version = 0;
  std::ifstream{directory.get_path() / list_version_name} >> list_version;
  return copies_
      .emplace(site_id, Copy{std::move(directory), std::move(checkpoint.state),
                             std::move(checkpoint.changed_files), list_version})
      .first->second;
}

DirectorySnapshot CopyStore::make_snapshot(std::uint32_t site_id) {
  const std::scoped_lock lock{mutex_};
  DirectorySnapshot snapshot;
  // Any server can name any site, so an absent one must not get an entry.
  if (!std::filesystem::exists(path_ / std::to_string(site_id))) return snapshot;
  Copy& copy = open_copy(site_id);
  snapshot.state = copy.state;
  snapshot.versions = copy.directory.list_versions();
  for (const auto& [name, file] : copy.unwritten_files) snapshot.versions[name] = get_version(file);
  return snapshot;
}

std::optional<DayFile> CopyStore::read_file(Copy& copy, const std::string& name) {
  const DayFile* file = find_value(copy.unwritten_files, name);
  return file != nullptr ? *file : copy.directory.read_file(name);
}

std::optional<DayFile> CopyStore::read_file(std::uint32_t site_id, const std::string& name) {
  const std::scoped_lock lock{mutex_};
  if (!std::filesystem::exists(path_ / std::to_string(site_id))) return std::nullopt;
  return read_file(open_copy(site_id), name);
}

void CopyStore::read_files(std::uint32_t site_id, const std::string& period,
                           const FileVisitor& visit_file) {
  const std::scoped_lock lock{mutex_};
  Copy& copy = open_copy(site_id);
  copy.directory.read_files(period, [&](const std::string& name, DayFile* file) {
    if (!copy.unwritten_files.contains(name)) visit_file(name, file);
  });
  for (auto& [name, file] : std::map{copy.unwritten_files}) {
    if (name.starts_with(period)) visit_file(name, &file);
  }
}

void CopyStore::store_checkpoint(std::uint32_t site_id, const nlohmann::json& state,
                                 std::map<std::string, DayFile> files) {
  const std::scoped_lock lock{mutex_};
  Copy& copy = open_copy(site_id);
  std::erase_if(files, [&](const auto& entry) {
    const std::optional<DayFile> file = read_file(copy, entry.first);
    return file && (get_version(*file) == get_version(entry.second) ||
                    !can_replace_file(entry.second, *file));
  });
  files.insert(copy.unwritten_files.begin(), copy.unwritten_files.end());
  if (files.empty() && state == copy.state) return;
  copy.directory.check_size();
  copy.directory.write_checkpoint(state, files, [&] {
    copy.state = state;
    copy.unwritten_files = files;
  });
  copy.unwritten_files.clear();
  remove_expired_files(copy.directory.get_path());
}

bool CopyStore::store_file(std::uint32_t site_id, const std::string& name, const DayFile& file) {
  const std::scoped_lock lock{mutex_};
  Copy& copy = open_copy(site_id);
  const std::optional<DayFile> earlier_file = read_file(copy, name);
  if (earlier_file && !can_replace_file(file, *earlier_file)) return false;
  copy.directory.check_size();
  copy.directory.write_file(name, file);
  return true;
}

std::uint32_t CopyStore::get_list_version(std::uint32_t site_id) {
  const std::scoped_lock lock{mutex_};
  if (!std::filesystem::exists(path_ / std::to_string(site_id))) return 0;
  return open_copy(site_id).list_version;
}

void CopyStore::store_list_version(std::uint32_t site_id, std::uint32_t version) {
  const std::scoped_lock lock{mutex_};
  Copy& copy = open_copy(site_id);
  if (copy.list_version == version || !std::filesystem::exists(copy.directory.get_path())) return;
  posix::write_text_file(copy.directory.get_path() / list_version_name, std::to_string(version),
                         posix::FileAccess::owner_only);
  copy.list_version = version;
}

void CopyStore::remove_site(std::uint32_t site_id) {
  const std::scoped_lock lock{mutex_};
  copies_.erase(site_id);
  std::filesystem::remove_all(path_ / std::to_string(site_id));
}

}  // namespace fogrelay::fleet
