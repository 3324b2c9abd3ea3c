#include "media/cmaf_ingest/period_tracker.h"

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration lead_tolerance = 2s;

// Returns false unless `representation` has the segments of `previous`, in a period that starts
// `shift` later.
bool restore_time_offset(const Representation& previous, Duration shift,
                         Representation& representation) {
  if (previous.runs.empty() || representation.runs.empty() ||
      previous.timescale != representation.timescale ||
      previous.has_timeline() != representation.has_timeline() ||
      previous.initialization_template != representation.initialization_template) {
    return false;
  }
  Representation::Run& run = representation.runs.front();
  const bool has_new_offset = representation.time_offset != previous.time_offset;
  representation.time_offset = previous.time_offset;
  if (representation.has_timeline()) {
    const DashSegment last = previous.find_latest_segment({}).value_or(DashSegment{});
    return run.time >= previous.runs.front().time && run.time <= last.time + last.duration;
  }
  if (!has_new_offset) {
    run.time = previous.runs.front().time +
               ((representation.start_number - previous.start_number) * run.duration);
  }
  return std::chrono::abs(representation.to_period_time(run.time) - shift) <= start_time_tolerance;
}

bool restore_time_offsets(const std::vector<Representation>& previous_representations,
                          Duration shift, std::vector<Representation>& representations) {
  return std::ranges::all_of(representations, [&](Representation& representation) {
    const auto previous =
        std::ranges::find_if(previous_representations, [&](const Representation& candidate) {
          return candidate.id == representation.id &&
                 candidate.media_template == representation.media_template;
        });
    return previous != previous_representations.end() &&
           restore_time_offset(*previous, shift, representation);
  });
}

// Of the highest video's timeline, since the period's start.
std::optional<Duration> find_listed_duration(const Period& period) {
  if (period.videos.empty() || !period.videos.front().has_timeline()) return std::nullopt;
  const Representation& video = period.videos.front();
  const std::optional<DashSegment> last = video.find_latest_segment({});
  if (!last) return std::nullopt;
  return video.to_period_time(last->time + last->duration);
}

}  // namespace

void restore_period_starts(const std::vector<Period>& previous_periods,
                           std::vector<Period>& periods) {
  const auto previous = std::find_if(
      previous_periods.rbegin(), previous_periods.rend(),
      [&](const Period& candidate) { return candidate.start <= periods.front().start; });
  // Only the oldest period loses segments to the window.
  Period period = periods.front();
  if (previous == previous_periods.rend() || previous->id != period.id ||
      previous->start == period.start) {
    return;
  }
  const Duration shift = period.start - previous->start;
  if (period.videos.empty() || !restore_time_offsets(previous->videos, shift, period.videos) ||
      !restore_time_offsets(previous->others, shift, period.others)) {
    return;
  }
  period.start = previous->start;
  if (period.duration) *period.duration += shift;
  periods.front() = std::move(period);
}

void PreparedPeriodDetector::add_periods(const std::vector<Period>& periods,
                                         Duration elapsed_time) {
  std::map<Duration, PeriodState> states;
  bool has_earlier_growth = false;
  for (const Period& period : periods) {
    const PeriodState* previous = find_value(states_, period.start);
    const PeriodState previous_state = previous != nullptr ? *previous : PeriodState{};
    const bool has_predecessor = !states.empty() || !states_.empty();
    PeriodState& state = states[period.start];
    state = {find_listed_duration(period), previous_state.is_prepared,
             previous_state.has_live_predecessor || has_earlier_growth};
    if (state.listed_duration <= previous_state.listed_duration) continue;
    has_earlier_growth = true;
    const bool has_live_predecessor = std::exchange(state.has_live_predecessor, false);
    const Representation& video = period.videos.front();
    const Duration segment_duration = video.to_duration(video.get_max_duration());
    const Duration lead = period.start + state.listed_duration.value() - elapsed_time;
    if (state.is_prepared) {
      // A timeline that grows by single segments while no earlier one does is live.
      state.is_prepared =
          has_live_predecessor || !previous_state.listed_duration ||
          *state.listed_duration > *previous_state.listed_duration + 2 * segment_duration;
      if (!state.is_prepared) lead_ = std::max<Duration>(lead, 0s);
      continue;
    }
    // The first MPD may only show a clock that is ahead, and a later one a burst of the encoder.
    const bool is_future = has_predecessor && period.start > elapsed_time + lead_ + lead_tolerance;
    const bool is_first_listing =
        !previous_state.listed_duration &&
        (!states_.empty() || state.listed_duration.value() + segment_duration >
                                 period.duration.value_or(Duration::max()));
    state.is_prepared =
        is_future || (is_first_listing && lead > lead_ + segment_duration + lead_tolerance);
    if (!state.is_prepared) lead_ = std::max<Duration>(lead, 0s);
  }
  states_ = std::move(states);
}

bool PreparedPeriodDetector::is_prepared(const Period& period) const {
  const PeriodState* state = find_value(states_, period.start);
  return state != nullptr && state->is_prepared;
}

}  // namespace fogrelay::cmaf_ingest
