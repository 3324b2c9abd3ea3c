// Gives a server each new version of its key files.
#pragma once

#include <atomic>
#include <thread>

#include "apps/admin/audit_log.h"
#include "drivers/posix/event_loop.h"
#include "wire/key_ring.h"

namespace fogrelay::server {

struct KeySource {
  std::shared_ptr<KeyRing> ring;       // The role's ServerConfig::keys.
  std::function<KeyRing()> read_ring;  // Throws std::exception.
};

class KeyWatcher {
 public:
  // Construct it before `loop` runs. `loop` must outlive *this.
  KeyWatcher(KeySource source, posix::EventLoop& loop,
             std::optional<admin::AuditLog> audit_log = {});

  // Thread-safe.
  [[nodiscard]] std::shared_ptr<const KeyRing> get_ring() const;

 private:
  void poll_files();
  void audit_ring(const KeyRing& ring) const;

  KeySource source_;
  posix::EventLoop& loop_;
  std::optional<admin::AuditLog> audit_log_;
  mutable std::mutex mutex_;
  std::shared_ptr<const KeyRing> latest_ring_;
  std::string last_error_;
  std::atomic<bool> is_invalid_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace fogrelay::server
