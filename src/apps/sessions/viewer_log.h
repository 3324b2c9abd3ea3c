// An edge's viewer totals on disk: one JSON line for each interval, and one file for each hour. A
// journal has the parts of the open interval, so that a crash does not lose it.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <set>
#include <stop_token>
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

struct ChunkCounts {
  std::int64_t played_count = 0;
  std::int64_t skipped_count = 0;
  bool operator==(const ChunkCounts&) const = default;
};

// Thread-safe.
class ViewerLog {
 public:
  // With a `retention` of zero, nothing is stored.
  ViewerLog(std::filesystem::path directory, Duration retention)
      : directory_(std::move(directory)), retention_s_(retention / 1s) {}

  // Call first. Takes over the journal of the previous process, and returns the counts of all
  // earlier ones: `stored_counts`, unless the journal has later ones.
  ChunkCounts read_journal(ChunkCounts stored_counts);
  // These two never wait for the disk. Another `start_time_s` ends the open interval.
  void add_totals(std::int64_t start_time_s, ViewerGroupTotals groups);
  // Ends the open interval, and keeps it out of the match that has started at `match_start_time_s`.
  void end_interval(std::optional<std::int64_t> match_start_time_s = {});

  // Returns once write_additions has work, or on a stop request.
  void wait_for_additions(const std::stop_token& stop_token);
  // Also deletes the oldest files beyond the retention. Throws std::system_error, and then keeps
  // the last hour's intervals for the next call.
  void write_additions();
  // Makes the written lines durable, without delaying write_additions. Throws std::system_error.
  void sync_files();

  // Sums the intervals that overlap the query's period, including the unwritten ones. It skips a
  // line that a crash has torn. Throws std::invalid_argument for a period above
  // max_viewer_period_s, and std::system_error.
  [[nodiscard]] ViewerSummary read_summary(const ViewerQuery& query);

 private:
  struct Interval {
    std::int64_t start_time_s = 0;
    ViewerGroupTotals groups;
    bool has_ended = false;
    std::optional<std::int64_t> match_start_time_s;
    std::uint64_t id = 0;  // After a crash, a file can have an interval twice.

    [[nodiscard]] nlohmann::json create_line() const;
  };
  [[nodiscard]] std::filesystem::path get_path(std::int64_t hour) const;
  // These four need file_mutex_.
  void take_additions();
  void append_interval(const Interval& interval);
  void append_text(const std::filesystem::path& path, const std::string& text,
                   bool truncates = false);
  [[nodiscard]] std::string format_journal_line(const Interval& part) const;
  void remove_old_files() const;

  std::filesystem::path directory_;
  std::int64_t retention_s_;
  std::mutex file_mutex_;  // Guards the files and the next six. It is locked first.
  std::deque<Interval> unwritten_intervals_;  // Only the last may be open.
  std::string unwritten_journal_text_;
  bool is_journal_outdated_ = false;  // It has an interval that has been written, or lacks a part.
  ChunkCounts counts_;                // Of all processes.
  std::uint64_t last_id_ = 0;
  std::set<std::filesystem::path> unsynced_paths_;
  std::mutex added_mutex_;
  std::condition_variable_any added_condition_;
  std::vector<Interval> additions_;
};

}  // namespace fogrelay::sessions
