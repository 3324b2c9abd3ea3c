#include "drivers/posix/service.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "drivers/posix/unix_socket.h"

namespace fogrelay::posix {
namespace {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

bool notify_supervisor() {
  const char* address = std::getenv("NOTIFY_SOCKET");
  return address == nullptr ||
         UnixSocket{}.send_message(address, fmt::format("READY=1\nMAINPID={}", getpid())) ||
         errno != EAGAIN;
}

void send_service_status(std::string_view text) {
  if (const char* address = std::getenv("NOTIFY_SOCKET")) {
    std::ignore = UnixSocket{}.send_message(address, fmt::format("STATUS={}", text));
  }
}

void run_service(EventLoop& loop, Node& node, const std::function<void()>& handle_ready) {
  loop.add_periodic_task(250ms, [&node, &handle_ready, has_notified = false](TimePoint) mutable {
    if (has_notified || !node.is_ready() || !notify_supervisor()) return;
    has_notified = true;
    handle_ready();
  });
  loop.run_node(node);
}

void block_stop_signals() {
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_stop_signal(Duration timeout) {
  const sigset_t signals = get_stop_signals();
  const timespec interval{.tv_sec = static_cast<time_t>(timeout / 1s),
                          .tv_nsec = static_cast<long>(timeout % 1s / 1ns)};
  return sigtimedwait(&signals, nullptr, &interval) >= 0;
}

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  if (std::filesystem::create_directories(directory)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  }
  FileDescriptor descriptor{
      check_system_call(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                        "cannot open the directory " + directory.string())};
  // A killed predecessor keeps its lock until its last thread has left fsync.
  const TimePoint deadline = get_monotonic_time() + 3s;
  while (flock(descriptor.get_value(), LOCK_EX | LOCK_NB) < 0) {
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error("another process uses the directory " + directory.string());
    }
    std::this_thread::sleep_for(20ms);
  }
  return descriptor;
}

}  // namespace fogrelay::posix
