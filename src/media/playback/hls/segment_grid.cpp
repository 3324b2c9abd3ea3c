#include "media/playback/hls/segment_grid.h"

#include <algorithm>
#include <ranges>

#include "base/byte_writer.h"
#include "wire/coding/chunk.h"

namespace fogrelay::playback {
namespace {

constexpr std::size_t max_period_count = 64;
constexpr std::size_t max_splice_point_count = 256;
// A frame's capture time is that of the chunk which completes it, on an estimate of the origin's
// clock. It differs from the arrival that the origin measured by at most these.
constexpr Duration max_capture_lead = 300ms;
constexpr Duration max_capture_lag = 2s;
// The restart interval and pre-roll of ReproducibleTranscoder, and the window of AudioGrid.
constexpr Duration audio_dependency_duration = 9s;

std::uint64_t hash_audio_history(const containers::FrameGroup& group) {
  return group.audio_history_tag == 0 ? 0 : hash_stripe(to_big_endian(group.audio_history_tag)) | 1;
}

}  // namespace

void SegmentGrid::add_periods(const std::vector<TimelinePeriod>& periods) {
  for (const TimelinePeriod& period : periods) {
    if (std::ranges::find(periods_, period) != periods_.end()) continue;
    // A leader can learn of earlier periods after it has listed its own.
    const auto position = std::find_first_of(periods_.begin(), periods_.end(),
                                             std::ranges::find(periods, period), periods.end());
    periods_.insert(position, period);
    if (periods_.size() > max_period_count) periods_.pop_front();
  }
}

void SegmentGrid::add_cue(const containers::SpliceCue& cue, Duration wall_time,
                          Duration arrival_time) {
  if (cue.kind == containers::SpliceCue::Kind::other) return;
  for (const Duration time :
       {wall_time, wall_time + containers::to_duration(cue.duration.value_or(0))}) {
    // Another packager may have passed the splice point of a late cue.
    if (arrival_time <= time + max_keyframe_skew) splice_times_.insert(time);
    if (splice_times_.size() > max_splice_point_count) splice_times_.erase(splice_times_.begin());
  }
}

void SegmentGrid::truncate_segment() {
  is_segment_open_ = false;
  is_truncated_ = true;
}

void SegmentGrid::tag_segments(SequenceNumber previous_sequence, SequenceNumber next_sequence) {
  Bytes losses;
  for (const std::uint64_t value : {name_tag_, previous_sequence.value, next_sequence.value}) {
    append_bytes(losses, to_big_endian(value));
  }
  name_tag_ = hash_stripe(losses) | 1;
  tag_duration_ = audio_dependency_duration;
  tag_end_dts_.reset();
}

// start_at_keyframe can shift a period's first index by 1, which changes two intervals.
void SegmentGrid::shorten_tagging() {
  tag_duration_ = 2 * segment_interval - max_keyframe_skew;
  tag_end_dts_.reset();
}

SegmentGrid::Action SegmentGrid::add_frame(const containers::FrameGroup& group) {
  tag_end_dts_ = tag_end_dts_.value_or(group.video.dts + containers::to_ticks(tag_duration_));
  if (group.video.dts >= *tag_end_dts_) name_tag_ = 0;
  const std::optional<KeyframePosition> position =
      group.video.is_keyframe ? locate_keyframe(group) : std::nullopt;
  if (position && (!is_segment_open_ || position->period != period_ ||
                   get_segment_index(*position) > segment_->index)) {
    is_segment_open_ = start_at_keyframe(group, *position);
  } else if (is_segment_open_ && is_segment_overdue(group.video)) {
    ++segment_->index;
  } else {
    return is_segment_open_ && !is_segment_hidden_ ? Action::extend_segment : Action::discard_frame;
  }
  segment_dts_ = group.video.dts;
  if (is_segment_open_) segment_->name_tag = name_tag_ ^ hash_audio_history(group);
  return is_segment_open_ && !is_segment_hidden_ ? Action::start_segment : Action::discard_frame;
}

std::optional<TimelineCursor> SegmentGrid::get_cursor() const {
  if (!segment_) return std::nullopt;
  return TimelineCursor{segment_->discontinuity_sequence, segment_->index + 1, time_offset_};
}

std::optional<SegmentGrid::KeyframePosition> SegmentGrid::locate_keyframe(
    const containers::FrameGroup& keyframe) const {
  for (const TimelinePeriod& period : std::views::reverse(periods_)) {
    const std::optional<Ticks> distance =
        period.find_distance(static_cast<std::uint32_t>(keyframe.video.stream_pts),
                             keyframe.capture_time, max_timeline_drift + max_capture_lag);
    if (distance && *distance >= -max_keyframe_skew &&
        keyframe.capture_time + max_capture_lead >= period.entry_wall_time) {
      return KeyframePosition{period, *distance};
    }
  }
  return std::nullopt;
}

std::uint64_t SegmentGrid::get_segment_index(const KeyframePosition& position) const {
  const Duration time = position.get_wall_time();
  const bool is_early = !position.starts_interval() &&
                        has_splice_point(time - max_keyframe_skew, time + max_keyframe_skew);
  return position.period.get_segment_index(position.distance) + (is_early ? 1 : 0);
}

bool SegmentGrid::has_splice_point(Duration min_wall_time, Duration max_wall_time) const {
  const auto time = splice_times_.lower_bound(min_wall_time);
  return time != splice_times_.end() && *time <= max_wall_time;
}

// Returns false if the track must wait for a later keyframe.
bool SegmentGrid::start_at_keyframe(const containers::FrameGroup& keyframe,
                                    const KeyframePosition& position) {
  const auto& [period, distance] = position;
  std::uint64_t index = get_segment_index(position);
  if (segment_ && (!is_truncated_ || period != period_)) {
    // After an outage or a change of format, the index can be one too low or too high. Clients need
    // consecutive ones, and the length of the segment then makes up the difference.
    if (index < segment_->index) return false;
    if (index <= segment_->index + 2) index = segment_->index + 1;
    is_segment_hidden_ = false;
  } else if (segment_ && index <= segment_->index) {
    return false;
  } else {
    const Duration time = position.get_wall_time();
    is_segment_hidden_ =
        !position.starts_interval() || (!segment_ && is_truncated_) ||
        has_splice_point(time - segment_interval + max_keyframe_skew, time - max_keyframe_skew);
  }
  is_segment_hidden_ |= keyframe.capture_time < min_wall_time_;
  const containers::VideoFrame& video = keyframe.video;
  const std::int64_t pts = static_cast<std::int64_t>(period.timeline_pts) + distance.count();
  period_ = period;
  is_truncated_ = false;
  composition_offset_ = video.pts - video.dts;
  time_offset_ = containers::to_duration(pts) - keyframe.capture_time;
  segment_ = {.index = index,
              .discontinuity_sequence = period.discontinuity_sequence,
              .time_shift = pts - video.pts,
              .wall_time_offset =
                  position.get_wall_time() - containers::to_duration(pts - composition_offset_)};
  return true;
}

// True if the next interval would otherwise have no segment, or this segment would be too long.
bool SegmentGrid::is_segment_overdue(const containers::VideoFrame& frame) const {
  const std::int64_t end_dts = frame.dts + frame.duration;
  const Ticks distance{end_dts + composition_offset_ + segment_->time_shift -
                       static_cast<std::int64_t>(period_.timeline_pts)};
  return period_.get_segment_index(distance) > segment_->index + 1 ||
         Ticks{end_dts - segment_dts_} >= grid_target_duration + 500ms;
}

}  // namespace fogrelay::playback
