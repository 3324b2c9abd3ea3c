// Joins the frames of a program on one continuous timeline. See journal/frame-timeline.md.
#pragma once

#include <map>

#include "media/containers/audio/audio_converter.h"
#include "media/containers/timeline/audio_aligner.h"
#include "media/containers/timeline/mpeg2_assembler.h"
#include "media/containers/timeline/timestamp_estimator.h"
#include "media/containers/ts/ts_demuxer.h"

namespace fogrelay::containers {

// The video defines the timeline, or without video, the first audio stream that has a frame. A
// video frame is retained until the next one gives its duration and its audio has arrived. Failures
// of FFmpeg throw std::runtime_error.
class Timeline final : public DemuxerOutput {
 public:
  // `sink` must outlive *this.
  explicit Timeline(FrameSink& sink, AudioTiming audio_timing = AudioTiming::contiguous)
      : sink_(sink), audio_timing_(audio_timing) {}

  void handle_streams(const DemuxedStreams& streams) override;
  void handle_video_frame(const ParsedFrame& frame) override;
  void handle_audio_frame(std::uint16_t pid, const ParsedFrame& frame) override;
  void handle_cue(const SpliceCue& cue) override;
  void handle_metadata(const TimedMetadata& metadata) override;

  // The DTS of the first frame, which is 1 s by default. Call it before that frame.
  void set_start_time(Duration time) { clock_.set_start_time(to_ticks(time)); }
  // For the following frames, as the time since the Unix epoch.
  void set_capture_time(Duration capture_time) { capture_time_ = capture_time; }
  // The next keyframe is of another rendition, and starts a period.
  void mark_rendition_switch() { is_switch_pending_ = true; }
  // Outputs the retained frames.
  void flush_frames();
  // Discards the retained frames. The output continues at the next keyframe, in a new period.
  void restart_at_keyframe();
  // With AudioTiming::encoder, no later audio depends on the input so far. Call it after
  // restart_at_keyframe, and then call handle_streams.
  void reset_audio();
  [[nodiscard]] bool is_intra_refresh() const { return assembler_.is_intra_refresh(); }

 private:
  struct AudioStream {
    AudioStream(Codec stream_codec, const VideoClock& clock, AudioTiming timing)
        : codec(stream_codec),
          converter(std::in_place, codec, timing == AudioTiming::encoder),
          aligner(clock, timing) {}

    Codec codec;
    std::optional<AudioConverter> converter;
    AudioAligner aligner;
    std::int64_t duration_since_video = 0;  // Of the frames that followed the last video frame.
  };
  struct QueuedFrame : AssembledFrame {
    bool starts_period;
    bool follows_jump;  // The first keyframe since a timestamp jump.
    std::vector<SpliceCue> cues;
    std::vector<TimedMetadata> metadata;
    bool has_tracks = false;  // update_tracks() has succeeded.
  };

  void fill_video_gap(const AudioStream& stream, std::int64_t audio_pts);
  void queue_retained_frames();
  void queue_frame(AssembledFrame frame);
  void count_frame_arrival();
  template <typename Cue>
  [[nodiscard]] std::vector<Cue> map_cues(std::vector<Cue>& cues) const;
  void output_frames(bool is_flushing);
  [[nodiscard]] bool update_tracks(QueuedFrame& keyframe, bool can_wait);
  [[nodiscard]] std::int64_t get_audio_end_time(const VideoFrame& frame,
                                                bool precedes_keyframe) const;
  [[nodiscard]] bool align_audio(std::int64_t end_time, bool can_wait);

  FrameSink& sink_;
  AudioTiming audio_timing_;
  DemuxedStreams streams_;
  Duration capture_time_{};

  VideoAssembler assembler_;
  Mpeg2Assembler mpeg2_assembler_;
  bool has_keyframe_ = false;
  bool is_switch_pending_ = false;
  bool has_jumped_ = false;  // Since the last queued keyframe.
  TimestampEstimator estimator_;
  VideoClock clock_;
  std::optional<std::uint16_t> clock_pid_;  // The audio stream that replaces the video.
  std::int64_t filled_duration_ = 0;        // Of the empty frames since the last video frame.
  std::deque<QueuedFrame> queue_;
  std::vector<SpliceCue> cues_;  // These two have arrived since the last queued frame.
  std::vector<TimedMetadata> metadata_;

  // By PID. A stream that leaves the PMT stays until the next keyframe.
  std::map<std::uint16_t, AudioStream> audio_streams_;
  std::optional<TrackSet> tracks_;
  // A group's audio ends this long after its decoding interval, to match the presented frames.
  std::int64_t audio_lead_ = 0;
};

}  // namespace fogrelay::containers
