// Runs a ControlReplica in a real process: its tasks on threads, and its storage in a file.
#pragma once

#include <list>
#include <mutex>

#include "apps/admin/control_file.h"
#include "apps/admin/server_status.h"
#include "control/control_replica.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::admin {

class ReplicaHost final : private ReplicaDriver {
 public:
  // Throws like read_control_file. An empty `state_directory` stores nothing. Construct it before
  // `loop` runs get_replica(). The references must outlive *this.
  ReplicaHost(ReplicaConfig config, const std::filesystem::path& state_directory, Node& role,
              posix::EventLoop& loop);

  // These two are for the loop's thread.
  [[nodiscard]] ControlReplica& get_replica() { return replica_; }
  // Adds what depends on the cluster's controls, and on the catch-up.
  void extend_status(TimePoint now, ServerStatus& status) const;

  // The rest is thread-safe.
  [[nodiscard]] SharedControls get_controls() const;
  [[nodiscard]] bool is_catching_up() const;
  // Not for the loop's thread. Throws the error of ControlReplica::RequestHandler, or
  // std::runtime_error if the role does not respond.
  void execute_request(const SignedControl& request);

 private:
  void start_task(ReplicaTask task) override;
  void publish_controls(const SharedControls& controls, bool is_catching_up) override;
  void write_log(ReplicaLogLevel level, std::string_view message) override;

  posix::EventLoop& loop_;
  mutable std::mutex mutex_;  // Guards the next two members.
  SharedControls controls_;
  bool is_catching_up_ = true;
  std::unique_ptr<ControlStorage> storage_;
  std::list<std::future<void>> tasks_;  // Their threads end before storage_ does.
  ControlReplica replica_;
};

}  // namespace fogrelay::admin
