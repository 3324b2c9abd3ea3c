// The measured interval of a benchmark, and the resources that a process uses in it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"
#include "testing/checker/histogram.h"

namespace fogrelay::load {

using Json = nlohmann::ordered_json;

inline constexpr Bitrate stream_rate{4'000'000};
inline constexpr std::uint64_t payload_seed = 1;

// Set by the main thread and read by all.
class Window {
 public:
  void set_interval(TimePoint start, TimePoint end) {
    end_ = end;
    start_ = start;
  }
  [[nodiscard]] bool contains_time(TimePoint time) const {
    return time >= start_.load() && time < end_.load();
  }
  [[nodiscard]] TimePoint get_start() const { return start_; }

 private:
  std::atomic<TimePoint> start_ = infinite_future;
  std::atomic<TimePoint> end_ = infinite_future;
};

// Counts by SourceChunk::index.
class ChunkCounts {
 public:
  void add_count(std::size_t index, std::uint64_t count = 1) {
    if (index >= counts_.size()) counts_.resize(index + 1);
    counts_[index] += count;
  }
  void add_counts(const ChunkCounts& other) {
    for (std::size_t index = 0; index < other.counts_.size(); ++index)
      add_count(index, other.counts_[index]);
  }
  [[nodiscard]] std::uint64_t get_count(std::size_t index) const {
    return index < counts_.size() ? counts_[index] : 0;
  }

 private:
  std::vector<std::uint64_t> counts_;
};

// What the clients of one thread saw.
struct Tally {
  std::uint64_t payload_bytes = 0;  // Compared with the source.
  std::uint64_t wire_bytes = 0;
  std::uint64_t corrupt_count = 0;  // Also outside the window.
  std::uint64_t late_count = 0;     // Stripes after the playout deadline, also outside the window.
  std::uint64_t request_count = 0;
  // These three also count outside the window. Timely means before the playout deadline.
  ChunkCounts timely_stripes;  // Without repairs.
  ChunkCounts requested_repairs;
  ChunkCounts timely_repairs;
  // From the request to its timely answer, by the request's phase of the LoadSchedule.
  std::vector<checker::Histogram> repair_delays_us;
  checker::Histogram delays_us;
  checker::Histogram unqueued_delays_us;  // Without the wait for a client thread, if recorded.
  checker::Histogram answer_delays_us;    // Of players' first requests.

  void add_tally(const Tally& other);
  void add_delay(Duration delay) { delays_us.add_value(std::max(delay, 0us).count()); }
  [[nodiscard]] double get_delay_ms(std::uint64_t per_mille) const;
};

// Restricts the calling thread, and the threads and processes that it starts, to the last
// `server_core_count` cores for its lifetime, and afterwards to the other cores, if there are any.
class ServerCores {
 public:
  explicit ServerCores(std::size_t server_core_count);
  ~ServerCores();

 private:
  std::vector<int> client_cores_;
};

// Restricts every thread of a process to the last `core_count` of its cores for its lifetime.
class CoreRestriction {
 public:
  CoreRestriction(pid_t pid, std::size_t core_count);
  ~CoreRestriction();

 private:
  std::vector<int> cores_;
  std::vector<pid_t> thread_ids_;
};

[[nodiscard]] std::vector<pid_t> list_thread_ids(pid_t pid);

struct Usage {
  double seconds = 0;
  double core_count = 0;              // CPU time / elapsed time. It includes loopback delivery.
  double main_thread_core_count = 0;  // That thread runs the role.
  double kernel_core_count = 0;       // The part of core_count that is system time.
  double client_core_count = 0;       // Of this process, which runs the clients.
  double peak_resident_mib = 0;
};

// Opens `window` for `duration`, and returns once it has closed.
[[nodiscard]] Usage measure_process(pid_t pid, Window& window, Duration duration);
// The figures of a server that sends the stream to `viewer_count` viewers, which need not be whole.
[[nodiscard]] Json describe_delivery(const Usage& usage, const Tally& tally, double viewer_count);
void pause_process(pid_t pid, Duration duration);
// Throws std::runtime_error, naming `description`, if `predicate` is still false after `timeout`.
void wait_until(const std::string& description, Duration timeout,
                const std::function<bool()>& predicate);

}  // namespace fogrelay::load
