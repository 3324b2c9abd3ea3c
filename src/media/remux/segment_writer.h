// Turns the timeline's frames into segments for Media Source Extensions.
#pragma once

#include "media/containers/timeline/strict_decoder_filter.h"
#include "media/remux/mp4_fragment.h"

namespace fogrelay::remux {

struct MediaSegment {
  Bytes bytes;
  std::string mime_type;  // With the codecs. Not empty only for an initialization segment.
  // For an initialization segment: a second SourceBuffer takes the audio as bare MPEG frames.
  // `mime_type` and `bytes` then describe only the video, or without video, are "audio/mpeg" and
  // empty.
  bool has_raw_audio = false;
  std::optional<Duration> raw_audio_time;  // Set if `bytes` has such frames: that of the first.
  // Of a fragment's last frame.
  Duration decoding_time{};
  Duration capture_time{};
  bool is_reordered = false;  // The video has had B-frames since the initialization segment.
  std::optional<Duration> open_gop_time;  // Set if the fragment starts an open GOP: its PTS.
  // If not empty, it replaces `bytes` for a decoder that starts at the latest open GOP.
  Bytes start_bytes;
};

// Writes the video and one audio track.
class SegmentWriter final : public containers::FrameSink {
 public:
  using SegmentHandler = std::function<void(const MediaSegment&)>;
  explicit SegmentWriter(SegmentHandler handle_segment)
      : handle_segment_(std::move(handle_segment)) {}

  // From the next keyframe on. An `index` that the stream lacks selects the first track.
  void select_audio_track(std::size_t index);
  // Chromium takes MP2 and MP3 only outside MP4. Call it before any frame.
  void enable_raw_mpeg_audio() { uses_raw_mpeg_audio_ = true; }
  // The output continues at the next keyframe, with an initialization segment.
  void restart_output();
  [[nodiscard]] const containers::TrackSet& get_tracks() const { return tracks_; }

  void start_period(const containers::TrackSet& tracks) override;
  void add_frames(const containers::FrameGroup& group) override;
  // Outputs the frames since the last call as one fragment.
  void flush_frames() override;

 private:
  struct Selection {
    std::optional<containers::VideoTrack> video;
    std::optional<containers::AudioConfig> audio;
    bool operator==(const Selection&) const = default;
  };

  [[nodiscard]] std::size_t find_audio_index();
  void select_tracks();
  void add_audio_frame(const containers::AudioFrame& frame);
  [[nodiscard]] bool has_raw_audio() const;

  SegmentHandler handle_segment_;
  containers::TrackSet tracks_;
  std::size_t requested_audio_index_ = 0;
  std::optional<std::string> requested_language_;  // Of the first track at that index.
  std::size_t audio_index_ = 0;
  Selection selection_;                                    // Of the last initialization segment.
  std::optional<containers::StrictDecoderFilter> filter_;  // Unset until a keyframe.
  bool uses_raw_mpeg_audio_ = false;
  Mp4Fragment fragment_;
  // These three produce MediaSegment::start_bytes. The filter is set only in an open GOP.
  std::optional<containers::StrictDecoderFilter> start_filter_;
  Mp4Fragment start_fragment_;
  bool is_start_fragment_modified_ = false;
  MediaSegment raw_audio_;
  MediaSegment next_segment_;
  std::uint32_t fragment_count_ = 0;
  std::int64_t last_pts_ = 0;
};

}  // namespace fogrelay::remux
