// Connects an edge's session records to the role, the disk and the admin server.
#pragma once

#include <thread>

#include "apps/sessions/session_store.h"
#include "drivers/posix/disk_reserve.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::server {

class SessionService {
 public:
  // Sets config.observe_player, and extends config.report_denial. Construct it before `loop` runs.
  SessionService(const std::filesystem::path& state_directory, sessions::StoreLimits limits,
                 edge::EdgeConfig& config, posix::EventLoop& loop);
  ~SessionService();  // Writes the current minute.

  // Thread-safe. `query` has "account", "first_minute" and "last_minute".
  [[nodiscard]] nlohmann::json answer_query(const nlohmann::json& query);

 private:
  [[nodiscard]] sessions::SessionStore& get_store(std::uint64_t viewer_id);
  void write_records(Duration wall_time);

  sessions::SessionStore store_;
  sessions::SessionStore rehearsal_store_;  // So that a rehearsal displaces no real record.
  posix::DiskReserve reserve_;
  KeyRing keys_;
  std::atomic<bool> has_write_failed_ = false;
  std::jthread thread_;
};

}  // namespace fogrelay::server
