// Splice information sections (ANSI/SCTE 35), which announce advertising breaks and other events.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::containers {

// Copies of an immediate cue differ in their time, which is that of their arrival.
inline constexpr Duration max_cue_repetition_distance = 2s;

// Times are in ticks.
struct SpliceCue {
  enum class Kind : std::uint8_t { splice_out, splice_in, other };
  // The two types of event have separate IDs.
  enum class Cancellation : std::uint8_t { none, splice_event, segmentation_event };

  Bytes section;
  Kind kind = Kind::other;
  std::uint32_t event_id = 0;
  std::optional<std::int64_t> pts;  // nullopt: immediately.
  std::optional<std::int64_t> duration;
  unsigned start_type = 0;  // The segmentation_type_id of the splice out. Zero for a splice_insert.
  Cancellation cancellation = Cancellation::none;  // Of the event with event_id.
};

// A time_signal has one cue for each break or advertisement that it starts, ends or cancels.
// Returns none for a truncated section, another table or a heartbeat. Does not check the CRC.
[[nodiscard]] std::vector<SpliceCue> parse_splice_cues(ByteView section);
// Ignores their times.
[[nodiscard]] bool is_same_event(const SpliceCue& cue, const SpliceCue& other);

}  // namespace fogrelay::containers
