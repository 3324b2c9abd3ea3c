// Starts the services of `fogrelay up`, waits for their readiness, and stops them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "drivers/posix/process_group.h"
#include "drivers/posix/unix_socket.h"

namespace fogrelay::launcher {

struct ProcessSpecification {
  std::string role;
  std::string name;  // Unique, such as "edge-0".
  std::vector<std::string> arguments;
  bool reports_readiness = true;  // Through $NOTIFY_SOCKET.
  std::string admin_address;      // Empty if it has none.
};

struct ChildProcess {
  ProcessSpecification specification;
  std::filesystem::path log_path;
  pid_t pid = 0;
  bool is_ready = false;
};

// Blocks SIGINT, SIGTERM, SIGHUP and SIGCHLD, so create it before any thread. The children receive
// SIGTERM if this process dies.
class ServiceSupervisor {
 public:
  explicit ServiceSupervisor(std::filesystem::path log_directory);
  ~ServiceSupervisor();  // Sends SIGTERM, and SIGKILL to a process that remains after a few
                         // seconds.

  void start_process(ProcessSpecification specification);
  // Returns false if a stop signal arrives first. Throws std::runtime_error, with the end of the
  // process's log, if a process exits or is not ready within `timeout`.
  [[nodiscard]] bool wait_until_ready(Duration timeout);
  // Reports each process that exits, and does not restart it.
  void wait_for_stop_signal();

  [[nodiscard]] const std::vector<ChildProcess>& get_processes() const { return processes_; }

 private:
  void handle_events(Duration timeout);
  void print_status(const std::string& text);

  std::filesystem::path log_directory_;
  posix::FileDescriptor signals_;
  posix::UnixSocket notifications_;
  posix::ProcessGroup group_{SIGTERM};
  std::vector<ChildProcess> processes_;
  std::string last_status_;
  bool is_stop_requested_ = false;
};

}  // namespace fogrelay::launcher
