// Reads from a DASH manifest which objects a stream has. It ignores ContentProtection.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace fogrelay::cmaf_ingest {

// A packager may compute availabilityStartTime anew for each MPD.
inline constexpr Duration start_time_tolerance = 100ms;

// Times are in units of the representation's timescale.
struct DashSegment {
  std::uint64_t number = 0;
  std::uint64_t time = 0;
  std::uint64_t duration = 0;
  bool is_listed = false;  // A SegmentTimeline has it. Otherwise it exists once its time has come.

  [[nodiscard]] DashSegment get_successor(std::uint64_t next_duration) const {
    return {number + 1, time + duration, next_duration};
  }
};

struct Representation {
  // Consecutive segments of one duration.
  struct Run {
    std::uint64_t time = 0;
    std::uint64_t duration = 0;
    std::optional<std::uint64_t> count;  // nullopt: unlimited.
  };

  std::string id;
  Bitrate bandwidth;
  bool is_audio = false;
  std::size_t listed_index = 0;         // Among the period's videos, in the MPD's order.
  std::vector<std::string> base_urls;   // Each is relative to the previous one.
  std::string initialization_template;  // Empty if the segments need none.
  std::string media_template;
  std::uint64_t timescale = 1;
  std::uint64_t start_number = 1;
  std::uint64_t time_offset = 0;  // The media time of the period's start.
  Duration availability_offset{};
  std::vector<Run> runs;

  // True if the source sends a segment while it is being encoded.
  [[nodiscard]] bool is_chunked() const { return availability_offset > 0s; }
  // True if a segment is only known once the MPD lists it.
  [[nodiscard]] bool has_timeline() const { return runs.empty() || runs.back().count; }
  [[nodiscard]] std::uint64_t get_max_duration() const;  // Of a segment.
  // The first segment whose middle is after `time`.
  [[nodiscard]] std::optional<DashSegment> find_segment(std::uint64_t time) const;
  // The same, or the segment that is expected after the timeline's end, if `time` is its start.
  [[nodiscard]] std::optional<DashSegment> predict_segment(std::uint64_t time) const;
  // `segment` may be a prediction. Returns nullopt until the timeline has confirmed or refuted it.
  [[nodiscard]] std::optional<DashSegment> find_successor(const DashSegment& segment) const;
  // The last listed segment, or the last one that is available at `period_time`.
  [[nodiscard]] std::optional<DashSegment> find_latest_segment(Duration period_time) const;
  [[nodiscard]] Duration to_duration(std::uint64_t tick_count) const;
  [[nodiscard]] Duration to_period_time(std::uint64_t time) const {
    return to_duration(time) - to_duration(time_offset);
  }
  // Without `segment`, each of its numbers becomes '*'. Throws SourceError.
  [[nodiscard]] std::string expand_template(std::string_view text,
                                            const std::optional<DashSegment>& segment) const;
};

struct Period {
  std::string id;
  Duration start{};  // Since Mpd::availability_start_time.
  std::optional<Duration> duration;
  std::vector<Representation> videos;  // Highest bandwidth first, without trick modes.
  std::vector<Representation> others;  // Audio, text and events.
  std::string omission_cause;          // Why a video stays on the CDN, if one does.
};

struct Mpd {
  bool is_dynamic = false;
  Duration availability_start_time{};  // These three are since the Unix epoch.
  Duration publish_time{};
  std::optional<Duration> current_time;  // Of a UTCTiming element that states it.
  std::string location;                  // Where players reload the MPD, if that is stated.
  std::vector<Period> periods;           // Each has a video or an omission_cause.

  [[nodiscard]] const Period* find_last_video_period() const;
};

// Omits each representation that has no SegmentTemplate with a number or a time, such as a file of
// subtitles. Throws SourceError, also if no video remains.
[[nodiscard]] Mpd parse_mpd(std::string_view text);

}  // namespace fogrelay::cmaf_ingest
