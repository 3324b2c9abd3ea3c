// Decides where the segments of one track start, from the origin's timeline alone, so that every
// packager and every rendition has the same numbers, timestamps and dates.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "media/containers/timeline/frame_sink.h"
#include "wire/stream_timeline.h"

namespace fogrelay::playback {

// A segment starts at the first keyframe of its interval, or without one, at the last frame. A
// keyframe at a splice point inside an interval starts the next interval's segment early.
inline constexpr Duration grid_target_duration = 2 * segment_interval;

struct SegmentStart {
  std::uint64_t index = 0;
  std::uint64_t discontinuity_sequence = 0;
  std::int64_t time_shift = 0;  // The timeline's time minus that of the frames, in ticks.
  Duration wall_time_offset{};  // The date of a frame minus its shifted DTS.
  // Not 0 if the media depends on lost chunks or on the packager's start. It is part of the names.
  std::uint64_t name_tag = 0;
};

class SegmentGrid {
 public:
  enum class Action : std::uint8_t { discard_frame, extend_segment, start_segment };

  // Ignores the periods that it has.
  void add_periods(const std::vector<TimelinePeriod>& periods);
  // `wall_time` is the date of the cue's splice point.
  void add_cue(const containers::SpliceCue& cue, Duration wall_time, Duration arrival_time);
  // Segments that start at a keyframe with an earlier capture time are only counted.
  void hide_segments_before(Duration wall_time) { min_wall_time_ = wall_time; }
  // The next frame is a keyframe that cannot extend the current segment.
  void end_segment() { is_segment_open_ = false; }
  // Frames are missing that other packagers may have.
  void truncate_segment();
  // The chunks between these two are lost, so for a while the media can differ from that of a
  // packager which has them. See journal/bugs/audio-differs-after-packager-loss.md.
  void tag_segments(SequenceNumber previous_sequence, SequenceNumber next_sequence);
  // No later audio depends on the input so far, so only the segment boundaries can differ.
  void shorten_tagging();
  // Call it for each frame, whose capture time must be on the origin's wall clock.
  [[nodiscard]] Action add_frame(const containers::FrameGroup& group);

  // Requires that add_frame() has started a segment.
  [[nodiscard]] const SegmentStart& get_segment() const { return segment_.value(); }
  // Returns nullopt before the first segment.
  [[nodiscard]] std::optional<TimelineCursor> get_cursor() const;

 private:
  struct KeyframePosition {
    TimelinePeriod period;
    Ticks distance;

    [[nodiscard]] Duration get_wall_time() const {
      return period.wall_time + duration_cast<Duration>(distance);
    }
    [[nodiscard]] bool starts_interval() const {
      return (distance + max_keyframe_skew) % segment_interval <= 2 * max_keyframe_skew;
    }
  };

  [[nodiscard]] std::optional<KeyframePosition> locate_keyframe(
      const containers::FrameGroup& keyframe) const;
  [[nodiscard]] std::uint64_t get_segment_index(const KeyframePosition& position) const;
  [[nodiscard]] bool has_splice_point(Duration min_wall_time, Duration max_wall_time) const;
  [[nodiscard]] bool start_at_keyframe(const containers::FrameGroup& keyframe,
                                       const KeyframePosition& position);
  [[nodiscard]] bool is_segment_overdue(const containers::VideoFrame& frame) const;

  std::deque<TimelinePeriod> periods_;  // Oldest first.
  std::set<Duration> splice_times_;
  std::optional<SegmentStart> segment_;
  TimelinePeriod period_;  // Of `segment_`.
  bool is_segment_open_ = false;
  bool is_truncated_ = false;  // Concerns `segment_`.
  std::int64_t segment_dts_ = 0;
  std::int64_t composition_offset_ =
      0;  // The PTS minus the DTS of the keyframe that set the shift.
  Duration time_offset_{};
  std::uint64_t name_tag_ = 0;  // For the next segment.
  Duration tag_duration_{};
  std::optional<std::int64_t> tag_end_dts_;  // Set by the first frame after the loss.
  Duration min_wall_time_{};
  // `segment_` is counted but not published: in another packager, earlier frames can have changed
  // its start, index or audio.
  bool is_segment_hidden_ = false;
};

}  // namespace fogrelay::playback
