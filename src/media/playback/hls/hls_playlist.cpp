#include "media/playback/hls/hls_playlist.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "media/playback/hls/segment_grid.h"
#include "wire/coding/chunk.h"

namespace fogrelay::playback {
namespace {

// In target durations, from a segment's end to the playlist's end.
constexpr std::int64_t max_part_list_age = 3;
// These end at the last complete segment instead.
constexpr std::int64_t max_segment_list_age = 3;
// Apple's HLS Authoring Specification requires this many in a live playlist.
constexpr std::uint64_t min_listed_segment_count = 6;
// With a grid, the parts of a segment after its first count from its index times this.
constexpr std::uint64_t part_index_stride = 100;
// Separates the indexes that are hashes from those that count.
constexpr std::uint64_t hashed_index_flag = std::uint64_t{1} << 63;
// A shorter part must be independent, or the last of its segment.
constexpr std::int64_t min_part_percentage = 85;
constexpr std::int64_t max_target_duration = 10;  // In seconds. Bounds memory.

double ticks_to_seconds(std::int64_t ticks) {
  return static_cast<double>(ticks) / containers::ticks_per_second;
}

std::int64_t round_to_seconds(std::int64_t ticks) {
  return (ticks + (containers::ticks_per_second / 2)) / containers::ticks_per_second;
}

}  // namespace

RenditionName resolve_rendition(const RenditionName& name,
                                const std::vector<std::string>& languages) {
  const std::size_t offset = name.find('_');
  if (offset == std::string::npos) return name;
  const std::string language = name.substr(offset + 1, name.size() - offset - 2);
  std::size_t index = name[offset - 1] - '0';
  const auto match = std::ranges::find(languages, language);
  if (match != languages.end() && (index >= languages.size() || languages[index] != language)) {
    index = match - languages.begin();
  }
  return fmt::format("audio{}/", index);
}

HlsPlaylist::HlsPlaylist(bool follows_grid) : follows_grid_(follows_grid) {
  if (follows_grid) target_duration_ = grid_target_duration / 1s;
}

void HlsPlaylist::start_period(Initializations initializations, std::uint64_t content_hash,
                               std::vector<std::string> languages) {
  end_segment();
  next_languages_ = std::move(languages);
  if (!segments_.empty()) {
    next_discontinuity_sequence_ = segments_.back().discontinuity_sequence + 1;
    next_period_index_ = segments_.back().period_index + 1;
  }
  if (follows_grid_) next_period_index_ = content_hash;
  next_initializations_ = std::make_shared<const Initializations>(std::move(initializations));
}

void HlsPlaylist::number_next_segment(std::uint64_t index, std::uint64_t discontinuity_sequence,
                                      std::uint64_t name_tag) {
  // One EXT-X-DISCONTINUITY adds only 1.
  if (segments_.empty() || index != complete_segment_count_ ||
      discontinuity_sequence - segments_.back().discontinuity_sequence > 1) {
    first_listed_index_ = complete_segment_count_ = index;
  }
  is_hint_void_ |= name_tag_ != 0 && name_tag == 0;
  // No playlist that has the previous segment uses this index.
  if (std::exchange(is_hint_void_, false))
    part_count_ = std::max(part_count_, index * part_index_stride);
  next_discontinuity_sequence_ = discontinuity_sequence;
  name_tag_ = name_tag == 0 ? 0 : hashed_index_flag | name_tag;
}

void HlsPlaylist::end_playlist() {
  end_segment();
  has_ended_ = true;
}

void HlsPlaylist::unlist_segments() {
  end_segment();
  first_listed_index_ = complete_segment_count_;
}

void HlsPlaylist::add_part(HlsPart part, Duration start_wall_time) {
  if (!follows_grid_ && is_segment_open_ && !can_extend_segment(part.duration)) {
    end_segment();
  }
  if (!is_segment_open_) {
    Segment segment{.index = complete_segment_count_,
                    .period_index = next_period_index_,
                    .discontinuity_sequence = next_discontinuity_sequence_,
                    .initializations = next_initializations_,
                    .languages = next_languages_,
                    .start_time = end_time_,
                    .wall_time = start_wall_time};
    if (name_tag_ != 0) segment.name_tag = name_tag_;
    segments_.push_back(std::move(segment));
    is_segment_open_ = true;
  }
  end_time_ += part.duration;
  segments_.back().end_time = end_time_;
  if (!are_targets_fixed_) {
    target_duration_ =
        std::max(target_duration_, round_to_seconds(end_time_ - segments_.back().start_time));
    // Two long parts in a row show a low frame rate, and a single one only a gap.
    const std::int64_t frame_interval = std::min(part.duration, last_part_duration_);
    constexpr std::int64_t millisecond = containers::ticks_per_second / 1000;
    part_target_ = std::max(default_part_target,
                            (frame_interval + millisecond - 1) / millisecond * millisecond);
  }
  last_part_duration_ = part.duration;
  std::uint64_t index = part_count_++ ^ name_tag_;
  if (is_truncating_) {
    index = hashed_index_flag |
            (name_tag_ ^ hash_stripe(*part.bytes.at(main_rendition).at(MediaVariant::normal)));
    segments_.back().name_tag = segments_.back().name_tag.value_or(0) + index;
  }
  segments_.back().parts.push_back({std::move(part), index});
  if (follows_grid_) {
    part_count_ = std::max(part_count_, (segments_.back().index * part_index_stride) + 1);
  }
  // A segment must stay available for its own duration plus that of the playlists that listed it.
  for (Segment& segment : segments_) {
    if (!segment.expiry_time && is_outside_window(segment)) {
      segment.expiry_time = end_time_ + (end_time_ - segment.start_time);
    }
  }
  while (segments_.front().expiry_time.value_or(end_time_) < end_time_) {
    date_ranges_.remove_ranges_before(segments_.front().wall_time);
    segments_.pop_front();
  }
}

void HlsPlaylist::end_segment() {
  complete_segment_count_ += is_segment_open_ ? 1 : 0;
  complete_end_time_ = end_time_;
  is_segment_open_ = false;
}

void HlsPlaylist::truncate_segment(const std::function<void()>& add_last_parts) {
  if (is_segment_open_) segments_.back().name_tag = name_tag_ + segments_.back().parts.size();
  is_truncating_ = true;
  add_last_parts();
  is_truncating_ = false;
  is_hint_void_ = true;
  end_segment();
}

std::uint64_t HlsPlaylist::get_next_fragment_number() const {
  // The index of a segment's first part depends on whether the playlist has the previous segment.
  return follows_grid_ && !is_segment_open_ ? complete_segment_count_ * part_index_stride
                                            : part_count_;
}

bool HlsPlaylist::can_extend_segment(std::int64_t duration_ticks) const {
  const Segment& segment = segments_.back();
  const Part& last_part = segment.parts.back();
  return (last_part.is_independent ||
          last_part.duration >= part_target_ * min_part_percentage / 100) &&
         round_to_seconds(end_time_ + duration_ticks - segment.start_time) <=
             (are_targets_fixed_ ? target_duration_ : max_target_duration);
}

bool HlsPlaylist::has_rendition(const RenditionName& rendition) const {
  const std::ptrdiff_t count = is_segment_open_ ? 2 : 1;
  return has_complete_segment() && std::ssize(segments_) >= count &&
         std::all_of(segments_.end() - count, segments_.end(), [&](const Segment& segment) {
           return segment.initializations->contains(resolve_rendition(rendition));
         });
}

std::string HlsPlaylist::format_playlist(const RenditionName& rendition,
                                         std::string_view uri_prefix) const {
  const auto is_unlisted = [&](const Segment& segment) {
    return is_outside_window(segment) ||
           !segment.initializations->contains(resolve_rendition(rendition));
  };
  const auto first = std::find_if(segments_.rbegin(), segments_.rend(), is_unlisted).base();
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n"
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={:.3f}\n"
      "#EXT-X-PART-INF:PART-TARGET={:.3f}\n",
      target_duration_, ticks_to_seconds(3 * part_target_), ticks_to_seconds(part_target_));
  if (!follows_grid_) text += format_origin_times(first->index);
  const auto is_open_gop = [](const Segment& segment) { return segment.parts.front().is_open_gop; };
  if (follows_grid_ && std::any_of(first, segments_.end(), is_open_gop)) {
    text += "#HAS-START-VERSIONS\n";  // A comment for the pages.
  }
  for (auto segment = first; segment != segments_.end(); ++segment) {
    const bool starts_period =
        segment == first || segment->period_index != std::prev(segment)->period_index;
    if (segment == first) {
      text += fmt::format("#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
                          first_media_sequence + segment->index, segment->discontinuity_sequence);
    } else if (segment->discontinuity_sequence != std::prev(segment)->discontinuity_sequence) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (starts_period) {
      text += fmt::format("#EXT-X-MAP:URI=\"{}init/{}.mp4\"\n", uri_prefix, segment->period_index);
    }
    if (segment == first) {
      text += date_ranges_.format_tags();
    }
    format_segment(text, *segment, uri_prefix);
  }
  if (has_ended_) return text + "#EXT-X-ENDLIST\n";
  return text + fmt::format("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}part/{}.m4s\"\n", uri_prefix,
                            part_count_ ^ name_tag_);
}

// A comment with one time for each listed part. Dates follow a slow encoder only in steps, so the
// page cannot derive the delay from them.
std::string HlsPlaylist::format_origin_times(std::uint64_t first_segment_index) const {
  std::string text = "#ORIGIN-TIMES-MS:";
  for (const Segment& segment : segments_) {
    if (segment.index < first_segment_index || is_older_than(segment, end_time_, max_part_list_age))
      continue;
    for (const Part& part : segment.parts) text += fmt::format(" {}", part.capture_time / 1ms);
  }
  return text + "\n";
}

std::string HlsPlaylist::format_rendition_report(std::string_view uri) const {
  return fmt::format("#EXT-X-RENDITION-REPORT:URI=\"{}\",LAST-MSN={},LAST-PART={}\n", uri,
                     first_media_sequence + segments_.back().index,
                     segments_.back().parts.size() - 1);
}

bool HlsPlaylist::is_older_than(const Segment& segment, std::int64_t reference_time,
                                std::int64_t target_duration_count) const {
  return reference_time - segment.end_time >
         target_duration_count * target_duration_ * containers::ticks_per_second;
}

bool HlsPlaylist::is_outside_window(const Segment& segment) const {
  return segment.index < first_listed_index_ ||
         (segment.index + min_listed_segment_count < complete_segment_count_ &&
          is_older_than(segment, complete_end_time_, max_segment_list_age));
}

bool HlsPlaylist::is_part_expected(std::uint64_t part_index) const {
  const std::uint64_t distance =
      std::min(part_index - part_count_, (part_index ^ name_tag_) - part_count_);
  return !has_ended_ && distance <= (follows_grid_ ? part_index_stride : 0);
}

bool HlsPlaylist::is_segment_expected(std::uint64_t segment_index) const {
  return !has_ended_ && follows_grid_ && segment_index == complete_segment_count_;
}

void HlsPlaylist::format_segment(std::string& text, const Segment& segment,
                                 std::string_view uri_prefix) const {
  text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", format_hls_date(segment.wall_time));
  if (!is_older_than(segment, end_time_, max_part_list_age)) {
    for (const Part& part : segment.parts) {
      text += fmt::format("#EXT-X-PART:DURATION={:.5f},URI=\"{}part/{}.m4s\"{}\n",
                          ticks_to_seconds(part.duration), uri_prefix, part.index,
                          part.is_independent ? ",INDEPENDENT=YES" : "");
    }
  }
  if (segment.index < complete_segment_count_) {
    text +=
        fmt::format("#EXTINF:{:.5f},\n{}segment/{}{}.m4s\n",
                    ticks_to_seconds(segment.end_time - segment.start_time), uri_prefix,
                    segment.index, segment.name_tag ? fmt::format("_{}", *segment.name_tag) : "");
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
  const std::uint64_t advance_part_limit =
      3 * containers::ticks_per_second / std::min(part_target_, containers::ticks_per_second);
  const bool is_open = is_segment_open_ && segment_index == complete_segment_count_;
  return segment_index > complete_segment_count_ + 1 ||
         part_offset >= (is_open ? segments_.back().parts.size() : 0) + advance_part_limit;
}

PlaylistStatistics HlsPlaylist::get_statistics() const {
  PlaylistStatistics statistics;
  std::int64_t total_size = 0;
  std::int64_t total_duration = 0;
  for (const Segment& segment : segments_) {
    if (segment.index >= complete_segment_count_) break;
    std::int64_t size = 0;
    std::int64_t frame_count = 0;
    for (const Part& part : segment.parts) {
      size += std::ssize(*part.bytes.at(main_rendition).at(MediaVariant::normal));
      frame_count += part.frame_count;
    }
    const std::int64_t duration = std::max(segment.end_time - segment.start_time, part_target_);
    total_size += size;
    total_duration += duration;
    statistics.peak_bits_per_second = std::max(statistics.peak_bits_per_second,
                                               8 * size * containers::ticks_per_second / duration);
    statistics.frame_rate = std::max(statistics.frame_rate,
                                     static_cast<double>(frame_count) / ticks_to_seconds(duration));
    statistics.are_segments_independent &=
        segment.parts.front().is_independent && !segment.parts.front().is_open_gop;
  }
  statistics.mean_bits_per_second =
      8 * total_size * containers::ticks_per_second / std::max<std::int64_t>(total_duration, 1);
  return statistics;
}

std::vector<http::SharedBytes> HlsPlaylist::find_initialization(const RenditionName& rendition,
                                                                std::uint64_t period_index) const {
  const auto segment = std::ranges::find(segments_, period_index, &Segment::period_index);
  if (segment == segments_.end()) return {};
  const auto entry =
      segment->initializations->find(resolve_rendition(rendition, segment->languages));
  if (entry == segment->initializations->end()) return {};
  return {entry->second};
}

std::vector<http::SharedBytes> HlsPlaylist::find_segment(
    const RenditionName& rendition, std::uint64_t segment_index, MediaVariant variant,
    std::optional<std::uint64_t> name_tag) const {
  const auto segment = std::ranges::find(segments_, segment_index, &Segment::index);
  if (segment == segments_.end() || segment_index >= complete_segment_count_ ||
      segment->name_tag != name_tag) {
    return {};
  }
  std::vector<http::SharedBytes> blocks;
  for (const Part& part : segment->parts) {
    part.append_block(blocks, resolve_rendition(rendition, segment->languages), variant);
  }
  return blocks;
}

std::vector<http::SharedBytes> HlsPlaylist::find_part(const RenditionName& rendition,
                                                      std::uint64_t part_index,
                                                      MediaVariant variant) const {
  std::vector<http::SharedBytes> blocks;
  for (const Segment& segment : segments_) {
    if (const auto part = std::ranges::find(segment.parts, part_index, &Part::index);
        part != segment.parts.end()) {
      part->append_block(blocks, resolve_rendition(rendition, segment.languages), variant);
    }
  }
  return blocks;
}

void HlsPlaylist::Part::append_block(std::vector<http::SharedBytes>& blocks,
                                     const RenditionName& rendition, MediaVariant variant) const {
  if (const auto entry = bytes.find(rendition); entry != bytes.end()) {
    blocks.push_back(std::prev(entry->second.upper_bound(variant))->second);
  }
}

}  // namespace fogrelay::playback
