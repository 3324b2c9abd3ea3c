// Divides the input of one stream into the periods of wire/stream_timeline.h.
#pragma once

#include <deque>
#include <map>

#include "base/stream/input_data.h"
#include "wire/stream_timeline.h"

namespace fogrelay::origin {

// The first rendition to reach a discontinuity defines the period, and the others adopt it.
class TimelineSequencer {
 public:
  // The input of a new leader does not continue that of the previous one.
  void start_term();
  // Call it for each input that is published. `wall_time` is its arrival since the Unix epoch.
  void add_input(Duration wall_time, TrackId track_id, const InputData& input);
  // Later periods follow `cursor`, unless it is outdated or zero.
  void merge_cursor(const TimelineCursor& cursor);
  // Keeps the newest list that a packager has echoed, which a starting one needs after a failover.
  void merge_periods(TrackId track_id, const std::vector<TimelinePeriod>& periods);
  [[nodiscard]] std::vector<TimelinePeriod> list_periods(TrackId track_id) const;
  // Keeps those of all packagers' reports that were open most recently.
  void merge_splice_outs(TrackId track_id, const std::vector<SpliceOut>& reports);
  [[nodiscard]] std::vector<SpliceOut> list_splice_outs(TrackId track_id) const;

 private:
  struct Period : TimelinePeriod {
    // Periods that only an interruption or drift separates have the same one.
    std::uint64_t time_base_id = 0;
    Ticks max_distance{};  // Of any track's keyframe. Only `periods_` keeps it current.
  };
  struct Track {
    std::deque<Period> periods;      // Oldest first.
    bool has_discontinuity = false;  // These three are relative to the latest keyframe.
    Ticks keyframe_distance{};
    Duration keyframe_wall_time{};
  };

  void add_keyframe(Duration wall_time, Track& track, std::uint32_t pts);
  [[nodiscard]] Period& select_period(Duration wall_time, const Track& track, std::uint32_t pts);
  // Each returns nullptr if the keyframe must start a period.
  [[nodiscard]] Period* find_continued_period(Duration wall_time, const Track& track,
                                              std::uint32_t pts);
  [[nodiscard]] Period* find_newer_period(Duration wall_time, const Track& track,
                                          std::uint32_t pts);
  [[nodiscard]] Period& create_period(Duration wall_time, std::uint32_t pts,
                                      std::optional<std::uint64_t> time_base_id);

  std::map<TrackId, Track> tracks_;
  std::deque<Period> periods_;  // Of all tracks, newest first.
  std::map<TrackId, std::vector<TimelinePeriod>> echoed_periods_;
  std::map<TrackId, std::vector<SpliceOut>> splice_outs_;
  std::optional<TimelineCursor> cursor_;
  Duration input_wall_time_{};
  Duration interruption_wall_time_{};  // When the whole stream last resumed.
};

}  // namespace fogrelay::origin
