#include "apps/launcher/service_supervisor.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "drivers/posix/clock.h"

namespace fogrelay::launcher {
namespace {

constexpr std::string_view status_prefix = "STATUS=";

posix::FileDescriptor open_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) {
    // A shell starts a background job with SIGINT ignored; nohup's SIGHUP stays ignored.
    if (signal_number == SIGHUP && std::signal(SIGHUP, SIG_IGN) == SIG_IGN) continue;
    sigaddset(&signals, signal_number);
    std::signal(signal_number, SIG_DFL);
  }
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return posix::FileDescriptor{
      posix::check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd")};
}

}  // namespace

ServiceSupervisor::ServiceSupervisor(std::filesystem::path log_directory)
    : log_directory_(std::move(log_directory)), signals_(open_signal_descriptor()) {
  std::filesystem::create_directories(log_directory_);
}

ServiceSupervisor::~ServiceSupervisor() {
  for (const int signal_number : {SIGTERM, SIGCONT}) group_.send_signal(signal_number);
  const TimePoint deadline = posix::get_monotonic_time() + 4s;
  while (group_.has_children()) {
    if (posix::get_monotonic_time() > deadline) group_.send_signal(SIGKILL);
    handle_events(100ms);
    group_.reap_children();
  }
}

void ServiceSupervisor::start_process(ProcessSpecification specification) {
  const std::filesystem::path log_path = log_directory_ / (specification.name + ".log");
  const pid_t pid = group_.start_program(specification.name, specification.arguments, log_path,
                                         {{"NOTIFY_SOCKET", notifications_.get_local_address()}});
  const bool is_ready = !specification.reports_readiness;
  processes_.push_back({.specification = std::move(specification),
                        .log_path = log_path,
                        .pid = pid,
                        .is_ready = is_ready});
}

bool ServiceSupervisor::wait_until_ready(Duration timeout) {
  const TimePoint deadline = posix::get_monotonic_time() + timeout;
  while (true) {
    handle_events(100ms);
    if (is_stop_requested_) return false;
    const std::vector<posix::ProcessExit> exits = group_.reap_children();
    if (!exits.empty()) throw std::runtime_error(exits.front().description);
    const auto pending = std::ranges::find(processes_, false, &ChildProcess::is_ready);
    if (pending == processes_.end()) return true;
    if (posix::get_monotonic_time() > deadline) {
      throw std::runtime_error(fmt::format("{} is not ready after {} s; {}",
                                           pending->specification.name, to_seconds(timeout),
                                           posix::describe_log(pending->log_path)));
    }
  }
}

void ServiceSupervisor::wait_for_stop_signal() {
  while (!is_stop_requested_) {
    handle_events(60s);
    for (const posix::ProcessExit& exit : group_.reap_children()) {
      if (!is_stop_requested_) std::fprintf(stderr, "%s\n", exit.description.c_str());
    }
  }
}

// Several origins report the same text.
void ServiceSupervisor::print_status(const std::string& text) {
  if (std::exchange(last_status_, text) != text && !text.empty()) fmt::print(stderr, "{}\n", text);
}

void ServiceSupervisor::handle_events(Duration timeout) {
  std::array<pollfd, 2> descriptors{{{.fd = signals_.get_value(), .events = POLLIN},
                                     {.fd = notifications_.get_descriptor(), .events = POLLIN}}};
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout / 1ms));
  signalfd_siginfo signal{};
  while (read(signals_.get_value(), &signal, sizeof(signal)) > 0) {
    is_stop_requested_ |= signal.ssi_signo != SIGCHLD;
  }
  while (const auto message = notifications_.receive_message()) {
    if (message->text.starts_with(status_prefix))
      print_status(message->text.substr(status_prefix.size()));
    for (ChildProcess& process : processes_) {
      process.is_ready |= message->text == fmt::format("READY=1\nMAINPID={}", process.pid);
    }
  }
}

}  // namespace fogrelay::launcher
