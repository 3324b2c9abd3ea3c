#include "media/playback/frame_source.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace fogrelay::playback {
namespace {

constexpr Duration flush_timeout = 2s;

}  // namespace

void FrameSource::add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk) {
  const PlayedChunk& view = chunk.get_view();
  flush_time_ = now + flush_timeout;
  // Other discontinuities are in the encoder's own bytes, where the timeline detects them, or in
  // a splicer's output, which has only whole frames.
  const SequenceNumber previous = std::exchange(sequence_, view.sequence);
  const bool follows_loss =
      view.is_discontinuity && (sequence_.get_epoch() != previous.get_epoch() ||
                                (!view.can_switch && sequence_ > previous.get_next()));
  restart_on_failure([&] {
    if (chunk.follows_skip() || follows_loss) {
      if (view.follows_whole_frame) demuxer_.end_video_frame();
      timeline_.flush_frames();
      restart_at_random_access();
      if (resets_audio(view)) timeline_.reset_audio();
    }
    if (std::exchange(track_id_, view.track_id) != view.track_id) {
      timeline_.mark_rendition_switch();
    }
    if (!view.precedes_skip) timeline_.set_capture_time(wall_time - view.delay);
    demuxer_.demux_packets(
        cursor_.select_bytes(view, containers::has_parameter_sets(view.preamble)));
  });
}

void FrameSource::handle_held_chunk(TimePoint now) {
  if (flush_time_ != infinite_future) flush_time_ = now + flush_timeout;
}

void FrameSource::end_input(bool ends_with_whole_frame) {
  restart_on_failure([&] {
    if (ends_with_whole_frame) demuxer_.end_video_frame();
    timeline_.flush_frames();
  });
}

void FrameSource::handle_timeout(TimePoint now) {
  if (now >= flush_time_) {
    flush_time_ = infinite_future;
    restart_on_failure([this] { timeline_.flush_frames(); });
  }
}

std::string FrameSource::explain_missing_output() const {
  const std::string cause = last_error_.empty() ? describe_limits() : last_error_;
  return fmt::format("no new video has arrived{}{}", cause.empty() ? "" : "; ", cause);
}

std::string FrameSource::describe_limits() const {
  std::vector<std::string> limits{demuxer_.get_tracker().describe_limits()};
  if (timeline_.is_intra_refresh()) {
    limits.emplace_back(
        "the encoder uses intra refresh instead of keyframes, so the page transcodes the video");
  }
  std::erase(limits, "");
  return fmt::to_string(fmt::join(limits, "; "));
}

void FrameSource::start_period(const containers::TrackSet& tracks) {
  for (containers::FrameSink* sink : sinks_) {
    sink->start_period(tracks);
  }
}

void FrameSource::add_frames(const containers::FrameGroup& group) {
  for (containers::FrameSink* sink : sinks_) {
    sink->add_frames(group);
  }
}

void FrameSource::add_cue(const containers::SpliceCue& cue) {
  for (containers::FrameSink* sink : sinks_) {
    sink->add_cue(cue);
  }
}

void FrameSource::add_metadata(const containers::TimedMetadata& metadata) {
  for (containers::FrameSink* sink : sinks_) {
    sink->add_metadata(metadata);
  }
}

void FrameSource::flush_frames() {
  for (containers::FrameSink* sink : sinks_) {
    sink->flush_frames();
  }
}

void FrameSource::restart_on_failure(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::runtime_error& error) {
    if (last_error_ != error.what()) {
      last_error_ = error.what();
      spdlog::error("repackaging restarts at the next keyframe: {}", last_error_);
    }
    restart_at_random_access();
  }
}

void FrameSource::restart_at_random_access() {
  cursor_.restart_at_random_access();
  demuxer_ = containers::TsDemuxer(timeline_);
  timeline_.restart_at_keyframe();
}

}  // namespace fogrelay::playback
