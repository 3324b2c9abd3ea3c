// Stores until when this server's copy of each previous site was complete, so that an export can
// name a site that was removed without one. See journal/bugs/drain-succeeds-without-copy.md.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

namespace fogrelay::fleet {

// Times are seconds since the Unix epoch.
struct StoredCopyTimes {
  std::int64_t start_time_s = 0;  // When this disk began to record the times.
  std::map<std::uint32_t, std::int64_t> times_s;
};

// Reads a result of CopyTimes::format_times. Throws nlohmann::json::exception.
[[nodiscard]] StoredCopyTimes parse_copy_times(const nlohmann::json& json);

// Thread-safe.
class CopyTimes {
 public:
  explicit CopyTimes(const std::filesystem::path& directory);

  // `time_s` is 0 while older files lack a copy.
  void set_time(std::uint32_t site_id, std::int64_t time_s);
  // Does nothing without a change. A failure is logged.
  void write_file();
  [[nodiscard]] nlohmann::json format_times() const;

 private:
  const std::filesystem::path path_;
  std::int64_t start_time_s_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<std::uint32_t, std::int64_t> times_s_;
  bool is_stored_ = false;
};

}  // namespace fogrelay::fleet
