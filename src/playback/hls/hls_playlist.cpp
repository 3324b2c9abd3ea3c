#include "playback/hls/hls_playlist.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

namespace fogrelay {
namespace {

// In target durations, from a segment's end to the playlist's end.
constexpr std::int64_t max_part_list_age = 3;
// These end at the last complete segment instead.
constexpr std::int64_t max_segment_list_age = 3;
// A segment must stay available for its own duration plus that of the longest playlist, which is
// up to 3 + 3 x 1.25 target durations.
constexpr std::int64_t max_segment_age = 7;
// A shorter part must be independent, or the last of its segment.
constexpr std::int64_t min_part_ticks = hls_part_target_ticks * 85 / 100;
constexpr std::uint64_t advance_part_limit = 3 * ticks_per_second / hls_part_target_ticks;

double ticks_to_seconds(std::int64_t ticks) {
  return static_cast<double>(ticks) / ticks_per_second;
}

std::int64_t round_to_seconds(std::int64_t ticks) {
  return (ticks + (ticks_per_second / 2)) / ticks_per_second;
}

}  // namespace

void HlsPlaylist::start_period(Bytes initialization) {
  end_segment();
  next_initialization_ = std::make_shared<const Bytes>(std::move(initialization));
}

void HlsPlaylist::add_part(PartBytes bytes, std::int64_t duration_ticks, bool is_independent,
                           Duration start_wall_time) {
  if (is_segment_open_ && !can_extend_segment(duration_ticks)) {
    end_segment();
  }
  if (!is_segment_open_) {
    Segment segment{.index = complete_segment_count_,
                    .period_index = 0,
                    .initialization = next_initialization_,
                    .start_time = end_time_,
                    .wall_time = start_wall_time};
    if (!segments_.empty()) {
      const Segment& previous = segments_.back();
      const bool is_same_period = previous.initialization == segment.initialization;
      segment.period_index = previous.period_index + (is_same_period ? 0 : 1);
    }
    segments_.push_back(std::move(segment));
    is_segment_open_ = true;
  }
  end_time_ += duration_ticks;
  segments_.back().end_time = end_time_;
  target_duration_ =
      std::max(target_duration_, round_to_seconds(end_time_ - segments_.back().start_time));
  const SharedBytes normal_bytes = std::make_shared<const Bytes>(std::move(bytes.normal));
  segments_.back().parts.push_back(
      {.index = part_count_++,
       .bytes = normal_bytes,
       .start_bytes = bytes.start_variant.empty()
                          ? normal_bytes
                          : std::make_shared<const Bytes>(std::move(bytes.start_variant)),
       .duration = duration_ticks,
       .is_independent = is_independent});
  while (is_older_than(segments_.front(), complete_end_time_, max_segment_age)) {
    segments_.pop_front();
  }
}

void HlsPlaylist::end_segment() {
  complete_segment_count_ += is_segment_open_ ? 1 : 0;
  complete_end_time_ = end_time_;
  is_segment_open_ = false;
}

bool HlsPlaylist::can_extend_segment(std::int64_t duration_ticks) const {
  const Segment& segment = segments_.back();
  const Part& last_part = segment.parts.back();
  return (last_part.is_independent || last_part.duration >= min_part_ticks) &&
         round_to_seconds(end_time_ + duration_ticks - segment.start_time) <= max_target_duration_;
}

std::string HlsPlaylist::format_playlist() const {
  const auto first = std::ranges::find_if(segments_, [this](const Segment& segment) {
    return !is_older_than(segment, complete_end_time_, max_segment_list_age);
  });
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n"
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={:.3f}\n"
      "#EXT-X-PART-INF:PART-TARGET={:.3f}\n",
      target_duration_, ticks_to_seconds(3 * hls_part_target_ticks),
      ticks_to_seconds(hls_part_target_ticks));
  for (auto segment = first; segment != segments_.end(); ++segment) {
    const bool starts_period =
        segment == first || segment->period_index != std::prev(segment)->period_index;
    if (segment == first) {
      text += fmt::format("#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
                          segment->index, segment->period_index);
    } else if (starts_period) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (starts_period) {
      text += fmt::format("#EXT-X-MAP:URI=\"hls/init/{}.mp4\"\n", segment->period_index);
    }
    format_segment(text, *segment);
  }
  return text + fmt::format("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"hls/part/{}.m4s\"\n", part_count_);
}

bool HlsPlaylist::is_older_than(const Segment& segment, std::int64_t reference_time,
                                std::int64_t target_duration_count) const {
  return reference_time - segment.end_time >
         target_duration_count * target_duration_ * ticks_per_second;
}

void HlsPlaylist::format_segment(std::string& text, const Segment& segment) const {
  text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}.{:03}Z\n",
                      fmt::gmtime(static_cast<std::time_t>(segment.wall_time / 1s)),
                      segment.wall_time / 1ms % 1000);
  if (!is_older_than(segment, end_time_, max_part_list_age)) {
    for (const Part& part : segment.parts) {
      text += fmt::format("#EXT-X-PART:DURATION={:.5f},URI=\"hls/part/{}.m4s\"{}\n",
                          ticks_to_seconds(part.duration), part.index,
                          part.is_independent ? ",INDEPENDENT=YES" : "");
    }
  }
  if (segment.index < complete_segment_count_) {
    text += fmt::format("#EXTINF:{:.5f},\nhls/segment/{}.m4s\n",
                        ticks_to_seconds(segment.end_time - segment.start_time), segment.index);
  }
}

bool HlsPlaylist::has_reached(std::uint64_t segment_index,
                              std::optional<std::uint64_t> part_offset) const {
  if (!part_offset || segments_.empty() || segment_index > segments_.back().index) {
    return segment_index < complete_segment_count_;
  }
  // An offset past the end of a complete segment means the first part of the next one.
  return segment_index < segments_.back().index || *part_offset < segments_.back().parts.size();
}

bool HlsPlaylist::is_too_far_ahead(std::uint64_t segment_index, std::uint64_t part_offset) const {
  if (segment_index < complete_segment_count_) {
    return false;
  }
  const bool is_open = is_segment_open_ && segment_index == complete_segment_count_;
  return segment_index > complete_segment_count_ + 1 ||
         part_offset >= (is_open ? segments_.back().parts.size() : 0) + advance_part_limit;
}

std::vector<SharedBytes> HlsPlaylist::find_initialization(std::uint64_t period_index) const {
  const auto segment = std::ranges::find(segments_, period_index, &Segment::period_index);
  if (segment == segments_.end()) {
    return {};
  }
  return {segment->initialization};
}

std::vector<SharedBytes> HlsPlaylist::find_segment(std::uint64_t segment_index,
                                                   bool is_start) const {
  const auto segment = std::ranges::find(segments_, segment_index, &Segment::index);
  std::vector<SharedBytes> blocks;
  if (segment != segments_.end() && segment_index < complete_segment_count_) {
    std::ranges::transform(segment->parts, std::back_inserter(blocks),
                           is_start ? &Part::start_bytes : &Part::bytes);
  }
  return blocks;
}

std::vector<SharedBytes> HlsPlaylist::find_part(std::uint64_t part_index, bool is_start) const {
  for (const Segment& segment : segments_) {
    if (const auto part = std::ranges::find(segment.parts, part_index, &Part::index);
        part != segment.parts.end()) {
      return {is_start ? part->start_bytes : part->bytes};
    }
  }
  return {};
}

}  // namespace fogrelay
