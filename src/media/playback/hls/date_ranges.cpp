#include "media/playback/hls/date_ranges.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "media/containers/timeline/frame_sink.h"

namespace fogrelay::playback {
namespace {

constexpr std::size_t max_range_count = 64;
// A splice out without a duration stays listed this long if no splice in follows.
constexpr Duration max_break_duration = 3600s;
// Copies of an immediate cue differ in their time, which is that of their arrival.
constexpr std::int64_t max_repetition_distance = containers::to_ticks(2s);

std::string format_section(const containers::SpliceCue& cue) {
  constexpr std::array<std::string_view, 3> kind_names = {"OUT", "IN", "CMD"};
  return fmt::format(",SCTE35-{}=0x{:02X}\n", kind_names.at(static_cast<std::size_t>(cue.kind)),
                     fmt::join(cue.section, ""));
}

}  // namespace

std::string format_hls_date(Duration wall_time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(wall_time / 1s)),
                     wall_time / 1ms % 1000);
}

void DateRanges::add_cue(const containers::SpliceCue& cue, Duration wall_time) {
  if (is_repetition(cue)) {
    return;
  }
  if (Range* range =
          cue.kind == containers::SpliceCue::Kind::splice_in ? find_open_range(cue) : nullptr) {
    range->splice_in = cue;
    range->end_time = wall_time;
    range->tags += fmt::format("{},DURATION={:.3f}{}", range->common_attributes,
                               (wall_time - range->start_time) / 1.0s, format_section(cue));
    return;
  }
  // Every packager must give the range the same ID.
  const auto serial =
      (wall_time / 1ms) + std::ranges::count(ranges_, wall_time, &Range::start_time);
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
  range.tags += format_section(cue);
  if (ranges_.size() == max_range_count) {
    ranges_.pop_front();
  }
  ranges_.push_back(std::move(range));
}

void DateRanges::remove_ranges_before(Duration wall_time) {
  std::erase_if(ranges_, [wall_time](const Range& range) { return range.end_time < wall_time; });
}

std::string DateRanges::format_tags() const {
  std::string text;
  for (const Range& range : ranges_) {
    text += range.tags;
  }
  return text;
}

bool DateRanges::is_repetition(const containers::SpliceCue& cue) const {
  const auto is_same_cue = [&cue](const containers::SpliceCue& other) {
    return other.section == cue.section &&
           std::abs(*other.pts - *cue.pts) <= max_repetition_distance;
  };
  return std::ranges::any_of(ranges_, [&](const Range& range) {
    return is_same_cue(range.cue) || (range.splice_in && is_same_cue(*range.splice_in));
  });
}

// Returns the latest splice out with the same event ID. Some encoders give the splice in an ID of
// its own, so the latest splice out is the fallback.
DateRanges::Range* DateRanges::find_open_range(const containers::SpliceCue& splice_in) {
  Range* match = nullptr;
  for (Range& range : ranges_) {
    const bool is_open = range.cue.kind == containers::SpliceCue::Kind::splice_out &&
                         !range.splice_in && range.cue.pts <= splice_in.pts;
    const bool has_exact_match = match != nullptr && match->cue.event_id == splice_in.event_id;
    if (is_open && (range.cue.event_id == splice_in.event_id || !has_exact_match)) {
      match = &range;
    }
  }
  return match;
}

}  // namespace fogrelay::playback
