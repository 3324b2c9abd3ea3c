// Decides when a fog node omits stripes to drain its backlog. See journal/short-repair-delay.md.
#pragma once

#include "base/settings.h"
#include "policy/capacity.h"

namespace fogrelay::fog {

// Each omitted stripe costs an edge a request. A keyframe or a bitrate peak delays all nodes at
// once, when the edges are busiest, and its backlog ends without any omission. So a node drains
// only a backlog that has lasted, or that exceeds what the stream itself may cause.
class BacklogDrain {
 public:
  static constexpr Duration min_standing_duration = 5s;

  // `settings` must outlive *this.
  explicit BacklogDrain(const Settings& settings) : settings_(settings) {}

  // Call whenever the node sends a stripe that has waited for `queue_delay`. A full node needs
  // `chunk_interval` for each chunk.
  void add_queue_delay(TimePoint now, Duration queue_delay, Duration chunk_interval) {
    const Duration backlog = queue_delay - chunk_interval;
    start_time_ = backlog > 0us ? std::min(start_time_, now) : infinite_future;
    is_active_ = backlog > settings_.playout_deadline / 16 &&
                 (now - start_time_ >= min_standing_duration ||
                  queue_delay > get_stream_backlog_limit(settings_));
  }
  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  const Settings& settings_;
  TimePoint start_time_ = infinite_future;  // Of the present backlog.
  bool is_active_ = false;
};

}  // namespace fogrelay::fog
