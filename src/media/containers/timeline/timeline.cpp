#include "media/containers/timeline/timeline.h"

#include <utility>

namespace fogrelay::containers {
namespace {

// Limits on the video that waits for audio which is arriving, but late.
constexpr std::int64_t max_queue_duration = max_multiplex_skew + to_ticks(1s);
constexpr std::size_t max_queue_size = 1408;
constexpr std::int64_t max_audio_lead = to_ticks(200ms);
// After this much audio without a video frame, empty frames advance the timeline.
constexpr std::int64_t video_stop_timeout = to_ticks(2s);
constexpr std::int64_t empty_frame_duration = to_ticks(100ms);
// After this much audio without any video, a period without a video track starts.
constexpr std::int64_t video_start_timeout = to_ticks(4s);
constexpr std::size_t max_cue_count_per_frame = 16;
// A splice time further from the video is in another time base.
constexpr std::int64_t max_cue_distance = to_ticks(600s);

template <typename Range>
bool contains_pid(const Range& streams, std::uint16_t pid) {
  return std::ranges::any_of(streams, [pid](const auto& stream) { return stream.pid == pid; });
}

// HLS clients read the language of each index only once, and a backup's PMT can have another order.
void keep_language_indices(const std::vector<AudioTrack>& previous_tracks,
                           std::vector<AudioTrack>& tracks) {
  const std::size_t count = std::min(previous_tracks.size(), tracks.size());
  const auto has_previous_language = [&](std::size_t index) {
    return index < count && tracks[index].language == previous_tracks[index].language;
  };
  for (std::size_t index = 0; index < count; ++index) {
    for (std::size_t other = 0; other < tracks.size() && !has_previous_language(index); ++other) {
      if (!has_previous_language(other) &&
          tracks[other].language == previous_tracks[index].language) {
        std::swap(tracks[index], tracks[other]);
      }
    }
  }
}

}  // namespace

void Timeline::handle_streams(const DemuxedStreams& streams) {
  if (streams.video != streams_.video ||
      (clock_pid_ && !contains_pid(streams.audio, *clock_pid_))) {
    flush_frames();
    restart_at_keyframe();
  }
  streams_ = streams;
  std::erase_if(audio_streams_, [this](const auto& entry) {
    return !contains_pid(streams_.audio, entry.first) &&
           !(tracks_ && contains_pid(tracks_->audio, entry.first));
  });
  for (const ElementaryStream& description : streams.audio) {
    AudioStream& stream =
        audio_streams_.try_emplace(description.pid, description.codec, clock_, audio_timing_)
            .first->second;
    if (std::exchange(stream.codec, description.codec) != description.codec) {
      stream.converter.emplace(description.codec, audio_timing_ == AudioTiming::encoder);
    }
  }
}

void Timeline::handle_video_frame(const ParsedFrame& frame) {
  std::vector<AssembledFrame> assembled_frames = has_nal_units(frame.format.codec)
                                                     ? assembler_.add_access_unit(frame)
                                                     : mpeg2_assembler_.add_access_unit(frame);
  for (auto& [pid, stream] : audio_streams_) {
    stream.duration_since_video = 0;
  }
  for (AssembledFrame& assembled_frame : assembled_frames) {
    if (has_keyframe_ || assembled_frame.video.is_keyframe) {
      clock_pid_.reset();
      VideoFrame& video = assembled_frame.video;
      assembled_frame.starts_rendition =
          video.is_keyframe && std::exchange(is_switch_pending_, false);
      video.follows_gap = !std::exchange(has_keyframe_, true) ||
                          (assembled_frame.starts_rendition && video.is_open_gop);
      assembled_frame.capture_time = capture_time_;
      for (AssembledFrame& timed_frame : estimator_.add_frame(std::move(assembled_frame))) {
        queue_frame(std::move(timed_frame));
      }
      count_frame_arrival();
    }
  }
  output_frames(false);
}

void Timeline::handle_audio_frame(std::uint16_t pid, const ParsedFrame& frame) {
  AudioStream& stream = audio_streams_.at(pid);
  for (CodedAudioFrame& coded_frame : stream.converter->convert_frame(frame)) {
    const std::int64_t duration = coded_frame.config.get_frame_duration();
    stream.duration_since_video += duration;
    const bool is_video_absent =
        !streams_.video || stream.duration_since_video > video_start_timeout;
    if (has_keyframe_) {
      fill_video_gap(stream, coded_frame.pts);
    } else if (clock_pid_ ? clock_pid_ == pid : is_video_absent) {
      queue_frame({.video = {.dts = coded_frame.pts,
                             .pts = coded_frame.pts,
                             .duration = duration,
                             .is_keyframe = true,
                             .follows_gap = !std::exchange(clock_pid_, pid)},
                   .capture_time = capture_time_});
      count_frame_arrival();
    }
    stream.aligner.add_frame(std::move(coded_frame));
  }
  output_frames(false);
}

void Timeline::handle_cue(const SpliceCue& cue) {
  if (cues_.size() < max_cue_count_per_frame) cues_.push_back(cue);
}

void Timeline::handle_metadata(const TimedMetadata& metadata) {
  if (metadata_.size() < max_cue_count_per_frame) metadata_.push_back(metadata);
}

void Timeline::flush_frames() {
  queue_retained_frames();
  if (!queue_.empty()) {
    clock_.fix_duration(queue_.back().video);
  }
  output_frames(true);
  sink_.flush_frames();
}

void Timeline::restart_at_keyframe() {
  assembler_ = {};
  has_keyframe_ = false;
  estimator_ = {};
  clock_pid_.reset();
  queue_.clear();
  for (auto& [pid, stream] : audio_streams_) {
    stream.aligner.discard_input();
    stream.duration_since_video = 0;
  }
  filled_duration_ = 0;
}

void Timeline::reset_audio() {
  if (audio_timing_ != AudioTiming::encoder) return;
  audio_streams_.clear();
  streams_.audio.clear();
  tracks_.reset();
}

// The timeline stays video_stop_timeout behind the audio, so video that resumes is ahead of it.
void Timeline::fill_video_gap(const AudioStream& stream, std::int64_t audio_pts) {
  while (stream.duration_since_video - filled_duration_ > video_stop_timeout) {
    queue_retained_frames();
    if (std::abs(clock_.get_step(audio_pts)) <= video_stop_timeout) {
      return;  // A burst of late audio.
    }
    const std::int64_t dts = clock_.get_time() - clock_.get_offset() + empty_frame_duration;
    queue_frame({.video = {.dts = dts, .pts = dts, .duration = empty_frame_duration},
                 .capture_time = capture_time_});
    filled_duration_ += empty_frame_duration;
    count_frame_arrival();
  }
}

void Timeline::queue_retained_frames() {
  for (AssembledFrame& frame : estimator_.take_retained_frames()) {
    queue_frame(std::move(frame));
  }
}

void Timeline::queue_frame(AssembledFrame frame) {
  VideoFrame& video = frame.video;
  video.stream_pts = video.pts;
  if (!video.bytes.empty() && std::exchange(filled_duration_, 0) > 0) {
    // The parser reports the last frame before a gap only after the gap, which is not a step back.
    const std::int64_t delay =
        std::max<std::int64_t>(to_ticks(1ms) - clock_.get_step(video.dts), 0);
    video.dts += delay;
    video.pts += delay;
  }
  // If the audio continues during a gap, frames are missing and the timestamps are right.
  const std::int64_t gap_middle = video.dts - (clock_.get_step(video.dts) / 2);
  const bool is_gap_confirmed = std::ranges::any_of(audio_streams_, [&](const auto& entry) {
    return entry.second.aligner.has_frame_near(gap_middle);
  });
  const bool is_jump = clock_.map_frame(video, is_gap_confirmed);
  if (!queue_.empty()) {
    VideoFrame& previous = queue_.back().video;
    previous.duration = video.dts - previous.dts;
    video.follows_gap = video.follows_gap || (is_jump && video.is_keyframe && previous.is_damaged);
  }
  const bool is_encoder_restart = is_jump && frame.track && !video.is_open_gop;
  const bool starts_period = video.follows_gap || is_encoder_restart || frame.starts_rendition;
  has_jumped_ = has_jumped_ || is_jump;
  const bool follows_jump = video.is_keyframe && std::exchange(has_jumped_, false);
  video.is_discontinuity = video.follows_gap || follows_jump;
  queue_.push_back(
      {std::move(frame), starts_period, follows_jump, map_cues(cues_), map_cues(metadata_)});
}

// Frames that the estimator releases together count once, since audio can have arrived among them.
void Timeline::count_frame_arrival() {
  for (auto& [pid, stream] : audio_streams_) {
    stream.aligner.count_video_frame(queue_.empty() ? 0 : queue_.back().video.duration);
  }
}

// Cues are mapped with the next frame, whose time base they share.
template <typename Cue>
std::vector<Cue> Timeline::map_cues(std::vector<Cue>& cues) const {
  for (Cue& cue : cues) {
    const std::int64_t distance = cue.pts ? clock_.get_step(*cue.pts) : 0;
    cue.pts = clock_.get_time() + (std::abs(distance) <= max_cue_distance ? distance : 0);
  }
  return std::exchange(cues, {});
}

void Timeline::output_frames(bool is_flushing) {
  for (; queue_.size() > (is_flushing ? 0 : 1); queue_.pop_front()) {
    QueuedFrame& frame = queue_.front();
    const bool can_wait = !is_flushing && queue_.size() < max_queue_size &&
                          clock_.get_time() - queue_[1].video.dts < max_queue_duration;
    const bool precedes_keyframe = queue_.size() > 1 && queue_[1].video.is_keyframe;
    if ((frame.video.is_keyframe && !frame.has_tracks && !update_tracks(frame, can_wait)) ||
        !align_audio(get_audio_end_time(frame.video, precedes_keyframe), can_wait)) {
      return;
    }
    FrameGroup group{.video = std::move(frame.video),
                     .precedes_keyframe = precedes_keyframe,
                     .capture_time = frame.capture_time};
    for (const AudioTrack& track : tracks_->audio) {
      AudioAligner& aligner = audio_streams_.at(track.pid).aligner;
      group.audio.push_back(aligner.take_frames());
      group.audio_history_tag = (group.audio_history_tag * 31) + aligner.get_history_tag();
    }
    sink_.add_frames(group);
    for (const SpliceCue& cue : frame.cues) sink_.add_cue(cue);
    for (const TimedMetadata& metadata : frame.metadata) sink_.add_metadata(metadata);
  }
}

// Starts a period if necessary. Returns false if the audio configurations are not yet known.
bool Timeline::update_tracks(QueuedFrame& keyframe, bool can_wait) {
  const VideoFrame& video = keyframe.video;
  const std::int64_t audio_lead = std::min(video.pts - video.dts, max_audio_lead);
  TrackSet tracks{.video = keyframe.track};
  for (const ElementaryStream& stream : streams_.audio) {
    const AudioAligner& aligner = audio_streams_.at(stream.pid).aligner;
    if (keyframe.starts_period && can_wait && !aligner.is_absent() &&
        !aligner.has_reached(video.dts + video.duration + audio_lead)) {
      return false;
    }
    tracks.audio.push_back({.pid = stream.pid,
                            .config = aligner.get_input_config(),
                            .language = stream.language,
                            .is_description = stream.is_description});
  }
  // A packager's order must not depend on the time of its start.
  if (tracks_ && audio_timing_ != AudioTiming::encoder) {
    keep_language_indices(tracks_->audio, tracks.audio);
  }
  const bool starts_period = keyframe.starts_period || tracks != tracks_;
  if (starts_period) {
    std::erase_if(audio_streams_,
                  [&](const auto& entry) { return !contains_pid(tracks.audio, entry.first); });
    tracks_ = std::move(tracks);
    for (const AudioTrack& track : tracks_->audio) {
      audio_streams_.at(track.pid).aligner.set_output_config(track.config, video.dts);
    }
    sink_.start_period(*tracks_);
  }
  if (starts_period || keyframe.follows_jump) {
    for (const AudioTrack& track : tracks_->audio) {
      audio_streams_.at(track.pid).aligner.restart_output(video.dts + audio_lead);
    }
  }
  audio_lead_ = audio_lead;
  keyframe.has_tracks = true;
  return true;
}

// At a keyframe that follows an initialization segment, Chromium removes the audio from that PTS
// on, and closes the gap by playing all later audio early. So none may precede such a keyframe.
std::int64_t Timeline::get_audio_end_time(const VideoFrame& frame, bool precedes_keyframe) const {
  const std::int64_t end_time = frame.dts + frame.duration + audio_lead_;
  return precedes_keyframe ? std::min(end_time, queue_[1].video.pts) : end_time;
}

// Returns false if some audio before `end_time` has yet to arrive.
bool Timeline::align_audio(std::int64_t end_time, bool can_wait) {
  return std::ranges::all_of(tracks_->audio, [&](const AudioTrack& track) {
    AudioAligner& aligner = audio_streams_.at(track.pid).aligner;
    return aligner.align_frames(end_time, can_wait && !aligner.is_absent());
  });
}

}  // namespace fogrelay::containers
