// Repackages a transport stream into the parts and segments of an HLS playlist.
#pragma once

#include "media/h264/open_gop_filter.h"
#include "media/ts/video_headers.h"
#include "playback/hls/hls_playlist.h"
#include "playback/hls/mp4_fragmenter.h"

namespace fogrelay {

// A period is a run of segments with one track configuration and continuous timestamps. A gap, a
// timestamp jump or a new configuration ends it, and the next one starts at a keyframe.
class HlsPackager final : private FrameOutput {
 public:
  explicit HlsPackager(HlsPlaylist& playlist) : playlist_(playlist) {}

  // `wall_time` is when the packets were captured, as the time since the Unix epoch.
  void add_packets(Duration wall_time, ByteView packets);
  // The next packets do not continue the previous ones, and start with the tables.
  void handle_gap();
  // Says why no part can be produced at present.
  [[nodiscard]] std::string explain_missing_output() const;
  // Says what HLS and browsers cannot play of the stream, or returns an empty text.
  [[nodiscard]] std::string describe_limits() const;

 private:
  // Writes a second version of a segment that starts with an open GOP, for a client's first
  // segment.
  struct StartVariant {
    StartVariant(const TrackConfig& config, const VideoFrame& keyframe);

    OpenGopFilter filter;
    Mp4Fragmenter fragmenter;
  };
  // Times are in ticks on the playlist's timeline.
  struct Period {
    Period(TrackConfig track_config, ByteView keyframe)
        : config(std::move(track_config)), fragmenter(config, keyframe) {}

    TrackConfig config;
    Mp4Fragmenter fragmenter;
    std::unique_ptr<StartVariant> start_variant;
    std::int64_t start_time = 0;
    Duration start_wall_time{};
    VideoFrame last_frame;  // Not yet written: its duration ends at the next frame.
    std::int64_t last_stream_dts = 0;
    std::int64_t segment_start_time = 0;
    std::int64_t part_start_time = 0;
    bool is_part_independent = true;
  };
  struct QueuedFrame {
    Codec codec;
    std::int64_t pts;
    std::int64_t dts;
    Bytes bytes;
  };
  struct AudioFrame {
    std::int64_t stream_pts;
    Bytes bytes;
  };

  void handle_video_frame(Codec codec, std::int64_t pts, std::int64_t dts, ByteView bytes) override;
  void handle_audio_frame(const AacConfig& config, std::int64_t pts, ByteView bytes) override;
  [[nodiscard]] bool has_aac_stream() const;
  void package_queued_frames();
  void package_video_frame(Codec codec, std::int64_t pts, std::int64_t dts, ByteView bytes);
  void start_period(TrackConfig config, VideoFrame keyframe, std::int64_t stream_dts);
  void continue_period(Period& period, VideoFrame frame, std::int64_t stream_dts);
  static void start_segment(Period& period);
  static void write_last_frame(Period& period, std::int64_t duration);
  void end_part(Period& period);
  void end_period();

  HlsPlaylist& playlist_;
  TsDemuxer demuxer_{*this};
  ParameterSetStore parameter_sets_;
  std::optional<AacConfig> audio_config_;
  std::deque<AudioFrame> audio_frames_;    // Not yet written.
  std::deque<QueuedFrame> queued_frames_;  // Video that waits for its audio.
  std::optional<std::int64_t> last_audio_pts_;
  std::unique_ptr<Period> period_;
  // The end of the last part. It starts above 0 to leave room for negative composition offsets.
  std::int64_t end_time_ = ticks_per_second;
  Duration wall_time_{};
  Duration end_wall_time_{};
  bool is_intra_refresh_ = false;
  std::string last_error_;
};

}  // namespace fogrelay
