#include "roles/scheduler/request_gate.h"

#include "base/stripes.h"

namespace fogrelay::scheduler {
namespace {

// The wall time of one ticket, with its introduction, at a scheduler that spends half of its CPU
// time on other work. The request itself costs as much as two tickets.
constexpr Duration ticket_duration = 25us;
constexpr std::uint32_t request_ticket_count = 2;

}  // namespace

RequestGate::RequestGate(double capacity_ratio)
    : capacity_ratio_(capacity_ratio),
      request_limit_(max_request_rate * capacity_ratio, max_request_rate * capacity_ratio / 4) {}

bool RequestGate::try_accept_message(TimePoint now, Duration input_delay) {
  return input_delay <= max_input_delay && request_limit_.try_consume_tokens(now, 1);
}

Duration RequestGate::reserve_retry(TimePoint now, std::uint32_t needed_count) {
  if (needed_count == 0) return max_retry_delay;
  const std::uint32_t ticket_count =
      request_ticket_count + std::min(needed_count, data_stripe_count);
  last_retry_time_ =
      std::clamp(last_retry_time_ + scale_duration(ticket_duration, ticket_count / capacity_ratio_),
                 now + min_retry_delay, now + max_retry_delay);
  return last_retry_time_ - now;
}

}  // namespace fogrelay::scheduler
