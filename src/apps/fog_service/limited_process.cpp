#include "apps/fog_service/limited_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <array>
#include <climits>
#include <csignal>

#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/process_group.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fog_service {
namespace {

constexpr char success_marker = '+';
constexpr char failure_marker = '-';

void limit_allocations(std::size_t max_allocation_size) {
  constexpr std::string_view key = "VmData:";
  const std::string status = posix::read_text_file("/proc/self/status", 64 << 10);
  const rlim_t used_size = std::stoull(status.substr(status.find(key) + key.size())) << 10;
  rlimit limit{};
  posix::check_system_call(getrlimit(RLIMIT_DATA, &limit), "getrlimit");
  limit.rlim_cur = std::min(limit.rlim_cur, used_size + max_allocation_size);
  posix::check_system_call(setrlimit(RLIMIT_DATA, &limit), "setrlimit");
}

[[noreturn]] void run_child(const ProcessLimits& limits, const std::function<std::string()>& task,
                            const posix::FileDescriptor& output, pid_t parent_pid) {
  // The child holds copies of the parent's sockets and file locks.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(1);  // The parent ended before that call.
  std::string message;
  try {
    limit_allocations(limits.max_allocation_size);
    message = success_marker + task();
  } catch (const std::exception& error) {
    message = failure_marker + std::string{error.what()};
  }
  for (std::string_view rest = message; !rest.empty();) {
    const ssize_t size = write(output.get_value(), rest.data(), rest.size());
    if (size < 0) _exit(1);
    rest.remove_prefix(static_cast<std::size_t>(size));
  }
  _exit(0);
}

bool wait_until_readable(const posix::FileDescriptor& input, TimePoint deadline) {
  pollfd descriptor{.fd = input.get_value(), .events = POLLIN};
  for (TimePoint now;
       (now = posix::get_monotonic_time()) < deadline;) {  // A signal interrupts poll.
    if (poll(&descriptor, 1, static_cast<int>((deadline - now) / 1ms) + 1) > 0) return true;
  }
  return false;
}

}  // namespace

std::string run_in_limited_process(const ProcessLimits& limits,
                                   const std::function<std::string()>& task) {
  std::array<int, 2> descriptors{};
  posix::check_system_call(pipe2(descriptors.data(), O_CLOEXEC), "pipe2");
  const posix::FileDescriptor input{descriptors[0]};
  posix::FileDescriptor output{descriptors[1]};
  const pid_t parent_pid = getpid();
  const pid_t pid = posix::check_system_call(fork(), "fork");
  if (pid == 0) run_child(limits, task, output, parent_pid);
  output = {};

  const TimePoint deadline = posix::get_monotonic_time() + limits.timeout;
  std::string message;
  bool has_ended = false;
  while (!has_ended && wait_until_readable(input, deadline)) {
    std::array<char, PIPE_BUF> buffer{};
    const ssize_t size = read(input.get_value(), buffer.data(), buffer.size());
    has_ended = size <= 0;
    if (!has_ended) message.append(buffer.data(), static_cast<std::size_t>(size));
  }
  kill(pid, SIGKILL);
  posix::wait_for_child(pid);
  if (!has_ended) {
    throw std::runtime_error(fmt::format("no result within {} s", to_seconds(limits.timeout)));
  }
  if (message.empty()) throw std::runtime_error("the child process crashed");
  if (message.front() == failure_marker) throw std::runtime_error(message.substr(1));
  return message.substr(1);
}

}  // namespace fogrelay::fog_service
