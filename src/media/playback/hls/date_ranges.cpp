#include "media/playback/hls/date_ranges.h"

#include <fmt/format.h>

#include "media/containers/timeline/frame_sink.h"

namespace fogrelay::playback {
namespace {

constexpr std::size_t max_range_count = 64;
// A splice out waits this long for its splice in. Without a duration, it also stays listed.
constexpr Duration max_break_duration = 3600s;
// A serial divided by this is the index of the cue in its section. It exceeds a date in
// milliseconds.
constexpr std::uint64_t cue_index_stride = 10'000'000'000'000;

std::string format_section(containers::SpliceCue::Kind kind, ByteView section) {
  constexpr std::array<std::string_view, 3> kind_names = {"OUT", "IN", "CMD"};
  return fmt::format(",SCTE35-{}=0x{:02X}\n", kind_names.at(static_cast<std::size_t>(kind)),
                     fmt::join(section, ""));
}

std::size_t find_cue_index(const containers::SpliceCue& cue) {
  const std::vector<containers::SpliceCue> cues = containers::parse_splice_cues(cue.section);
  return std::ranges::find_if(cues, [&](const auto& other) { return is_same_event(cue, other); }) -
         cues.begin();
}

// The end of an advertisement whose start was missed ends neither its break nor its successor.
bool can_end_range(const containers::SpliceCue& splice_in,
                   const containers::SpliceCue& splice_out) {
  return splice_in.start_type == 0 || splice_out.start_type == 0 ||
         (splice_in.start_type == splice_out.start_type && splice_in.pts != splice_out.pts);
}

// A later message with an event's ID cancels or updates that event.
bool supersedes_cue(const containers::SpliceCue& cue, const containers::SpliceCue& splice_out) {
  using enum containers::SpliceCue::Cancellation;
  if (cue.event_id != splice_out.event_id) return false;
  return cue.cancellation == (splice_out.start_type == 0 ? splice_event : segmentation_event) ||
         (cue.kind == splice_out.kind && cue.start_type == splice_out.start_type &&
          cue.section != splice_out.section);
}

}  // namespace

std::string format_hls_date(Duration wall_time) {
  // fmt/chrono.h would link std::locale into the portable library.
  const auto day = std::chrono::floor<std::chrono::days>(wall_time);
  const std::chrono::year_month_day date{std::chrono::sys_days{day}};
  const Duration time = wall_time - day;
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     time / 1h, time / 1min % 60, time / 1s % 60, time / 1ms % 1000);
}

void DateRanges::add_cue(const containers::SpliceCue& cue, Duration wall_time,
                         Duration arrival_time) {
  cancel_pending_ranges(cue, arrival_time);
  if (is_repetition(cue, wall_time)) {
    return;
  }
  if (Range* range = cue.kind == containers::SpliceCue::Kind::splice_in
                         ? find_open_range(cue, wall_time)
                         : nullptr) {
    range->splice_in = cue;
    range->end_time = wall_time;
    range->tags +=
        fmt::format("{},DURATION={:.3f}{}", range->common_attributes,
                    (wall_time - range->start_time) / 1.0s, format_section(cue.kind, cue.section));
    return;
  }
  std::erase_if(ranges_, [&](const Range& range) {
    return cue.kind == range.cue.kind && cue.event_id == range.cue.event_id && !is_listed(range);
  });
  // Every packager must give the range the same ID.
  const auto simultaneous_count = std::ranges::count_if(ranges_, [&](const Range& range) {
    return range.start_time == wall_time &&
           (range.cue.section != cue.section || range.is_cancelled);
  });
  const auto serial =
      (find_cue_index(cue) * cue_index_stride) + (wall_time / 1ms) + simultaneous_count;
  add_range(cue, serial, wall_time);
}

// RFC 8216 forbids removing or changing a listed tag, so a second tag ends the range. It has the
// superseding section, for clients that read only those.
void DateRanges::cancel_pending_ranges(const containers::SpliceCue& cue, Duration arrival_time) {
  for (Range& range : ranges_) {
    if (!range.is_open() || range.start_time <= arrival_time || !supersedes_cue(cue, range.cue))
      continue;
    range.is_cancelled = true;
    range.end_time = range.start_time;
    range.tags += range.common_attributes + ",DURATION=0.000" +
                  format_section(containers::SpliceCue::Kind::other, cue.section);
  }
}

void DateRanges::add_range(const containers::SpliceCue& cue, std::uint64_t serial,
                           Duration wall_time) {
  Range range{.cue = cue,
              .start_time = wall_time,
              .end_time = wall_time,
              .common_attributes = fmt::format(R"(#EXT-X-DATERANGE:ID="{}-{}",START-DATE="{}")",
                                               cue.event_id, serial, format_hls_date(wall_time))};
  range.tags = range.common_attributes;
  if (cue.duration) {
    range.end_time += containers::to_duration(*cue.duration);
    range.tags +=
        fmt::format(",PLANNED-DURATION={:.3f}", containers::to_duration(*cue.duration) / 1.0s);
  } else if (cue.kind == containers::SpliceCue::Kind::splice_out) {
    range.end_time += max_break_duration;
  }
  range.tags += format_section(cue.kind, cue.section);
  if (ranges_.size() == max_range_count) {
    ranges_.pop_front();
  }
  ranges_.push_back(std::move(range));
}

void DateRanges::remove_ranges_before(Duration wall_time) {
  min_listed_end_time_ = wall_time;
  // A break can outlast its planned duration.
  std::erase_if(ranges_, [&](const Range& range) {
    return !is_listed(range) &&
           (!range.is_open() || range.start_time + max_break_duration < wall_time);
  });
}

std::string DateRanges::format_tags() const {
  std::string text;
  for (const Range& range : ranges_) {
    if (is_listed(range)) text += range.tags;
  }
  return text;
}

bool DateRanges::is_repetition(const containers::SpliceCue& cue, Duration wall_time) const {
  const auto is_same_cue = [&](const containers::SpliceCue& other, Duration other_time) {
    return is_same_event(cue, other) &&
           abs(other_time - wall_time) <= containers::max_cue_repetition_distance;
  };
  return std::ranges::any_of(ranges_, [&](const Range& range) {
    return (!range.is_cancelled && is_same_cue(range.cue, range.start_time)) ||
           (range.splice_in && is_same_cue(*range.splice_in, range.end_time));
  });
}

// Returns the latest splice out with the same event ID. Some encoders give the splice in an ID of
// its own, so the fallback is the latest listed splice out that can_end_range accepts.
DateRanges::Range* DateRanges::find_open_range(const containers::SpliceCue& splice_in,
                                               Duration wall_time) {
  Range* match = nullptr;
  for (Range& range : ranges_) {
    const bool is_open = range.is_open() && range.start_time <= wall_time;
    const bool has_exact_match = match != nullptr && match->cue.event_id == splice_in.event_id;
    if (is_open &&
        (range.cue.event_id == splice_in.event_id ||
         (!has_exact_match && is_listed(range) && can_end_range(splice_in, range.cue)))) {
      match = &range;
    }
  }
  return match;
}

}  // namespace fogrelay::playback
