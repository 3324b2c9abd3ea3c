// Child processes that do not outlive their parent.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace fogrelay::posix {

// For a child process: prints an exception of `function`, and exits with status 1.
void exit_on_exception(const std::function<void()>& function);

void unblock_signals();
// Replaces this process with arguments[0] from PATH, with no blocked signal and the further
// variables of `environment`. Throws std::system_error.
void execute_program(std::vector<std::string> arguments,
                     const std::map<std::string, std::string>& environment);
void wait_for_child(pid_t pid);

// Names `log_path` and quotes its last lines, for an error message.
[[nodiscard]] std::string describe_log(const std::filesystem::path& log_path);

struct ProcessExit {
  bool has_failed = false;
  std::string description;  // The process's name, its status or signal, and the end of its log.
};

// The calling process must have no other thread while it starts a child.
class ProcessGroup {
 public:
  // The children receive `orphan_signal` if this process dies.
  explicit ProcessGroup(int orphan_signal = SIGKILL) : orphan_signal_(orphan_signal) {}
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup();  // Kills the remaining children, and waits for them.

  // `name` appears in errors and in the process list.
  pid_t fork_function(const std::string& name, const std::function<void()>& function);
  // Calls execute_program in a child that has no input, and its output in `log_path`.
  pid_t start_program(const std::string& name, std::vector<std::string> arguments,
                      const std::filesystem::path& log_path,
                      const std::map<std::string, std::string>& environment = {});
  void send_signal(int signal_number) const;
  // Removes the children that have exited. Does not block.
  std::vector<ProcessExit> reap_children();
  // Calls reap_children, and throws std::runtime_error if one of them has failed.
  void check_children();
  [[nodiscard]] bool has_children() const { return !children_.empty(); }

 private:
  struct Child {
    std::string name;
    std::filesystem::path log_path;  // Empty for a function.
  };

  int orphan_signal_;
  std::map<pid_t, Child> children_;
};

}  // namespace fogrelay::posix
