// Bounds the deadlines of the chunks that a player lacks, and says when their requests are due.
#pragma once

#include <vector>

#include "base/units.h"

namespace fogrelay::player {

// Chunks follow each other faster during a peak.
inline constexpr double min_interval_ratio = 0.8;

// What a player knows of a missing chunk's age.
struct ChunkTiming {
  SequenceNumber sequence;
  TimePoint known_time;
  TimePoint max_origin_time;  // An estimate that errs on the late side.
};

// Only a verified chunk states its origin time. A missing one is no older than any before it.
class DeadlineEstimator {
 public:
  explicit DeadlineEstimator(Duration playout_deadline) : playout_deadline_(playout_deadline) {}

  void set_path(Duration min_rtt, Duration chunk_interval) {
    min_rtt_ = min_rtt;
    chunk_interval_ = chunk_interval;
  }
  // Records that no chunk from `sequence` on reached the origin before `time`.
  void add_bound(SequenceNumber sequence, TimePoint time) { bounds_.add_bound({sequence, time}); }
  // The same, provided that the origin publishes those chunks without delay.
  void add_tentative_bound(SequenceNumber sequence, TimePoint time) {
    tentative_bounds_.add_bound({sequence, time});
  }
  // Call when the clock behind the bounds proves to be up to `error` late.
  void lower_bounds(Duration error) {
    bounds_.lower_bounds(error);
    tentative_bounds_.lower_bounds(error);
  }
  // Forgets the bounds that matter only to the chunks before `sequence`.
  void remove_before(SequenceNumber sequence) {
    bounds_.remove_before(sequence);
    tentative_bounds_.remove_before(sequence);
  }

  // The margin covers the error of max_origin_time.
  [[nodiscard]] bool has_expired(TimePoint now, const ChunkTiming& chunk) const {
    return now - chunk.max_origin_time > playout_deadline_ * 5 / 4;
  }
  // The likely time until the deadline of `chunk`.
  [[nodiscard]] Duration estimate_slack(TimePoint now, const ChunkTiming& chunk) const;
  // True if a request for `chunk` that leaves after `request_time` might be too late.
  [[nodiscard]] bool is_request_due(TimePoint now, const ChunkTiming& chunk,
                                    TimePoint request_time) const {
    return get_bound(now, chunk).time <= get_due_origin_time(request_time);
  }
  // Requests are due for the chunks that reached the origin up to this time.
  [[nodiscard]] TimePoint get_due_origin_time(TimePoint now) const;
  [[nodiscard]] TimePoint get_min_origin_time(SequenceNumber sequence) const {
    return bounds_.find_bound(sequence).time;
  }
  // True if `sequence`, should it exist, may be past its deadline.
  [[nodiscard]] bool may_have_expired(TimePoint now, SequenceNumber sequence) const;

 private:
  struct Bound {
    SequenceNumber sequence;
    TimePoint time = infinite_past;
  };
  class BoundList {
   public:
    void add_bound(Bound bound);
    void lower_bounds(Duration error) {
      for (Bound& bound : bounds_) bound.time -= error;
    }
    void remove_before(SequenceNumber sequence);
    // The latest bound that applies to `sequence`.
    [[nodiscard]] Bound find_bound(SequenceNumber sequence) const;

   private:
    std::vector<Bound> bounds_;  // Neither member decreases.
  };
  [[nodiscard]] Bound get_bound(TimePoint now, const ChunkTiming& chunk) const;

  Duration playout_deadline_;
  Duration min_rtt_{};
  Duration chunk_interval_ = 100ms;
  BoundList bounds_;
  BoundList tentative_bounds_;
};

}  // namespace fogrelay::player
