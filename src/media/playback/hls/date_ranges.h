// Represents SCTE-35 cues as EXT-X-DATERANGE tags (RFC 8216, section 4.3.2.7.1).
#pragma once

#include <deque>
#include <string>

#include "base/units.h"
#include "media/containers/ts/splice_cue.h"

namespace fogrelay::playback {

// Each `wall_time` is a time since the Unix epoch.
[[nodiscard]] std::string format_hls_date(Duration wall_time);

class DateRanges {
 public:
  // Ignores the repetition of a listed cue. A splice in ends the range of its splice out.
  void add_cue(const containers::SpliceCue& cue, Duration wall_time, Duration arrival_time);
  void remove_ranges_before(Duration wall_time);
  [[nodiscard]] std::string format_tags() const;

 private:
  struct Range {
    containers::SpliceCue cue;
    Duration start_time;
    Duration end_time;
    std::string common_attributes;
    std::string tags;
    std::optional<containers::SpliceCue> splice_in;
    bool is_cancelled = false;

    [[nodiscard]] bool is_open() const {
      return cue.kind == containers::SpliceCue::Kind::splice_out && !splice_in && !is_cancelled;
    }
  };

  // Gives a duration of zero to each break that `cue` cancels or replaces before its start.
  void cancel_pending_ranges(const containers::SpliceCue& cue, Duration arrival_time);
  void add_range(const containers::SpliceCue& cue, std::uint64_t serial, Duration wall_time);
  [[nodiscard]] bool is_listed(const Range& range) const {
    return range.end_time >= min_listed_end_time_;
  }
  [[nodiscard]] bool is_repetition(const containers::SpliceCue& cue, Duration wall_time) const;
  [[nodiscard]] Range* find_open_range(const containers::SpliceCue& splice_in, Duration wall_time);

  std::deque<Range> ranges_;
  Duration min_listed_end_time_ = Duration::min();
};

}  // namespace fogrelay::playback
