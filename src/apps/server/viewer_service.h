// Connects an edge's viewer statistics to the role, the disk and the admin server.
#pragma once

#include <thread>

#include "apps/admin/admin_target.h"
#include "apps/server/server_config.h"
#include "apps/sessions/viewer_log.h"
#include "apps/sessions/viewer_meter.h"

namespace fogrelay::server {

class ViewerService {
 public:
  // Extends file.config.observe_player. Construct it before `loop` runs.
  ViewerService(EdgeFile& file, posix::EventLoop& loop);
  ~ViewerService();  // Writes the current interval.

  // Adds ServerStatus::viewer_groups, and the document "/viewers", which is a ViewerSummary.
  void extend_target(admin::AdminTarget& target);

 private:
  [[nodiscard]] std::string_view find_isp(const Address& address) const;
  // Gives the log what the meter has counted since the last call.
  void end_interval(TimePoint now);
  [[nodiscard]] std::string answer_query(const std::map<std::string, std::string>& query);
  void collect_groups(admin::ServerStatus& status) const;
  // These two run on thread_.
  void write_log();
  void poll_prefix_file();

  posix::EventLoop& loop_;
  std::optional<prefix_file::PrefixFile> prefix_file_;
  std::shared_ptr<const PrefixTable> prefix_table_;  // Null without a file.
  sessions::ViewerMeter meter_;
  std::map<sessions::ViewerGroup, sessions::ViewerTotals> logged_totals_;
  std::int64_t interval_start_s_;
  sessions::ViewerLog log_;
  bool has_write_failed_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace fogrelay::server
