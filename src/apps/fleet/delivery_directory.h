// One site's day files and their checkpoint, at that site or as a copy at another.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "apps/fleet/day_files.h"

namespace fogrelay::fleet {

// What a site offers to another. `state` covers exactly the bytes of `versions`.
struct DirectorySnapshot {
  nlohmann::json state;  // Of the checkpoint, or null.
  FileVersions versions;
  std::map<std::string, DayFile> changed_files;  // By name. They must be stored with `state`.
  bool is_restored = false;    // The owner has taken all that it accepts of the copies.
  bool is_drained = false;     // The owner gets no further bytes.
  bool is_superseded = false;  // Of a copy: another site may have confirmed later versions.
  std::optional<std::int64_t> history_time_s;  // Of `versions`. See HistoryTimes.
};
void to_json(nlohmann::json& json, const DirectorySnapshot& snapshot);
void from_json(const nlohmann::json& json, DirectorySnapshot& snapshot);

// `file` is nullptr if it is damaged.
using FileVisitor = std::function<void(const std::string& name, DayFile* file)>;

// Methods that write throw std::system_error.
class DeliveryDirectory {
 public:
  explicit DeliveryDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // It omits damaged files, and reads only those that have changed since they were last read.
  [[nodiscard]] FileVersions list_versions();
  // Returns nullopt if the file is absent or damaged.
  [[nodiscard]] std::optional<DayFile> read_file(const std::string& name);
  void read_files(const std::string& name_prefix, const FileVisitor& visit_file);
  void write_file(const std::string& name, const DayFile& file);

  // Call before the write of what another site has sent. Throws std::runtime_error if the files
  // have reached their limit.
  void check_size() const;

  // Stores `state` and `files` atomically, and calls `handle_sync` once both survive a crash. After
  // an exception, the day files may be older than the checkpoint until the next call.
  void write_checkpoint(
      const nlohmann::json& state, const std::map<std::string, DayFile>& files,
      const std::function<void()>& handle_sync = [] {});
  // Returns the state of the last checkpoint, or null, and those of its files whose writes did not
  // complete. Throws std::exception if it is damaged.
  [[nodiscard]] DirectorySnapshot read_checkpoint();

 private:
  std::filesystem::path path_;
  // By file name. A damaged file has no version.
  std::map<std::string, std::pair<std::filesystem::file_time_type, std::optional<FileVersion>>>
      version_cache_;
};

}  // namespace fogrelay::fleet
