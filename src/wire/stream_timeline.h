// The timeline of a stream, from which every packager derives the same HLS numbers and dates.
//
// The origin starts a period at each discontinuity. Within a period, a keyframe's position depends
// only on its PTS. See journal/shared-timeline.md. The order of the members is the wire format.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.h"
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

// The newest chunk of a track that an origin has sealed during a match, as opposed to a break.
struct LastMatchChunk {
  std::uint32_t match_serial = 0;  // MatchId::serial.
  SequenceNumber sequence;
};

// An SCTE-35 break. Packagers report it while it is open, and the origin keeps it for a packager
// whose history starts after its cue.
struct SpliceOut {
  Bytes section;
  std::uint64_t serial = 0;  // In the ID of its date range.
  Duration start_wall_time{};
  // Its cue, but no splice in, had arrived from the first of these times to the second.
  Duration arrival_wall_time{};
  Duration last_open_wall_time{};
};

// Removes entries from the end, so that the list takes at most `max_list_size` bytes of a message.
inline void truncate_splice_outs(std::vector<SpliceOut>& splice_outs, std::size_t max_list_size) {
  constexpr std::size_t max_entry_overhead = 42;
  std::size_t size = 0;
  auto end = splice_outs.begin();
  for (; end != splice_outs.end(); ++end) {
    size += end->section.size() + max_entry_overhead;
    if (size > max_list_size) break;
  }
  splice_outs.erase(end, splice_outs.end());
}

// Returns those that fit into a poll. Consecutive polls start at consecutive entries.
[[nodiscard]] inline std::vector<SpliceOut> select_splice_outs(std::vector<SpliceOut> splice_outs,
                                                               std::size_t poll_index) {
  constexpr std::size_t max_list_size = 500;
  if (splice_outs.empty()) return {};
  std::ranges::rotate(splice_outs, splice_outs.begin() + static_cast<std::ptrdiff_t>(
                                                             poll_index % splice_outs.size()));
  truncate_splice_outs(splice_outs, max_list_size);
  return splice_outs;
}

// The part of an OriginStatus that only packagers get.
struct TimelineStatus {
  Duration wall_time{};                 // When the status was sent.
  std::vector<TimelinePeriod> periods;  // The latest of the track, oldest first.
  std::optional<LastMatchChunk> last_match_chunk;
  std::vector<SpliceOut> splice_outs;
};

}  // namespace fogrelay::inline wire
