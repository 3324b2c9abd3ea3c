#include "load/measurement.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <span>
#include <thread>

#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"

namespace fogrelay::load {
namespace {

std::vector<int> list_cores(pid_t thread_id = 0) {
  cpu_set_t set;
  posix::check_system_call(sched_getaffinity(thread_id, sizeof(set), &set), "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void select_cores(std::span<const int> cores, pid_t thread_id = 0) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread_id, sizeof(set), &set);
}

double get_cpu_seconds(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw std::runtime_error(fmt::format("the measured process {} has exited", pid));
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double get_main_thread_seconds(pid_t pid) {
  double nanoseconds = 0;
  std::ifstream{fmt::format("/proc/{}/schedstat", pid)} >> nanoseconds;
  return nanoseconds / 1e9;
}

double get_system_seconds(pid_t pid) {
  constexpr int stime_field_number = 15;  // See proc(5). The programs' names have no spaces.
  std::ifstream fields{fmt::format("/proc/{}/stat", pid)};
  std::string field;
  for (int number = 1; number < stime_field_number; ++number) fields >> field;
  double tick_count = 0;
  fields >> tick_count;
  return tick_count / static_cast<double>(sysconf(_SC_CLK_TCK));
}

double get_peak_resident_mib(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  double kibibytes = 0;
  if (!(status >> kibibytes)) throw std::runtime_error(fmt::format("process {} has exited", pid));
  return kibibytes / 1024;
}

}  // namespace

void Tally::add_tally(const Tally& other) {
  payload_bytes += other.payload_bytes;
  wire_bytes += other.wire_bytes;
  corrupt_count += other.corrupt_count;
  request_count += other.request_count;
  timely_stripes.add_counts(other.timely_stripes);
  requested_repairs.add_counts(other.requested_repairs);
  timely_repairs.add_counts(other.timely_repairs);
  repair_delays_us.resize(std::max(repair_delays_us.size(), other.repair_delays_us.size()));
  for (std::size_t index = 0; index < other.repair_delays_us.size(); ++index)
    repair_delays_us[index].add_histogram(other.repair_delays_us[index]);
  delays_us.add_histogram(other.delays_us);
  answer_delays_us.add_histogram(other.answer_delays_us);
  late_count += other.late_count;
  unqueued_delays_us.add_histogram(other.unqueued_delays_us);
}

double Tally::get_delay_ms(std::uint64_t per_mille) const {
  const std::optional<std::uint64_t> delay = delays_us.get_quantile(per_mille);
  return delay ? static_cast<double>(*delay) / 1e3 : std::numeric_limits<double>::infinity();
}

ServerCores::ServerCores(std::size_t server_core_count) {
  static const std::vector<int> cores = list_cores();
  const std::size_t count = std::min(server_core_count, cores.size());
  client_cores_ = cores;
  if (count < cores.size()) client_cores_.resize(cores.size() - count);
  select_cores(std::span{cores}.last(count));
}

ServerCores::~ServerCores() { select_cores(client_cores_); }

CoreRestriction::CoreRestriction(pid_t pid, std::size_t core_count)
    : cores_(list_cores(pid)), thread_ids_(list_thread_ids(pid)) {
  for (const pid_t thread_id : thread_ids_)
    select_cores(std::span{cores_}.last(std::min(core_count, cores_.size())), thread_id);
}

CoreRestriction::~CoreRestriction() {
  for (const pid_t thread_id : thread_ids_) select_cores(cores_, thread_id);
}

std::vector<pid_t> list_thread_ids(pid_t pid) {
  std::vector<pid_t> thread_ids;
  for (const auto& task : std::filesystem::directory_iterator{fmt::format("/proc/{}/task", pid)})
    thread_ids.push_back(std::stoi(task.path().filename()));
  return thread_ids;
}

Usage measure_process(pid_t pid, Window& window, Duration duration) {
  const TimePoint start = posix::get_monotonic_time();
  window.set_interval(start, start + duration);
  const double start_cpu_seconds = get_cpu_seconds(pid);
  const double start_thread_seconds = get_main_thread_seconds(pid);
  const double start_system_seconds = get_system_seconds(pid);
  const double start_client_seconds = get_cpu_seconds(getpid());
  std::this_thread::sleep_for(duration);
  const double cpu_seconds = get_cpu_seconds(pid) - start_cpu_seconds;
  const double thread_seconds = get_main_thread_seconds(pid) - start_thread_seconds;
  const double elapsed_seconds = to_seconds(posix::get_monotonic_time() - start);
  return {.seconds = to_seconds(duration),
          .core_count = cpu_seconds / elapsed_seconds,
          .main_thread_core_count = thread_seconds / elapsed_seconds,
          .kernel_core_count = (get_system_seconds(pid) - start_system_seconds) / elapsed_seconds,
          .client_core_count = (get_cpu_seconds(getpid()) - start_client_seconds) / elapsed_seconds,
          .peak_resident_mib = get_peak_resident_mib(pid)};
}

Json describe_delivery(const Usage& usage, const Tally& tally, double viewer_count) {
  const double served_count =
      static_cast<double>(tally.payload_bytes) / usage.seconds / stream_rate.get_bytes_per_second();
  return {{"cores", usage.core_count},
          {"resident_mib", usage.peak_resident_mib},
          {"payload_gbps", static_cast<double>(tally.payload_bytes) * 8 / usage.seconds / 1e9},
          {"viewers_per_core", served_count / usage.core_count},
          {"delivered_fraction", served_count / viewer_count},
          {"corrupt_count", tally.corrupt_count}};
}

void pause_process(pid_t pid, Duration duration) {
  kill(pid, SIGSTOP);
  std::this_thread::sleep_for(duration);
  kill(pid, SIGCONT);
}

void wait_until(const std::string& description, Duration timeout,
                const std::function<bool()>& predicate) {
  for (const TimePoint deadline = posix::get_monotonic_time() + timeout; !predicate();) {
    if (posix::get_monotonic_time() > deadline) {
      throw std::runtime_error(
          fmt::format("timeout after {} s waiting until {}", to_seconds(timeout), description));
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace fogrelay::load
