// Divides the input of one stream into the periods of wire/stream_timeline.h.
#pragma once

#include <deque>
#include <map>

#include "base/stream/input_data.h"
#include "wire/index_record.h"

namespace fogrelay::origin {

// The first rendition to reach a discontinuity defines the period, and the others adopt it.
class TimelineSequencer {
 public:
  // The input of a new leader does not continue that of the previous one.
  void start_term();
  // Call it after start_term with a track's last period. No later one goes back in its timestamps.
  void inherit_period(const TimelinePeriod& period) { inherited_periods_.push_back(period); }
  // Call it for each input that is published. `wall_time` is its arrival since the Unix epoch.
  // Returns the period and cue records that it adds, without their ids and positions.
  [[nodiscard]] std::vector<IndexRecord> add_input(Duration wall_time, TrackId track_id,
                                                   const InputData& input);
  // Later periods follow `cursor`, unless it is outdated or zero.
  void merge_cursor(const TimelineCursor& cursor);

 private:
  struct Period : TimelinePeriod {
    // Periods that only an interruption or drift separates have the same one.
    std::uint64_t time_base_id = 0;
    Ticks max_distance{};  // Of any track's keyframe. Only `periods_` keeps it current.
  };
  struct Track {
    std::optional<Period> period;
    bool has_discontinuity = false;  // These three are relative to the latest keyframe.
    Ticks keyframe_distance{};
    Duration keyframe_wall_time{};
    Bytes cue_section;  // These two are of the last cue that has a record.
    Duration cue_wall_time{};
  };

  // Returns true if the track enters a period.
  [[nodiscard]] bool add_keyframe(Duration wall_time, Track& track, std::uint32_t pts);
  [[nodiscard]] Period& select_period(Duration wall_time, const Track& track, std::uint32_t pts);
  // Each returns nullptr if the keyframe must start a period.
  [[nodiscard]] Period* find_continued_period(Duration wall_time, const Track& track,
                                              std::uint32_t pts);
  [[nodiscard]] Period* find_newer_period(Duration wall_time, const Track& track,
                                          std::uint32_t pts);
  [[nodiscard]] Period& create_period(Duration wall_time, std::uint32_t pts,
                                      std::optional<std::uint64_t> time_base_id);

  std::map<TrackId, Track> tracks_;
  std::deque<Period> periods_;                     // Of all tracks, newest first.
  std::vector<TimelinePeriod> inherited_periods_;  // Until the term's first period.
  std::optional<TimelineCursor> cursor_;
  Duration input_wall_time_{};
  Duration interruption_wall_time_{};  // When the whole stream last resumed.
};

}  // namespace fogrelay::origin
