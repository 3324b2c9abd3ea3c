// One machine's players and fog nodes, each on its own socket, on a few threads.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <thread>

#include "apps/rehearsal/host_recorder.h"
#include "roles/fog/fog_node.h"
#include "roles/player/player.h"

namespace fogrelay::rehearsal {

struct PlannedViewer {
  std::uint32_t viewer_index = 0;
  Duration join_time{};
  player::PlayerConfig config;
};

struct AudienceConfig {
  std::vector<PlannedViewer> viewers;  // In the order of join_time.
  std::vector<fog::FogConfig> fog_nodes;
  Address bind_address;
  std::size_t thread_count = 1;
};

class Audience {
 public:
  // Binds all sockets, or throws std::system_error, and starts the fog nodes. `recorder` must
  // outlive *this.
  Audience(AudienceConfig config, HostRecorder& recorder);
  ~Audience();

  // The players join from `start_time` on.
  void start_viewers(TimePoint start_time) { start_time_ = start_time; }
  // Returns once the players have left, and then the fog nodes. Throws like check_threads.
  void stop_nodes();
  // Rethrows the exception that has ended one of the threads, if any.
  void check_threads();
  [[nodiscard]] std::uint32_t count_ready_fog_nodes() const;

 private:
  class Shard;

  std::atomic<TimePoint> start_time_ = infinite_future;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<std::future<void>> thread_results_;
  std::vector<std::jthread> threads_;  // Last, so that they end before the other members do.
};

}  // namespace fogrelay::rehearsal
