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
  void add_cue(const containers::SpliceCue& cue, Duration wall_time);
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
  };

  [[nodiscard]] bool is_repetition(const containers::SpliceCue& cue) const;
  [[nodiscard]] Range* find_open_range(const containers::SpliceCue& splice_in);

  std::deque<Range> ranges_;
};

}  // namespace fogrelay::playback
