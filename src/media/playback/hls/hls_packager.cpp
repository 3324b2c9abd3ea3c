#include "media/playback/hls/hls_packager.h"

#include <utility>

#include "media/containers/ts/program_tracker.h"
#include "wire/coding/chunk.h"

namespace fogrelay::playback {
namespace {

// Without a grid, a keyframe ends a segment of at least this length.
constexpr Duration min_segment_duration = 450ms;
// Within a period, dates follow the media time unless an input outage has made them this late.
constexpr Duration max_wall_time_error = 1s;

http::SharedBytes share_bytes(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

}  // namespace

HlsPackager::HlsPackager(HlsPlaylist& playlist, SegmentGrid* grid)
    : playlist_(playlist), grid_(grid) {
  presentation_.names_languages = grid_ != nullptr;
  // A client can have its multivariant playlist from a packager that has seen more audio tracks.
  if (grid_ != nullptr)
    presentation_.max_audio_track_count = containers::max_carried_audio_stream_count;
}

void HlsPackager::FilteredPart::add_frames(containers::FrameGroup group) {
  is_modified = filter.filter_frame(group.video) || is_modified;
  groups.push_back(std::move(group));
}

void HlsPackager::start_period(const containers::TrackSet& source_tracks) {
  end_segment();
  if (grid_ != nullptr) {
    grid_->end_segment();
  }
  const bool has_video =
      source_tracks.video && containers::has_nal_units(source_tracks.video->format.codec);
  const containers::TrackSet tracks{.video = has_video ? source_tracks.video : std::nullopt,
                                    .audio = source_tracks.audio};
  if (tracks.video != presentation_.tracks.video) {
    filtered_parts_.clear();
  }
  if (tracks.video) {
    filtered_parts_.insert(
        {MediaVariant::strict, {containers::StrictDecoderFilter(tracks.video->format.codec)}});
  }
  presentation_.set_tracks(tracks);
  writers_.clear();
  if (tracks == containers::TrackSet{}) {
    return;
  }
  std::map<RenditionName, http::SharedBytes> initializations;
  for (const auto& [name, selection] : presentation_.list_renditions()) {
    RenditionWriter& writer = writers_
                                  .try_emplace({selection.has_video, selection.audio_index},
                                               RenditionWriter{{tracks, selection}})
                                  .first->second;
    initializations[name] = writer.names.empty()
                                ? share_bytes(writer.fragmenter.write_initialization())
                                : initializations.at(writer.names.front());
    writer.names.push_back(name);
  }
  std::uint64_t hash = 0;
  for (const auto& [name, selection] : presentation_.list_current_renditions()) {
    hash = (hash * 31) + hash_stripe(*initializations.at(name));
  }
  std::vector<std::string> languages;
  for (const containers::AudioTrack& track : tracks.audio) {
    languages.push_back(track.language);
    // The languages decide which initialization section a name with a language has.
    if (tracks.audio.size() > 1) hash = (hash * 31) + hash_stripe(to_byte_view(track.language));
  }
  playlist_.start_period(std::move(initializations), hash, std::move(languages));
  is_period_start_ = true;
}

void HlsPackager::add_frames(const containers::FrameGroup& source_group) {
  capture_time_ = source_group.capture_time;
  const std::int64_t duration = source_group.video.duration;
  const std::int64_t last_duration =
      std::exchange(last_frame_duration_, duration).value_or(duration);
  if (writers_.empty() || (grid_ != nullptr && !follow_grid(source_group))) {
    return;
  }
  const containers::FrameGroup group = shift_times(source_group);
  // Two long frames in a row show a low frame rate, to which the part target adapts.
  const std::int64_t part_target = playlist_.get_part_target();
  const bool precedes_gap = last_duration <= part_target && duration > part_target;
  if (segment_duration_ == 0) {
    start_segment(group);
  } else if (!precedes_gap && !can_extend_part(duration)) {  // The frame rate fell.
    end_part();
  }
  if (presentation_.tracks.video) {
    presentation_.captions |= containers::find_caption_services(group.video.caption_data);
  }
  precedes_gap ? divide_frames(group) : extend_part(group, duration);
  segment_duration_ += duration;
  if (grid_ == nullptr && group.precedes_keyframe &&
      segment_duration_ >= containers::to_ticks(min_segment_duration)) {
    end_segment();
  } else if (!precedes_gap && !can_extend_part(duration)) {
    end_part();
  }
}

void HlsPackager::extend_part(const containers::FrameGroup& group, std::int64_t duration) {
  // A segment of the grid can have several GOPs, and a client may start at any independent part.
  if (grid_ != nullptr && groups_.empty() && group.video.is_keyframe) reset_start_variant(group);
  groups_.push_back(group);
  for (auto& [variant, part] : filtered_parts_) {
    part.add_frames(group);
  }
  part_duration_ += duration;
}

// Fills parts up to the target. The first gets the video sample, and each its own audio.
void HlsPackager::divide_frames(const containers::FrameGroup& group) {
  const std::int64_t duration = group.video.duration;
  for (std::int64_t start = 0; start < duration;) {
    if (!can_extend_part(1)) end_part();
    const std::int64_t end =
        std::min(duration, start + playlist_.get_part_target() - part_duration_);
    containers::FrameGroup slice{.capture_time =
                                     group.capture_time + containers::to_duration(start)};
    slice.video = start == 0 ? group.video : containers::VideoFrame{.dts = group.video.dts + start};
    for (const auto& frames : group.audio) {
      slice.audio.emplace_back(frames.begin() + (std::ssize(frames) * start / duration),
                               frames.begin() + (std::ssize(frames) * end / duration));
    }
    extend_part(slice, end - std::exchange(start, end));
  }
}

// With a grid, the cues come from the stream index.
void HlsPackager::add_cue(const containers::SpliceCue& cue) {
  if (grid_ != nullptr) return;
  playlist_.get_date_ranges().add_cue(
      cue, wall_time_offset_ + containers::to_duration(*cue.pts - composition_offset_),
      capture_time_);
}

// Only the grid ends its segments.
void HlsPackager::flush_frames() { grid_ != nullptr ? end_part() : end_segment(); }

void HlsPackager::end_segment() {
  end_part();
  playlist_.end_segment();
  segment_duration_ = 0;
}

// Returns false if the frame belongs to no segment.
bool HlsPackager::follow_grid(const containers::FrameGroup& group) {
  const SegmentGrid::Action action = grid_->add_frame(group);
  if (action != SegmentGrid::Action::extend_segment) {
    end_segment();
  }
  if (action == SegmentGrid::Action::start_segment) {
    const SegmentStart& segment = grid_->get_segment();
    playlist_.number_next_segment(segment.index, segment.discontinuity_sequence, segment.name_tag);
    time_shift_ = segment.time_shift;
    wall_time_offset_ = segment.wall_time_offset;
  }
  return action != SegmentGrid::Action::discard_frame;
}

containers::FrameGroup HlsPackager::shift_times(containers::FrameGroup group) const {
  if (grid_ == nullptr) return group;
  group.video.dts += time_shift_;
  group.video.pts += time_shift_;
  for (std::size_t index = 0; index < group.audio.size(); ++index) {
    const int sample_rate = presentation_.tracks.audio[index].config.get_sample_rate();
    for (containers::AudioFrame& frame : group.audio[index]) {
      const auto [seconds, ticks] = std::div(frame.pts + time_shift_, containers::ticks_per_second);
      frame.sample_index =
          (seconds * sample_rate) + (ticks * sample_rate / containers::ticks_per_second);
    }
  }
  return group;
}

void HlsPackager::start_segment(const containers::FrameGroup& group) {
  const Duration offset = group.capture_time - containers::to_duration(group.video.dts);
  if (grid_ == nullptr &&
      offset - wall_time_offset_ > (is_period_start_ ? 0s : max_wall_time_error)) {
    wall_time_offset_ = offset;
  }
  if (std::exchange(is_period_start_, false)) {
    composition_offset_ = group.video.pts - group.video.dts;
  }
  reset_start_variant(group);
}

void HlsPackager::reset_start_variant(const containers::FrameGroup& group) {
  filtered_parts_.erase(MediaVariant::start);
  if (group.video.is_open_gop && presentation_.tracks.video) {
    filtered_parts_.insert(
        {MediaVariant::start,
         {containers::StrictDecoderFilter(presentation_.tracks.video->format.codec)}});
  }
}

void HlsPackager::end_part() {
  if (groups_.empty()) {
    return;
  }
  const containers::VideoFrame& first_frame = groups_.front().video;
  HlsPart part{.duration = std::exchange(part_duration_, 0),
               .frame_count = std::ssize(groups_),
               .is_independent = first_frame.is_keyframe,
               .is_open_gop = first_frame.is_open_gop,
               .capture_time = groups_.front().capture_time};
  const Duration wall_time = wall_time_offset_ + containers::to_duration(first_frame.dts);
  // The frames are removed first, so that one which the muxer rejects is not retried.
  std::map<MediaVariant, std::vector<containers::FrameGroup>> variants;
  variants[MediaVariant::normal] = std::exchange(groups_, {});
  for (auto& [variant, filtered_part] : filtered_parts_) {
    std::vector<containers::FrameGroup> groups = std::exchange(filtered_part.groups, {});
    if (std::exchange(filtered_part.is_modified, false)) {
      variants[variant] = std::move(groups);
    }
  }
  for (const auto& [selection, writer] : writers_) {
    for (const auto& [variant, groups] : variants) {
      const http::SharedBytes bytes = share_bytes(
          writer.fragmenter.write_fragment(groups, playlist_.get_next_fragment_number()));
      for (const RenditionName& name : writer.names) part.bytes[name][variant] = bytes;
    }
  }
  playlist_.add_part(std::move(part), wall_time);
}

bool HlsPackager::can_extend_part(std::int64_t duration) const {
  return part_duration_ + duration <= playlist_.get_part_target();
}

}  // namespace fogrelay::playback
