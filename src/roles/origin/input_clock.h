// Compares the media time of a track's input with its arrival time. See
// journal/origin-media-time.md.
//
// The lag is how much later than usual the input arrives. A stall raises it, and lost input does
// not. A lag that no longer changes becomes the usual one.
#pragma once

#include "base/settings.h"
#include "base/stream/input_data.h"

namespace fogrelay::origin {

class InputClock {
 public:
  explicit InputClock(const Settings& settings) : settings_{settings} {}  // Must outlive *this.

  // An earlier process received `media_time` at `arrival_time`. No effect after the first input.
  void resume_stream(TimePoint arrival_time, MediaTime media_time);
  // Returns the resulting decrease of get_lag(), which is negative while the input falls behind.
  Duration add_input(TimePoint now, const InputData& input);

  // How much of the stream the sender holds back. Zero for a sender of segments.
  [[nodiscard]] Duration get_lag() const { return sends_segments_ ? 0us : std::max(lag_, 0us); }
  // For a sender of segments, the duration of its latest one. Otherwise zero.
  [[nodiscard]] Duration get_segment_duration() const;
  // True from a lag beyond the backlog budget until that lag is gone.
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  // True while the input arrives considerably faster than real time.
  [[nodiscard]] bool is_in_burst() const;

 private:
  // The range of lag_ during at least one second of arrivals, and the silence after them.
  struct Window {
    TimePoint start_time;
    Duration min_lag{};
    Duration max_lag{};
  };

  void close_window(const Window& window);

  const Settings& settings_;
  std::optional<MediaTime> media_time_;  // These three are of the latest input.
  TimePoint arrival_time_;
  Duration lag_{};  // Negative if the input is early.
  std::optional<Window> window_;
  std::optional<Duration> previous_min_lag_;
  Duration burst_deficit_{};  // How far the recent input is behind a burst.
  bool sends_segments_ = false;
  bool is_recovering_ = false;
};

}  // namespace fogrelay::origin
