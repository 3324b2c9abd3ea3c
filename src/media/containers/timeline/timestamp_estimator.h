// Gives each video frame a PTS and a DTS. A stream needs a PTS only every 0.7 s, and some muxers
// omit the DTS even if frames are reordered.
#pragma once

#include "media/containers/timeline/video_assembler.h"

namespace fogrelay::containers {

// Uses the frame interval and the picture order count. The first few frames are retained until they
// have shown the frame rate and whether frames are reordered; later ones are not delayed.
class TimestampEstimator {
 public:
  // Each returns frames with the stream's timestamps, and the usual frame interval as `duration`.
  [[nodiscard]] std::vector<AssembledFrame> add_frame(AssembledFrame frame);
  [[nodiscard]] std::vector<AssembledFrame> take_retained_frames();

 private:
  // The median of the last few samples, which a timestamp jump does not affect.
  class RecentMedian {
   public:
    void add_sample(double sample);
    [[nodiscard]] std::optional<double> get_value() const;

   private:
    std::vector<double> samples_;
  };
  // Of the previous frames. An order is a picture order count that does not restart.
  struct History {
    std::optional<Timestamps> timestamps;
    std::int64_t order = 0;
    std::int64_t max_order = 0;
    std::int64_t order_offset = 0;
    bool is_damaged = false;
    // Of the last frame that had timestamps in the stream.
    std::optional<Timestamps> stamped_timestamps;
    std::int64_t stamped_order = 0;
    std::int64_t stamped_age = 0;  // In frames.
  };

  [[nodiscard]] bool is_probe_complete() const;
  void extrapolate_first_timestamps();
  void estimate_timestamps(AssembledFrame& frame);
  [[nodiscard]] std::int64_t advance_order(const AssembledFrame& frame);
  void measure_rates(Timestamps timestamps);
  void measure_dts_delay(Timestamps timestamps);
  [[nodiscard]] Timestamps predict_timestamps(std::int64_t order_step) const;
  [[nodiscard]] std::int64_t estimate_dts(std::int64_t pts, Timestamps prediction) const;
  [[nodiscard]] bool is_dts_omitted() const;
  [[nodiscard]] std::int64_t get_frame_interval() const;

  std::vector<AssembledFrame> retained_frames_;
  History history_;
  RecentMedian dts_interval_;
  RecentMedian ticks_per_order_;
  std::int64_t orders_per_frame_ = 0;
  std::int64_t dts_delay_ = 0;  // The most by which a B-frame's DTS has exceeded its PTS.
  bool is_reordered_ = false;
  int dts_validity_count_ = 0;  // For this many more PES headers, a missing DTS equals the PTS.
};

}  // namespace fogrelay::containers
