// Finds the moments at which a fog node's own data would queue longest on a nearly full uplink.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fogrelay::fog {

// Compares the bytes of the last few bursts with their usual and their highest recent amount. See
// journal/bugs/nearly-full-uplink.md.
class PeakDetector {
 public:
  // Call at the end of each burst. `sent_byte_count` is cumulative.
  void add_burst(TimePoint now, std::uint64_t sent_byte_count) {
    const double elapsed_seconds = to_seconds(now - std::exchange(time_, now));
    const auto get_decay = [&](Duration time_constant) {
      return 1 / (1 + elapsed_seconds / to_seconds(time_constant));
    };
    recent_size_ =
        recent_size_ * get_decay(120ms) +
        static_cast<double>(sent_byte_count - std::exchange(byte_count_, sent_byte_count));
    mean_size_ = recent_size_ + (mean_size_ - recent_size_) * get_decay(1s);
    max_size_ = std::max(recent_size_, mean_size_ + (max_size_ - mean_size_) * get_decay(3s));
  }

  // In a stream without peaks, it is true after many bursts.
  [[nodiscard]] bool is_near_peak() const { return 2 * recent_size_ >= mean_size_ + max_size_; }

 private:
  TimePoint time_ = infinite_past;
  std::uint64_t byte_count_ = 0;
  double recent_size_ = 0;
  double mean_size_ = 0;  // These two are of recent_size_.
  double max_size_ = 0;
};

}  // namespace fogrelay::fog
