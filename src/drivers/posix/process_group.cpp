#include "drivers/posix/process_group.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <deque>
#include <fstream>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::posix {

void exit_on_exception(const std::function<void()>& function) {
  try {
    function();
  } catch (const std::exception& error) {
    fmt::print(stderr, "fogrelay: error: {}\n", error.what());
    _exit(1);
  }
}

void unblock_signals() {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
}

void execute_program(std::vector<std::string> arguments,
                     const std::map<std::string, std::string>& environment) {
  unblock_signals();
  for (const auto& [key, value] : environment) setenv(key.c_str(), value.c_str(), 1);
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const std::string error_context = "cannot run " + arguments.front();
  check_system_call(execvp(pointers.front(), pointers.data()), error_context);
}

void wait_for_child(pid_t pid) {
  while (waitpid(pid, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::string describe_log(const std::filesystem::path& log_path) {
  constexpr std::size_t line_count = 3;
  std::ifstream file{log_path};
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > line_count) lines.pop_front();
  }
  return fmt::format("its log {} ends with:{}", log_path.string(), fmt::join(lines, ""));
}

ProcessGroup::~ProcessGroup() {
  send_signal(SIGKILL);
  for (const auto& [pid, child] : children_) wait_for_child(pid);
}

pid_t ProcessGroup::fork_function(const std::string& name, const std::function<void()>& function) {
  const pid_t parent_pid = getpid();
  const pid_t pid = check_system_call(fork(), "cannot start " + name);
  if (pid != 0) {
    children_[pid].name = name;
    return pid;
  }
  prctl(PR_SET_PDEATHSIG, orphan_signal_);
  if (getppid() != parent_pid) _exit(1);
  prctl(PR_SET_NAME, name.c_str());
  exit_on_exception(function);
  _exit(0);
}

pid_t ProcessGroup::start_program(const std::string& name, std::vector<std::string> arguments,
                                  const std::filesystem::path& log_path,
                                  const std::map<std::string, std::string>& environment) {
  const FileDescriptor log{check_system_call(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600),
      "cannot write " + log_path.string())};
  const pid_t pid = fork_function(name, [&] {
    dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
    dup2(log.get_value(), STDOUT_FILENO);
    dup2(log.get_value(), STDERR_FILENO);
    execute_program(arguments, environment);
  });
  children_[pid].log_path = log_path;
  return pid;
}

void ProcessGroup::send_signal(int signal_number) const {
  for (const auto& [pid, child] : children_) kill(pid, signal_number);
}

std::vector<ProcessExit> ProcessGroup::reap_children() {
  std::vector<ProcessExit> exits;
  std::erase_if(children_, [&](const auto& entry) {
    const auto& [pid, child] = entry;
    int status = 0;
    if (waitpid(pid, &status, WNOHANG) != pid) return false;
    exits.push_back({.has_failed = status != 0,
                     .description = fmt::format(
                         "{} {} {} (pid {}){}", child.name,
                         WIFEXITED(status) ? "exited with status" : "died of signal",
                         WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status), pid,
                         child.log_path.empty() ? "" : "; " + describe_log(child.log_path))});
    return true;
  });
  return exits;
}

void ProcessGroup::check_children() {
  for (const ProcessExit& exit : reap_children()) {
    if (exit.has_failed) throw std::runtime_error(exit.description);
  }
}

}  // namespace fogrelay::posix
