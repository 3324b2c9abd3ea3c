// Keeps one server's delivered bytes on disk, by UTC day. See journal/delivery-accounts.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <thread>

#include "control/controls.h"

namespace fogrelay::fleet {

// Bytes by the sender's id and ISP. The id is that of a fog node, or of an edge's site.
using DeliveryTotals = std::map<std::pair<std::uint64_t, std::string>, std::uint64_t>;

// A JSON array of [id, ISP, bytes].
[[nodiscard]] std::string format_totals(const DeliveryTotals& totals);
// Adds such an array to `totals`. Throws nlohmann::json::exception, with no effect.
void add_totals(DeliveryTotals& totals, const nlohmann::json& rows);

// Such as "2027-01-08". `wall_time` is the time since the Unix epoch.
[[nodiscard]] std::string format_day(Duration wall_time);
// The stream's running or last match, such as "main@2027-01-08T20:00:00Z". Empty if start-match has
// started none.
[[nodiscard]] std::string name_match(const Controls& controls, const std::string& stream_name);
// The results of name_match for the matches that run, joined with commas.
[[nodiscard]] std::string name_running_matches(const Controls& controls);
// Throws std::invalid_argument unless `period` is a month or a day.
void validate_period(const std::string& period);

// Each process writes its own file for each day, so none overwrites what another has stored. A
// thread writes every flush_interval. Thread-safe.
class DeliveryStore {
 public:
  static constexpr Duration flush_interval = 4s;
  static constexpr std::size_t retained_day_count = 400;  // Of those with deliveries.

  explicit DeliveryStore(std::filesystem::path directory);

  // Never waits for the disk. `match` is empty, or a result of the two functions above.
  void add_bytes(const std::string& day, std::uint64_t id, const std::string& isp_name,
                 std::uint64_t byte_count, const std::string& match = {});
  // Throws like validate_period, or std::runtime_error, naming the file, if one of the period
  // cannot be written or read. With `match`, only the bytes of that match count.
  [[nodiscard]] DeliveryTotals read_period(const std::string& period,
                                           const std::optional<std::string>& match = {});
  // Throws the same. In the result, the name of each match takes the place of the ISP.
  [[nodiscard]] DeliveryTotals sum_matches(const std::string& period);
  // True while some bytes are only in memory because the last write has failed.
  [[nodiscard]] bool has_write_failed() const { return has_write_failed_; }

 private:
  struct DayFile {
    std::filesystem::path path;
    DeliveryTotals totals;
    bool is_stored = false;
  };
  using FileVisitor = std::function<void(const std::string& match, const nlohmann::json& rows)>;
  void read_files(const std::string& period, const FileVisitor& visit_file);
  void run_writer(const std::stop_token& stop_token);
  // These two need file_mutex_. write_files throws only for a day that starts with `period`.
  void write_files(const std::string& period);
  void remove_expired_files() const;

  std::filesystem::path directory_;
  std::mutex pending_mutex_;
  std::map<std::string, DeliveryTotals> pending_totals_;  // By "DAY" or "DAY.MATCH".
  std::mutex file_mutex_;
  std::map<std::string, DayFile> files_;  // By the same key.
  std::atomic<bool> has_write_failed_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace fogrelay::fleet
