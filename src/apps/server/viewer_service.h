// Connects an edge's viewer statistics to the role, the disk and the admin server.
#pragma once

#include <thread>

#include "apps/admin/admin_target.h"
#include "apps/server/server_config.h"
#include "apps/server/viewer_state_file.h"
#include "apps/sessions/viewer_meter.h"
#include "base/token_bucket.h"
#include "drivers/posix/disk_reserve.h"

namespace fogrelay::server {

class ViewerService {
 public:
  // Extends file.config.observe_player. Construct it before `loop` runs.
  ViewerService(EdgeFile& file, posix::EventLoop& loop);
  ~ViewerService();  // Writes the current interval.

  // Adds the viewers' figures to ServerStatus, and the document "/viewers", which is a
  // ViewerSummary.
  void extend_target(admin::AdminTarget& target);

 private:
  [[nodiscard]] std::string_view find_isp(const Address& address) const;
  // Gives the log what the meter has counted since the last call.
  void flush_totals();
  void advance_time(TimePoint now);
  void follow_matches(const Controls& controls);
  [[nodiscard]] std::string answer_query(const std::map<std::string, std::string>& query);
  void collect_status(admin::ServerStatus& status);
  // These three run on the threads.
  void write_log();
  void sync_files(bool is_stopping);
  void poll_prefix_file();

  posix::EventLoop& loop_;
  std::optional<prefix_file::PrefixFile> prefix_file_;
  std::shared_ptr<const PrefixTable> prefix_table_;  // Null without a file.
  sessions::ViewerMeter meter_;
  std::int64_t interval_start_s_;
  TokenBucket flush_limit_;
  std::map<std::string, Duration> match_start_times_;  // As in Controls.
  std::filesystem::path directory_;
  posix::DiskReserve reserve_;
  sessions::ViewerLog log_;
  std::mutex mutex_;  // Guards the next two. It is never held during a write.
  StoredViewerState state_;
  TimePoint activity_time_ = infinite_past;        // When the meter last counted anything.
  std::optional<StoredViewerState> stored_state_;  // These four belong to sync_thread_.
  TimePoint store_time_ = infinite_past;
  bool is_stored_as_active_ = false;
  bool has_sync_failed_ = false;
  bool has_write_failed_ = false;
  std::jthread write_thread_;  // Last, so that these end before the other members do.
  std::jthread sync_thread_;
};

}  // namespace fogrelay::server
