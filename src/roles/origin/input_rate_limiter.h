// Limits the input of all tracks to max_input_rate, at the expense of those above their own rate.
#pragma once

#include <map>

#include "base/token_bucket.h"
#include "roles/origin/origin.h"

namespace fogrelay::origin {

class InputRateLimiter {
 public:
  [[nodiscard]] bool admit_input(TimePoint now, const TrackConfig& track, std::size_t size) {
    // These allow for an inexact declaration, and for the backlog of a stalled input.
    constexpr double reserved_rate_ratio = 1.25;
    constexpr Duration reserved_burst_duration = 15s;
    const double rate = reserved_rate_ratio * track.contract.mean_rate.get_bytes_per_second();
    const double depth = rate * to_seconds(reserved_burst_duration);
    TokenBucket& reservation = reservations_.try_emplace(track.id, rate, depth).first->second;
    reservation.set_limits(now, rate, depth);
    const auto byte_count = static_cast<double>(size);
    if (!reservation.try_consume_tokens(now, byte_count))
      return total_limit_.try_consume_tokens(now, byte_count);
    total_limit_.consume_tokens(now, byte_count);
    return true;
  }

 private:
  TokenBucket total_limit_{max_input_rate.get_bytes_per_second(),
                           max_input_rate.get_bytes_per_second()};
  std::map<TrackId, TokenBucket> reservations_;  // In bytes, like total_limit_.
};

}  // namespace fogrelay::origin
