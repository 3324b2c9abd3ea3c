#include "roles/origin/timeline_sequencer.h"

#include <algorithm>
#include <utility>

namespace fogrelay::origin {
namespace {

// 2024-01-01. It keeps media sequence numbers below 2^31 for 68 years.
constexpr Duration zero_wall_time = 1'704'067'200s;
constexpr std::size_t max_period_count =
    8;  // For each track. One that lags adopts an earlier period.
// An IndexUpdate with one such record fits into the smallest message limit.
constexpr std::size_t max_cue_fragment_size = 600;
// Encoders repeat a cue, and the copies would evict an open break from the index.
constexpr Duration min_cue_repetition_interval = 2s;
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
  inherited_periods_.clear();
}

std::vector<IndexRecord> TimelineSequencer::add_input(Duration wall_time, TrackId track_id,
                                                      const InputData& input) {
  Track& track = tracks_[track_id];
  track.has_discontinuity |= input.is_discontinuity;
  if (wall_time - input_wall_time_ >= min_interruption ||
      (input.is_discontinuity && tracks_.size() == 1)) {
    interruption_wall_time_ = wall_time;
  }
  input_wall_time_ = wall_time;
  std::vector<IndexRecord> records;
  if (input.keyframe_pts && add_keyframe(wall_time, track, *input.keyframe_pts))
    records.push_back({.kind = ChainKind::period, .wall_time = wall_time, .period = track.period});
  for (const InputCue& cue : input.cues) {
    if (cue.section == track.cue_section &&
        wall_time - track.cue_wall_time < min_cue_repetition_interval)
      continue;
    track.cue_section = cue.section;
    track.cue_wall_time = wall_time;
    for (std::size_t offset = 0; offset < cue.section.size(); offset += max_cue_fragment_size) {
      const ByteView fragment = ByteView{cue.section}.subspan(
          offset, std::min(max_cue_fragment_size, cue.section.size() - offset));
      records.push_back({.kind = ChainKind::cue,
                         .wall_time = wall_time,
                         .period = track.period,
                         .cue_section = {fragment.begin(), fragment.end()},
                         .cue_offset = static_cast<std::uint32_t>(offset),
                         .cue_frame_time = cue.media_time.tick_count});
    }
  }
  return records;
}

void TimelineSequencer::merge_cursor(const TimelineCursor& cursor) {
  if (cursor.next_segment_index == 0) return;
  if (!cursor_) cursor_ = cursor;
  cursor_->next_segment_index = std::max(cursor_->next_segment_index, cursor.next_segment_index);
  if (cursor.discontinuity_sequence < cursor_->discontinuity_sequence) return;
  cursor_->discontinuity_sequence = cursor.discontinuity_sequence;
  cursor_->time_offset = cursor.time_offset;
}

bool TimelineSequencer::add_keyframe(Duration wall_time, Track& track, std::uint32_t pts) {
  Period& period = select_period(wall_time, track, pts);
  const bool is_entry =
      !track.period || track.period->discontinuity_sequence != period.discontinuity_sequence;
  if (is_entry) track.period.emplace(period).entry_wall_time = wall_time;
  const Ticks distance = period.find_distance(pts, wall_time, max_track_drift).value();
  period.max_distance = std::max(period.max_distance, distance);
  track.has_discontinuity = false;
  track.keyframe_distance = distance;
  track.keyframe_wall_time = wall_time;
  if (distance >= -max_keyframe_skew) {
    merge_cursor({period.discontinuity_sequence, period.get_segment_index(distance) + 1,
                  duration_cast<Duration>(Ticks{period.timeline_pts} + distance) - wall_time});
  }
  return is_entry;
}

TimelineSequencer::Period& TimelineSequencer::select_period(Duration wall_time, const Track& track,
                                                            std::uint32_t pts) {
  const std::optional<Ticks> distance =
      !track.period ? std::nullopt : track.period->find_distance(pts, wall_time, max_track_drift);
  const Ticks step = distance.value_or(Ticks{}) - track.keyframe_distance;
  const bool keeps_time_base =
      distance && step > 0s &&
      (!track.has_discontinuity ||
       abs(step - (wall_time - track.keyframe_wall_time)) <= max_arrival_jitter);
  if (Period* period = keeps_time_base ? find_continued_period(wall_time, track, pts)
                                       : find_newer_period(wall_time, track, pts)) {
    return *period;
  }
  return create_period(wall_time, pts,
                       keeps_time_base ? std::optional{track.period->time_base_id} : std::nullopt);
}

TimelineSequencer::Period* TimelineSequencer::find_continued_period(Duration wall_time,
                                                                    const Track& track,
                                                                    std::uint32_t pts) {
  for (Period& period : periods_) {
    if (period.time_base_id != track.period->time_base_id) continue;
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
    return (!track.period ||
            candidate.discontinuity_sequence > track.period->discontinuity_sequence) &&
           candidate.find_distance(pts, wall_time, max_timeline_drift);
  });
  return period != periods_.end() ? &*period : nullptr;
}

TimelineSequencer::Period& TimelineSequencer::create_period(
    Duration wall_time, std::uint32_t pts, std::optional<std::uint64_t> time_base_id) {
  if (!cursor_) cursor_ = create_initial_cursor(wall_time);
  Duration timeline_time = wall_time + cursor_->time_offset + period_spacing;
  // The input can reach this leader earlier than it reached the previous one.
  for (const TimelinePeriod& period : std::exchange(inherited_periods_, {})) {
    if (const std::optional<Ticks> distance =
            period.find_distance(pts, wall_time, max_track_drift)) {
      timeline_time =
          std::max(timeline_time, duration_cast<Duration>(Ticks{period.timeline_pts} + *distance) +
                                      period_spacing);
    }
  }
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
