// Stores for each site when the history of its delivery files began. A new disk begins a new one,
// so an export can tell it from a new site. See journal/bugs/lost-disk-is-not-exported.md.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

namespace fogrelay::fleet {

using SiteTimes = std::map<std::uint32_t, std::int64_t>;  // Seconds since the Unix epoch.

// Thread-safe.
class HistoryTimes {
 public:
  // A damaged file is logged, and counts as empty.
  explicit HistoryTimes(std::filesystem::path path);

  // Keeps the earlier of `time_s` and the site's present time.
  void lower_time(std::uint32_t site_id, std::int64_t time_s);
  // Does nothing without a change. A failure is logged.
  void write_file();
  [[nodiscard]] SiteTimes get_times_s() const;
  // As of the last successful write.
  [[nodiscard]] std::optional<std::int64_t> find_stored_time_s(std::uint32_t site_id) const;

 private:
  const std::filesystem::path path_;
  bool has_write_failed_ = false;  // Only one thread calls write_file.
  mutable std::mutex mutex_;       // Guards the rest.
  SiteTimes times_s_;
  SiteTimes stored_times_s_;
};

}  // namespace fogrelay::fleet
