// Decides whether the system is overloaded: players skip while some edge is saturated, or some
// edge refuses admitted players.
#pragma once

#include "wire/overload_history.h"

namespace fogrelay::edge {

// The two conditions may arise at different edges, neither of them a neighbor of this one. Each
// edge therefore relays the age of the latest observation that it knows. Origins relay the
// ages too, for the edges that a partition has cut off from their neighbors.
//
// A large audience always has impaired players, which are silent or skip on a slow line, and joins
// and switches saturate an edge for moments. Impaired players therefore count only together with a
// lasting saturation.
class OverloadDetector {
 public:
  // The edge's egress queues, or has been nearly full for two seconds.
  void record_saturation(TimePoint now) {
    record_burst(now);
    lasting_saturation_.record_time(now);
  }
  // The edge's egress has been nearly full for a second, or may be dropping its requests.
  void record_burst(TimePoint now) { history_.saturation.record_time(now); }
  // A neighbor is silent after a delayed report, and may be saturated.
  void record_suspicion(TimePoint now) { suspicion_.record_time(now); }
  // This edge refuses admitted players or cannot restore their rendition, and not every other edge
  // is its neighbor.
  void record_starvation(TimePoint now) { starvation_.record_time(now); }
  // The counts cover this edge and its neighbors. `skipping_count` includes `impaired_count`.
  void record_skips(TimePoint now, double skipping_count, double player_count,
                    double impaired_count = 0);
  void merge_report(TimePoint now, const HeadroomReport& report);
  void fill_report(TimePoint now, HeadroomReport& report) const;

  [[nodiscard]] bool is_any_edge_saturated(TimePoint now) const;
  // `remote_history` also counts, but is not relayed further.
  [[nodiscard]] bool is_overloaded(TimePoint now, const OverloadHistory& remote_history = {}) const;
  [[nodiscard]] const OverloadHistory& get_history() const { return history_; }

 private:
  OverloadHistory history_;
  RelayedObservation suspicion_;
  RelayedObservation starvation_;
  RelayedObservation impairment_;
  RelayedObservation lasting_saturation_;
};

}  // namespace fogrelay::edge
