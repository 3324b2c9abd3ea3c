// Turns played chunks into normalized frames, once for all the outputs that repackage them.
#pragma once

#include "base/stream/stream_cursor.h"
#include "media/containers/timeline/timeline.h"
#include "media/playback/owned_chunk.h"

namespace fogrelay::playback {

// If a sink throws std::runtime_error, all sinks continue at the next keyframe, in a new period.
class FrameSource final : private containers::FrameSink {
 public:
  FrameSource() = default;
  explicit FrameSource(containers::AudioTiming audio_timing) : timeline_(*this, audio_timing) {}

  void add_sink(containers::FrameSink& sink) { sinks_.push_back(&sink); }
  void set_start_time(Duration time) { timeline_.set_start_time(time); }  // See Timeline.

  // With several renditions, `chunk` must come from a RenditionSplicer.
  // `wall_time` is the present time since the Unix epoch.
  void add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk);
  void handle_held_chunk(TimePoint now);  // See PlayerOutput::report_held_chunk.
  // Outputs the retained frames. The next chunk, if any, must follow a skip.
  void end_input(bool ends_with_whole_frame);
  // True if the audio from `chunk` on depends on no earlier one, with AudioTiming::encoder. The
  // origins may have lost the end of the previous epoch, so that only some packagers have it.
  [[nodiscard]] static bool resets_audio(const PlayedChunk& chunk) {
    return chunk.is_discontinuity && chunk.sequence.get_index() == 0;
  }
  // Flushes the sinks if the input has paused. Call it several times a second.
  void handle_timeout(TimePoint now);

  // Says why there are no frames at present.
  [[nodiscard]] std::string explain_missing_output() const;
  // Says what HLS and browsers cannot play of the stream, or returns an empty text.
  [[nodiscard]] std::string describe_limits() const;
  [[nodiscard]] const containers::ProgramTracker& get_tracker() const {
    return demuxer_.get_tracker();
  }
  [[nodiscard]] bool is_intra_refresh() const { return timeline_.is_intra_refresh(); }

 private:
  void start_period(const containers::TrackSet& tracks) override;
  void add_frames(const containers::FrameGroup& group) override;
  void add_cue(const containers::SpliceCue& cue) override;
  void add_metadata(const containers::TimedMetadata& metadata) override;
  void flush_frames() override;

  void restart_on_failure(const std::function<void()>& operation);
  void restart_at_random_access();

  std::vector<containers::FrameSink*> sinks_;
  StreamCursor cursor_;
  containers::Timeline timeline_{*this};
  containers::TsDemuxer demuxer_{timeline_};
  SequenceNumber sequence_;  // Of the last chunk.
  TrackId track_id_;
  TimePoint flush_time_ = infinite_future;
  std::string last_error_;
};

}  // namespace fogrelay::playback
