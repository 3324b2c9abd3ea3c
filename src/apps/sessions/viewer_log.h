// An edge's viewer totals on disk: one JSON line for each interval, and one file for each hour.
#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "apps/sessions/viewer_totals.h"

namespace fogrelay::sessions {

inline constexpr std::int64_t viewer_interval_s = 10;
inline constexpr std::int64_t max_viewer_period_s = 24 * 3600;

// Times are seconds since the Unix epoch.
struct ViewerQuery {
  std::string stream_name;
  std::int64_t start_time_s = 0;
  std::int64_t end_time_s = 0;
  std::int64_t step_s = viewer_interval_s;  // Of the result's timeline.
  bool is_rehearsal = false;                // Selects the players of rehearsals, or all others.
};

struct ViewerSummary {
  std::map<std::int64_t, ViewerTotals> timeline;  // By the start of the step.
  std::map<std::string, ViewerTotals> clients;
  std::map<std::string, ViewerTotals> isps;

  void add_summary(const ViewerSummary& other);
};
void to_json(nlohmann::json& json, const ViewerSummary& summary);
// Throws nlohmann::json::exception or std::invalid_argument.
void from_json(const nlohmann::json& json, ViewerSummary& summary);

// Thread-safe.
class ViewerLog {
 public:
  // With a `retention` of zero, nothing is stored.
  ViewerLog(std::filesystem::path directory, Duration retention)
      : directory_(std::move(directory)), retention_s_(retention / 1s) {}

  // Never waits for the disk. Several calls may have the same `start_time_s`.
  void add_interval(std::int64_t start_time_s, const std::map<ViewerGroup, ViewerTotals>& groups);
  // Appends the added intervals, and deletes the oldest files beyond the retention. Throws
  // std::system_error, and then keeps the last hour's intervals for the next call.
  void write_intervals();
  // Sums the intervals that overlap the query's period. It skips a line that a crash has torn.
  // Throws std::invalid_argument for a period above max_viewer_period_s, and like write_intervals.
  [[nodiscard]] ViewerSummary read_summary(const ViewerQuery& query);

 private:
  struct Interval {
    std::int64_t start_time_s = 0;
    std::map<ViewerGroup, ViewerTotals> groups;
  };
  [[nodiscard]] std::filesystem::path get_path(std::int64_t hour) const;
  void append_interval(const Interval& interval);
  void remove_old_files() const;

  std::filesystem::path directory_;
  std::int64_t retention_s_;
  std::mutex file_mutex_;  // Guards the files and unwritten_intervals_. It is locked first.
  std::vector<Interval> unwritten_intervals_;
  std::mutex added_mutex_;
  std::vector<Interval> added_intervals_;
};

}  // namespace fogrelay::sessions
