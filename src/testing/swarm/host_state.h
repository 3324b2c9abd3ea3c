// What the supervisor of one host shares with the processes that it forks.
#pragma once

#include <sys/mman.h>

#include <memory>

#include "drivers/posix/file_descriptor.h"
#include "testing/swarm/deployment.h"
#include "testing/swarm/run_clock.h"

namespace fogrelay::swarm {

// An array in anonymous memory that stays shared across fork().
template <typename Element>
class SharedArray : public std::span<Element> {
 public:
  explicit SharedArray(std::size_t count) : std::span<Element>(map_elements(count), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes()); }

 private:
  static Element* map_elements(std::size_t count) {
    static_assert(std::is_trivially_destructible_v<Element>);
    void* memory = mmap(nullptr, count * sizeof(Element), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    posix::check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map shared memory");
    std::uninitialized_value_construct_n(static_cast<Element*>(memory), count);
    return static_cast<Element*>(memory);
  }
};

[[nodiscard]] double get_peak_resident_mib();  // Of the calling process.

struct HostState {
  HostState(const harness::RunPlan& run_plan, const Deployment& run_deployment,
            std::filesystem::path directory);

  // Announces that a shard is built and listens on `port`, and waits for the supervisor to set the
  // launch. Returns the clock that starts at the launch.
  [[nodiscard]] RunClock wait_for_launch(harness::ShardIndex shard, std::uint16_t port) const;
  [[nodiscard]] RunClock wait_for_launch() const;
  // By shard, followed by this host's gateway if it has one. Valid after wait_for_launch.
  [[nodiscard]] std::vector<Address> get_shard_addresses() const;
  // Adds the calling thread's CPU time or, for a server, the process's, and the
  // process's memory, and writes the file.
  void write_result(harness::ShardIndex shard, harness::ShardResult result) const;
  [[nodiscard]] std::filesystem::path get_result_path(harness::ShardIndex shard) const;
  // This host's shards, followed by the shard count if the host has a gateway.
  [[nodiscard]] std::vector<harness::ShardIndex> list_threads() const;
  // For each second of the scenario. `shard` is an element of list_threads().
  [[nodiscard]] std::span<harness::RealTimes> get_thread_times(harness::ShardIndex shard) const {
    return thread_times.subspan(shard * second_count, second_count);
  }

  const harness::RunPlan& plan;
  const Deployment& deployment;
  std::filesystem::path work_directory;
  std::vector<Address> etcd_endpoints;
  double inherited_resident_mib = 0;                    // What a server's process had at its fork.
  SharedArray<std::atomic<std::uint16_t>> bound_ports;  // By shard; 0 until it is built.
  SharedArray<std::atomic<std::int64_t>> launch_time_us{1};
  // These two are for run_pacer. A shard sends nothing more with a time before its entry. The
  // last entry is the gateway's.
  SharedArray<std::atomic<TimePoint>> paced_time{1};
  SharedArray<std::atomic<TimePoint>> shard_times;
  SharedArray<harness::ShardProgress> progress;
  SharedArray<harness::OriginLedger> origin_ledger{1};
  std::size_t second_count;
  SharedArray<harness::RealTimes> thread_times;  // By shard and second.
};

}  // namespace fogrelay::swarm
