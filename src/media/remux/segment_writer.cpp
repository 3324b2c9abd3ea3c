#include "media/remux/segment_writer.h"

#include <fmt/format.h>

#include <utility>

#include "media/containers/mp4/codec_string.h"
#include "media/containers/ts/ts_packet.h"
#include "media/remux/mp4_initialization.h"

namespace fogrelay::remux {

void SegmentWriter::select_audio_track(std::size_t index) {
  requested_audio_index_ = index;
  requested_language_.reset();
}

void SegmentWriter::restart_output() {
  fragment_ = {};
  start_fragment_ = {};
  raw_audio_ = {};
  selection_ = {};
  filter_.reset();
}

void SegmentWriter::start_period(const containers::TrackSet& tracks) {
  tracks_ = tracks;
  filter_.reset();
}

void SegmentWriter::add_frames(const containers::FrameGroup& group) {
  if (group.video.is_keyframe) {
    flush_frames();
    select_tracks();
    if (!filter_) filter_.emplace(tracks_.video.value_or(containers::VideoTrack{}).format.codec);
    start_filter_.reset();
    if (tracks_.video && group.video.is_open_gop) {
      start_filter_.emplace(tracks_.video->format.codec);
      next_segment_.open_gop_time = containers::to_duration(group.video.pts);
    }
  }
  if (!filter_) return;
  if (start_filter_) {
    containers::VideoFrame start_video = group.video;
    is_start_fragment_modified_ |= start_filter_->filter_frame(start_video);
    if (!start_video.bytes.empty()) start_fragment_.add_video_frame(start_video);
  }
  containers::VideoFrame video = group.video;
  filter_->filter_frame(video);
  if (selection_.video && !video.bytes.empty()) {
    next_segment_.is_reordered |= video.pts < std::exchange(last_pts_, video.pts);
    fragment_.add_video_frame(video);
  } else if (selection_.video) {
    flush_frames();  // The next frame may not be contiguous.
  }
  if (selection_.audio) {
    for (const auto& frame : group.audio.at(audio_index_)) add_audio_frame(frame);
  }
  next_segment_.decoding_time = containers::to_duration(group.video.dts);
  next_segment_.capture_time = group.capture_time;
}

void SegmentWriter::add_audio_frame(const containers::AudioFrame& frame) {
  const containers::AudioConfig& config = *selection_.audio;
  if (!has_raw_audio()) {
    if (start_filter_) start_fragment_.add_audio_frame(frame, config.get_frame_sample_count());
    return fragment_.add_audio_frame(frame, config.get_frame_sample_count());
  }
  if (!raw_audio_.raw_audio_time)
    raw_audio_.raw_audio_time = Duration{1s} * frame.sample_index / config.get_sample_rate();
  append_bytes(raw_audio_.bytes, frame.bytes);
}

bool SegmentWriter::has_raw_audio() const {
  return uses_raw_mpeg_audio_ && selection_.audio &&
         selection_.audio->codec == containers::Codec::mpeg_audio;
}

void SegmentWriter::flush_frames() {
  if (raw_audio_.raw_audio_time) {
    raw_audio_.decoding_time = next_segment_.decoding_time;
    raw_audio_.capture_time = next_segment_.capture_time;
    raw_audio_.is_reordered = next_segment_.is_reordered;
    handle_segment_(std::exchange(raw_audio_, {}));
  }
  if (fragment_.is_empty()) return;
  next_segment_.bytes = fragment_.take_boxes(++fragment_count_);
  next_segment_.start_bytes = std::exchange(is_start_fragment_modified_, false)
                                  ? start_fragment_.take_boxes(fragment_count_)
                                  : Bytes{};
  start_fragment_ = {};
  handle_segment_(next_segment_);
  next_segment_.open_gop_time.reset();
}

// The requested language stays selected if a rendition or a new PMT has it at another index.
std::size_t SegmentWriter::find_audio_index() {
  const std::vector<containers::AudioTrack>& tracks = tracks_.audio;
  if (requested_audio_index_ < tracks.size()) {
    const std::string& language = tracks[requested_audio_index_].language;
    if (!requested_language_ && !language.empty()) requested_language_ = language;
    if (requested_language_.value_or(language) == language) return requested_audio_index_;
  }
  const auto track = std::ranges::find_if(
      tracks, [this](const auto& other) { return other.language == requested_language_; });
  return track == tracks.end() ? 0 : track - tracks.begin();
}

void SegmentWriter::select_tracks() {
  audio_index_ = find_audio_index();
  Selection selection{.video = tracks_.video};
  if (!tracks_.audio.empty()) selection.audio = tracks_.audio[audio_index_].config;
  if (selection == selection_) return;
  selection_ = std::move(selection);
  next_segment_.is_reordered = false;
  const auto& video = selection_.video;
  const auto audio = has_raw_audio() ? std::nullopt : selection_.audio;
  if (!video && has_raw_audio())
    return handle_segment_({.mime_type = "audio/mpeg", .has_raw_audio = true});
  std::vector<std::string> codecs;
  if (video) codecs.push_back(format_video_codec(video->format.codec, video->parameter_sets));
  if (audio) codecs.push_back(format_audio_codec(*audio));
  handle_segment_({.bytes = write_mp4_initialization(video, audio),
                   .mime_type = fmt::format("{}/mp4; codecs=\"{}\"", video ? "video" : "audio",
                                            fmt::join(codecs, ",")),
                   .has_raw_audio = has_raw_audio()});
}

}  // namespace fogrelay::remux
