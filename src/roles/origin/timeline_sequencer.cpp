#include "roles/origin/timeline_sequencer.h"

#include <algorithm>
#include <ranges>

#include "base/map_lookup.h"

namespace fogrelay::origin {
namespace {

// 2024-01-01. It keeps media sequence numbers below 2^31 for 68 years.
constexpr Duration zero_wall_time = 1'704'067'200s;
constexpr std::size_t max_period_count = 8;  // Keeps an OriginStatus within max_message_size.
constexpr std::size_t max_splice_out_count = 16;
constexpr Duration min_interruption = 300ms;
// The variation in the arrival of keyframes, above which a marked discontinuity is a jump in PTS.
constexpr Duration max_arrival_jitter = 500ms;
// A track that lags, or has just exceeded max_timeline_drift, still has its time base.
constexpr Duration max_track_drift = 2 * max_timeline_drift;
// Keeps the first frames of a period after the last ones of the previous period.
constexpr Duration period_spacing = 100ms;
// A cursor that is further ahead of a track belongs to an earlier leader's timeline.
constexpr std::uint64_t max_cursor_lead = 4;

// Numbers advance twice as fast as segments do, so they exceed those of any lost timeline.
TimelineCursor create_initial_cursor(Duration wall_time) {
  const Duration age = std::max<Duration>(wall_time - zero_wall_time, 10s);
  const auto number = static_cast<std::uint64_t>(age / 1s);
  return {number, number, age - wall_time};
}

}  // namespace

void TimelineSequencer::start_term() {
  tracks_.clear();
  periods_.clear();
}

void TimelineSequencer::add_input(Duration wall_time, TrackId track_id, const InputData& input) {
  Track& track = tracks_[track_id];
  track.has_discontinuity |= input.is_discontinuity;
  if (wall_time - input_wall_time_ >= min_interruption ||
      (input.is_discontinuity && tracks_.size() == 1)) {
    interruption_wall_time_ = wall_time;
  }
  input_wall_time_ = wall_time;
  if (input.keyframe_pts) add_keyframe(wall_time, track, *input.keyframe_pts);
}

void TimelineSequencer::merge_cursor(const TimelineCursor& cursor) {
  if (cursor.next_segment_index == 0) return;
  if (!cursor_) cursor_ = cursor;
  cursor_->next_segment_index = std::max(cursor_->next_segment_index, cursor.next_segment_index);
  if (cursor.discontinuity_sequence < cursor_->discontinuity_sequence) return;
  cursor_->discontinuity_sequence = cursor.discontinuity_sequence;
  cursor_->time_offset = cursor.time_offset;
}

void TimelineSequencer::merge_periods(TrackId track_id,
                                      const std::vector<TimelinePeriod>& periods) {
  if (periods.empty()) return;
  std::vector<TimelinePeriod>& echoed_periods = echoed_periods_[track_id];
  if (echoed_periods.empty() ||
      periods.back().discontinuity_sequence > echoed_periods.back().discontinuity_sequence) {
    echoed_periods = periods;
  }
}

std::vector<TimelinePeriod> TimelineSequencer::list_periods(TrackId track_id) const {
  std::vector<TimelinePeriod> periods;
  if (const Track* track = find_value(tracks_, track_id)) {
    periods.assign(track->periods.begin(), track->periods.end());
  }
  if (const auto* echoed_periods = find_value(echoed_periods_, track_id)) {
    for (const TimelinePeriod& period : std::views::reverse(*echoed_periods)) {
      if (periods.empty() ||
          (periods.size() < max_period_count &&
           period.discontinuity_sequence < periods.front().discontinuity_sequence)) {
        periods.insert(periods.begin(), period);
      }
    }
  }
  return periods;
}

void TimelineSequencer::merge_splice_outs(TrackId track_id, const std::vector<SpliceOut>& reports) {
  std::vector<SpliceOut>& splice_outs = splice_outs_[track_id];
  for (const SpliceOut& report : reports) {
    const auto known = std::ranges::find(splice_outs, report.serial, &SpliceOut::serial);
    if (known == splice_outs.end()) {
      splice_outs.push_back(report);
    } else if (report.last_open_wall_time > known->last_open_wall_time) {
      *known = report;
    }
  }
  std::ranges::sort(splice_outs, std::greater{}, &SpliceOut::last_open_wall_time);
  if (splice_outs.size() > max_splice_out_count) splice_outs.resize(max_splice_out_count);
}

std::vector<SpliceOut> TimelineSequencer::list_splice_outs(TrackId track_id) const {
  const auto* splice_outs = find_value(splice_outs_, track_id);
  return splice_outs != nullptr ? *splice_outs : std::vector<SpliceOut>{};
}

void TimelineSequencer::add_keyframe(Duration wall_time, Track& track, std::uint32_t pts) {
  Period& period = select_period(wall_time, track, pts);
  if (track.periods.empty() ||
      track.periods.back().discontinuity_sequence != period.discontinuity_sequence) {
    track.periods.emplace_back(period).entry_wall_time = wall_time;
    if (track.periods.size() > max_period_count) track.periods.pop_front();
  }
  const Ticks distance = period.find_distance(pts, wall_time, max_track_drift).value();
  period.max_distance = std::max(period.max_distance, distance);
  track.has_discontinuity = false;
  track.keyframe_distance = distance;
  track.keyframe_wall_time = wall_time;
  if (distance < -max_keyframe_skew) return;
  merge_cursor({period.discontinuity_sequence, period.get_segment_index(distance) + 1,
                duration_cast<Duration>(Ticks{period.timeline_pts} + distance) - wall_time});
}

TimelineSequencer::Period& TimelineSequencer::select_period(Duration wall_time, const Track& track,
                                                            std::uint32_t pts) {
  const std::optional<Ticks> distance =
      track.periods.empty() ? std::nullopt
                            : track.periods.back().find_distance(pts, wall_time, max_track_drift);
  const Ticks step = distance.value_or(Ticks{}) - track.keyframe_distance;
  const bool keeps_time_base =
      distance && step > 0s &&
      (!track.has_discontinuity ||
       abs(step - (wall_time - track.keyframe_wall_time)) <= max_arrival_jitter);
  if (Period* period = keeps_time_base ? find_continued_period(wall_time, track, pts)
                                       : find_newer_period(wall_time, track, pts)) {
    return *period;
  }
  return create_period(
      wall_time, pts,
      keeps_time_base ? std::optional{track.periods.back().time_base_id} : std::nullopt);
}

TimelineSequencer::Period* TimelineSequencer::find_continued_period(Duration wall_time,
                                                                    const Track& track,
                                                                    std::uint32_t pts) {
  for (Period& period : periods_) {
    if (period.time_base_id != track.periods.back().time_base_id) continue;
    const std::optional<Ticks> distance = period.find_distance(pts, wall_time, max_track_drift);
    if (!distance) return nullptr;
    if (*distance < -max_keyframe_skew) continue;  // This track lags.
    // Only the leading track ends a period for drift, so that all end it at the same keyframe.
    const bool has_drifted = *distance > period.max_distance + max_keyframe_skew &&
                             !period.find_distance(pts, wall_time, max_timeline_drift);
    const bool is_interrupted =
        track.has_discontinuity &&
        interruption_wall_time_ > std::max(period.wall_time, track.keyframe_wall_time);
    const bool is_outdated =
        period.get_segment_index(*distance) + max_cursor_lead < cursor_.value().next_segment_index;
    return has_drifted || is_interrupted || is_outdated ? nullptr : &period;
  }
  return nullptr;
}

TimelineSequencer::Period* TimelineSequencer::find_newer_period(Duration wall_time,
                                                                const Track& track,
                                                                std::uint32_t pts) {
  const auto period = std::ranges::find_if(periods_, [&](const Period& candidate) {
    return (track.periods.empty() ||
            candidate.discontinuity_sequence > track.periods.back().discontinuity_sequence) &&
           candidate.find_distance(pts, wall_time, max_timeline_drift);
  });
  return period != periods_.end() ? &*period : nullptr;
}

TimelineSequencer::Period& TimelineSequencer::create_period(
    Duration wall_time, std::uint32_t pts, std::optional<std::uint64_t> time_base_id) {
  if (!cursor_) cursor_ = create_initial_cursor(wall_time);
  const Duration timeline_time = wall_time + cursor_->time_offset + period_spacing;
  const std::uint64_t sequence = ++cursor_->discontinuity_sequence;
  periods_.push_front({{.discontinuity_sequence = sequence,
                        .first_segment_index = cursor_->next_segment_index,
                        .encoder_pts = pts,
                        .timeline_pts = static_cast<std::uint64_t>(
                            Ticks{floor<std::chrono::milliseconds>(timeline_time)}.count()),
                        .wall_time = wall_time},
                       time_base_id.value_or(sequence)});
  if (periods_.size() > max_period_count * tracks_.size()) periods_.pop_back();
  return periods_.front();
}

}  // namespace fogrelay::origin
