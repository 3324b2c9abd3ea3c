// The receiver threads that all benchmarks share, for this system and for its peers alike.
//
// They poll on a timer. A receiver that blocked in epoll_wait would charge the server for a wake-up
// per packet, which only loopback does and which hides the server's own cost.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "load/measurement.h"

namespace fogrelay::load {

class Endpoint {
 public:
  virtual ~Endpoint() = default;
  [[nodiscard]] virtual int get_descriptor() const = 0;
  // These two return the time of the next handle_timeout. The first is at the start.
  virtual TimePoint handle_readable(TimePoint now) = 0;
  virtual TimePoint handle_timeout(TimePoint now) = 0;
};

class Poller {
 public:
  explicit Poller(std::size_t thread_count) : shards_(thread_count) {}

  // The tally of the thread that will run the endpoint with this index.
  [[nodiscard]] Tally& get_tally(std::size_t endpoint_index) {
    return shards_[endpoint_index % shards_.size()].tally;
  }
  void add_endpoint(std::size_t endpoint_index, std::unique_ptr<Endpoint> endpoint) {
    shards_[endpoint_index % shards_.size()].endpoints.push_back(std::move(endpoint));
  }
  void start_threads();
  // Returns the sum of the tallies. Rethrows a thread's exception.
  Tally stop_threads();

 private:
  struct alignas(64) Shard {
    Tally tally;
    std::vector<std::unique_ptr<Endpoint>> endpoints;
    std::exception_ptr error;
    std::jthread thread;
  };
  static void run_shard(Shard& shard, const std::stop_token& stop_token);

  std::vector<Shard> shards_;
};

}  // namespace fogrelay::load
