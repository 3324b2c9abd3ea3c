// The timeline of a stream, from which every packager derives the same HLS numbers and dates.
//
// The origin starts a period at each discontinuity. Within a period, a keyframe's position depends
// only on its PTS. See journal/shared-timeline.md. The order of the members is the wire format.
#pragma once

#include <optional>

#include "base/units.h"

namespace fogrelay::inline wire {

using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 90'000>>;

// Each interval of this length in a period has one segment index.
inline constexpr Duration segment_interval = 2s;
// The timestamps of one keyframe in two renditions can differ by this much.
inline constexpr Duration max_keyframe_skew = 20ms;
// The origin starts a period if the encoder's clock and its own differ by more than this.
inline constexpr Duration max_timeline_drift = 3s;

// Wall times are those of the origin, since the Unix epoch.
struct TimelinePeriod {
  std::uint64_t discontinuity_sequence = 0;
  std::uint64_t first_segment_index = 0;
  std::uint32_t encoder_pts = 0;   // Of the first keyframe, modulo 2^31.
  std::uint64_t timeline_pts = 0;  // Of the same keyframe. It increases from period to period.
  Duration wall_time{};            // When that keyframe arrived.
  Duration entry_wall_time{};      // When the first keyframe of this track in the period arrived.

  bool operator==(const TimelinePeriod&) const = default;

  // The time from the first keyframe to one with `pts` that arrived at `arrival_wall_time`. Returns
  // nullopt if the two clocks disagree about it by more than `max_drift`.
  [[nodiscard]] std::optional<Ticks> find_distance(std::uint32_t pts, Duration arrival_wall_time,
                                                   Duration max_drift) const {
    const std::int64_t elapsed = (arrival_wall_time - wall_time) / 1ms * Ticks{1ms}.count();
    const auto difference = static_cast<std::uint32_t>(pts - encoder_pts - elapsed);
    const Ticks drift{static_cast<std::int32_t>(difference << 1) / 2};  // Extends the sign.
    return abs(drift) <= max_drift ? std::optional{Ticks{elapsed} + drift} : std::nullopt;
  }
  // Requires distance >= -max_keyframe_skew.
  [[nodiscard]] std::uint64_t get_segment_index(Ticks distance) const {
    return first_segment_index + ((distance + max_keyframe_skew) / segment_interval);
  }
};

// How far a timeline has advanced. Packagers report it, so that a new leader continues from there.
struct TimelineCursor {
  std::uint64_t discontinuity_sequence = 0;
  std::uint64_t next_segment_index = 0;
  Duration time_offset{};  // The timeline's time minus the wall time.
};

}  // namespace fogrelay::inline wire
