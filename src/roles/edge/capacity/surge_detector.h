// Detects that a loss of fog nodes causes more requests than the edge has CPU time for. See
// journal/request-surge.md.
#pragma once

#include <map>

#include "base/stripes.h"
#include "base/units.h"

namespace fogrelay::edge {

// The evidence is a loss that affects many players, and either queued input or more lost stripes
// than the edge's cores can replace. Queued input alone may be a surge of joins, and one node's
// failure is ordinary churn.
class SurgeDetector {
 public:
  // `capacity_ratio` is the edge's CPU time, relative to that of a site of 40,000 viewers.
  explicit SurgeDetector(double capacity_ratio) : capacity_ratio_(capacity_ratio) {}

  // Call with PlayerUpdate::lost_stripe_count and lost_node_id of each settled player.
  void add_lost_stripes(std::uint32_t stripe_count, std::uint64_t node_id);
  // Call for each message of a player. `input_delay` is how long it has waited.
  void add_input_delay(Duration input_delay) {
    total_delay_ += input_delay;
    ++message_count_;
  }
  // Call in each tick.
  void run_tick(TimePoint now, int player_count);

  [[nodiscard]] bool has_surge(TimePoint now) const { return now < end_time_; }
  // True if the latest messages have waited for CPU time.
  [[nodiscard]] bool is_input_queued() const { return is_input_queued_; }

 private:
  double capacity_ratio_;
  double lost_count_ = 0;  // These four decay.
  std::map<std::uint64_t, double> lost_counts_by_node_;
  Duration total_delay_{};
  double message_count_ = 0;
  bool is_input_queued_ = false;
  TimePoint tick_time_;
  TimePoint end_time_ = infinite_past;
};

}  // namespace fogrelay::edge
