// A token bucket with constant limits, in a quarter of TokenBucket's size.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace fogrelay::inline base {

// Gains one token every `IntervalMs`, up to `Depth`. Starts full. `now` must not decrease.
template <int IntervalMs, int Depth>
class FixedTokenBucket {
 public:
  [[nodiscard]] std::int64_t get_token_count(TimePoint now) const {
    return (Depth * interval - (std::max(full_time_, now) - now)) / interval;
  }
  // `count` must not exceed get_token_count(now).
  void consume_tokens(TimePoint now, std::int64_t count) {
    full_time_ = std::max(full_time_, now) + count * interval;
  }
  // Returns false, with no effect, if the bucket is empty.
  [[nodiscard]] bool try_consume_token(TimePoint now) {
    if (get_token_count(now) < 1) return false;
    consume_tokens(now, 1);
    return true;
  }

 private:
  static constexpr Duration interval = std::chrono::milliseconds{IntervalMs};

  TimePoint full_time_ = infinite_past;  // When the bucket holds `Depth` tokens again.
};

}  // namespace fogrelay::inline base
