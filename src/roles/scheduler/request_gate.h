// Decides which of the players' messages a scheduler handles while it lacks CPU time.
#pragma once

#include "base/token_bucket.h"

namespace fogrelay::scheduler {

// Heartbeats never pass the gate. It keeps their delay in the input queue short, by refusing the
// work of players once that queue has a backlog. See journal/scheduler-overload.md.
class RequestGate {
 public:
  static constexpr Duration max_input_delay = 300ms;
  static constexpr Duration min_retry_delay = 300ms;
  static constexpr Duration max_retry_delay = 5s;
  static constexpr double max_request_rate = 20'000;

  // `capacity_ratio` is the scheduler's CPU time, relative to that of a site of 40,000 viewers.
  explicit RequestGate(double capacity_ratio);

  // `input_delay` is how long the message has waited in the input queue.
  [[nodiscard]] bool try_accept_message(TimePoint now, Duration input_delay);
  // Returns the retry delay of a refused request. Successive refusals get successive times, so the
  // requests return at a rate that the scheduler can serve.
  [[nodiscard]] Duration reserve_retry(TimePoint now, std::uint32_t needed_count);

 private:
  double capacity_ratio_;
  TokenBucket request_limit_;
  TimePoint last_retry_time_ = infinite_past;
};

}  // namespace fogrelay::scheduler
