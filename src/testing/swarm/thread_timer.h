// Measures where the real time of a host's threads goes; see docs/bench.md#hosts.
#pragma once

#include "testing/swarm/host_state.h"

namespace fogrelay::swarm {

// Writes the entries of HostState::thread_times for the calling thread, or for a server's process.
class ThreadTimer {
 public:
  // `shard` is the shard count for the gateway.
  ThreadTimer(const HostState& host, harness::ShardIndex shard) : host_(host), shard_(shard) {}

  template <typename Function>
  void measure_wait(Function&& wait) {
    const TimePoint start_time = posix::get_monotonic_time();
    std::forward<Function>(wait)();
    waiting_duration_ += posix::get_monotonic_time() - start_time;
  }
  // The thread has handled everything before `time`. `socket_duration` is its total so far, and is
  // not used for a server.
  void record_progress(TimePoint time, Duration socket_duration = {});

 private:
  [[nodiscard]] harness::RealTimes read_totals(Duration socket_duration) const;

  const HostState& host_;
  harness::ShardIndex shard_;
  Duration waiting_duration_{};
  std::size_t next_second_ = 0;  // The next whole second of the run that the thread will reach.
  harness::RealTimes previous_totals_;
};

// Returns the times of this host's threads. Call it after they and the pacer have ended.
[[nodiscard]] std::vector<harness::ThreadTimes> collect_thread_times(const HostState& host);

}  // namespace fogrelay::swarm
