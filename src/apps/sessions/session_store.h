// An edge's session records: one file for each minute, sorted by viewer, and the current minute
// also in memory.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <filesystem>
#include <map>
#include <mutex>

#include "apps/sessions/session_record.h"

namespace fogrelay::sessions {

inline constexpr Minute max_query_minute_count = 361;

struct StoreLimits {
  Duration retention = 7 * 24h;  // Zero: nothing is recorded.
  // One record per minute of a full site's 40,000 players takes 22.6 GB in 7 days. The rest is for
  // the further records of switches, waits and denials.
  std::uintmax_t max_total_size = 30'000'000'000;
};

// Thread-safe. Each `wall_time` is a time since the Unix epoch.
class SessionStore {
 public:
  SessionStore(std::filesystem::path directory, StoreLimits limits)
      : directory_(std::move(directory)), limits_(limits) {}

  // These two never wait for the disk.
  void record_sample(Duration wall_time, const edge::PlayerSample& sample);
  void record_denial(Duration wall_time, std::uint64_t viewer_id, DenialCause cause);
  // Call about every second. Writes the new records, and deletes the oldest files
  // beyond the limits. Throws std::exception, and then keeps the records for the next call.
  void write_records(Duration wall_time);
  // An array of the results of describe_record. Throws std::invalid_argument for a range of more
  // than max_query_minute_count.
  [[nodiscard]] nlohmann::json find_records(std::uint64_t viewer_id, Minute first_minute,
                                            Minute last_minute);
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  static constexpr std::uint32_t no_index = UINT32_MAX;
  struct Entry {
    SessionRecord record;
    std::uint32_t previous_index = no_index;  // Of the same viewer.
  };
  struct MinuteTable {
    std::deque<Entry> entries;
    boost::unordered_flat_map<std::uint64_t, std::uint32_t> last_indices;  // By viewer.
    bool has_changed = false;  // Since the last snapshot.

    [[nodiscard]] std::uint32_t get_last_index(std::uint64_t viewer_id) const {
      const auto entry = last_indices.find(viewer_id);
      return entry == last_indices.end() ? no_index : entry->second;
    }
    [[nodiscard]] std::vector<SessionRecord> list_records() const;
    // Appends the viewer's records, oldest first.
    void copy_records(std::uint64_t viewer_id, std::vector<SessionRecord>& records) const;
  };
  // The minute whose file already has a state of a table that is still in memory.
  struct Snapshot {
    Minute minute = 0;
    std::vector<SessionRecord> earlier_records;  // The file's content before that.
  };
  // Returns the record that continues `initial`, or null beyond the limits. It needs table_mutex_.
  [[nodiscard]] SessionRecord* find_or_add_record(Minute minute, const SessionRecord& initial);
  [[nodiscard]] std::filesystem::path get_path(Minute minute, int version = 2) const;
  // These three need file_mutex_. The first returns the stored records that no table has.
  [[nodiscard]] std::vector<SessionRecord> read_earlier_records(Minute minute,
                                                                std::uint64_t first_id,
                                                                std::uint64_t last_id) const;
  void write_minute(Minute minute, const std::vector<SessionRecord>& new_records) const;
  void write_snapshot(Duration wall_time);
  void remove_old_files(Minute minute, std::uintmax_t reserved_size) const;
  // Returns the number of records in ended_tables_. It needs file_mutex_.
  std::size_t collect_ended_tables(Minute minute);

  std::filesystem::path directory_;
  StoreLimits limits_;
  std::mutex file_mutex_;  // Guards the files and the next five. It is locked first.
  std::optional<Snapshot> snapshot_;
  Duration snapshot_time_{};
  std::optional<Minute> written_minute_;
  Minute clock_start_minute_ = 0;  // Of the first write, or of the first after a step of the clock.
  std::deque<std::pair<Minute, MinuteTable>> ended_tables_;  // Not yet written, oldest first.
  std::mutex table_mutex_;
  std::map<Minute, MinuteTable> tables_;
  std::atomic<std::uint64_t> dropped_count_ = 0;
};

}  // namespace fogrelay::sessions
