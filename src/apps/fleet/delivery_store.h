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

#include "apps/fleet/day_files.h"
#include "control/controls.h"

namespace fogrelay::fleet {

// The stream's running or last match, such as "main@2027-01-08T20:00:00Z". Empty if start-match has
// started none.
[[nodiscard]] std::string name_match(const Controls& controls, const std::string& stream_name);
// Throws std::invalid_argument unless `period` is a month or a day.
void validate_period(const std::string& period);

// What a server must know after a restart to count no delivery twice. Both run on another thread.
struct Checkpoint {
  std::function<nlohmann::json()> format_state;
  std::function<void()> handle_sync;
};

// Each process writes its own file for each day, so none overwrites what another has stored. A
// thread writes every flush_interval. Thread-safe.
class DeliveryStore {
 public:
  static constexpr Duration flush_interval = 4s;

  explicit DeliveryStore(std::filesystem::path directory);

  // Never waits for the disk. `match` is empty, or a result of name_match.
  void add_bytes(const std::string& day, std::uint64_t id, const std::string& isp_name,
                 std::uint64_t byte_count, const std::string& match = {});
  // Stores `checkpoint` atomically with the bytes, which are by match. It never waits for the disk,
  // and replaces a checkpoint that is not yet synced.
  void add_batch(const std::string& day, const std::map<std::string, DeliveryTotals>& totals,
                 Checkpoint checkpoint);
  // Call first. Returns the state of the last checkpoint, or null, and completes the writes of its
  // bytes. Throws std::exception if it is damaged.
  [[nodiscard]] nlohmann::json recover_checkpoint();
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
  void write_checkpoint(const Checkpoint& checkpoint) const;

  std::filesystem::path directory_;
  std::mutex pending_mutex_;
  std::map<std::string, DeliveryTotals> pending_totals_;  // By "DAY" or "DAY.MATCH".
  std::optional<Checkpoint> pending_checkpoint_;
  std::mutex file_mutex_;
  std::optional<Checkpoint> unwritten_checkpoint_;
  std::map<std::string, DayFile> files_;  // By the same key.
  std::atomic<bool> has_write_failed_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace fogrelay::fleet
