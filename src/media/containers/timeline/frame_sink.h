// The normalized form of a stream: whole frames on one continuous timeline.
#pragma once

#include <string>

#include "base/units.h"
#include "media/containers/audio/aac.h"
#include "media/containers/ts/frame_parser.h"
#include "media/containers/ts/splice_cue.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::containers {

// The PTS of a frame is at most this many frame intervals after its DTS.
inline constexpr std::int64_t max_reorder_frame_count = 40;

constexpr std::int64_t to_ticks(Duration duration) { return duration * ticks_per_second / 1s; }
constexpr Duration to_duration(std::int64_t ticks) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<std::int64_t, std::ratio<1, ticks_per_second>>(ticks));
}

struct VideoTrack {
  VideoFormat format;
  Bytes parameter_sets;  // Of the period's first keyframe, in Annex B format.
  bool operator==(const VideoTrack& other) const { return format == other.format; }
};

struct AudioTrack {
  std::uint16_t pid = 0;
  AudioConfig config;
  std::string language;  // An ISO 639-2 code, or empty.
  bool is_description = false;
  bool operator==(const AudioTrack&) const = default;
};

struct TrackSet {
  std::optional<VideoTrack> video;
  std::vector<AudioTrack> audio;

  [[nodiscard]] std::vector<std::size_t> list_description_indices() const {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < audio.size(); ++index) {
      if (audio[index].is_description) indices.push_back(index);
    }
    return indices;
  }
  bool operator==(const TrackSet&) const = default;
};

// Times are in ticks.
struct VideoFrame {
  // A frame or a field pair with start codes. A keyframe contains all current parameter sets.
  // Empty if there is no picture for this interval, as in a stream without video.
  Bytes bytes;
  std::int64_t dts = 0;  // The previous frame's `dts` plus its `duration`.
  std::int64_t pts = 0;  // At least `dts`.
  std::int64_t duration = 0;
  bool is_keyframe = false;
  bool is_open_gop = false;       // A keyframe whose successors can refer to earlier frames.
  bool is_damaged = false;        // Some of its transport packets were lost.
  bool follows_gap = false;       // A keyframe before which frames are missing.
  bool is_discontinuity = false;  // The first keyframe after a gap or a jump in the timestamps.
  Bytes caption_data;  // The 3-byte entries of cc_data (ATSC A/53), which are also in `bytes`.
  std::int64_t stream_pts = 0;  // The encoder's PTS, modulo 2^33. Within 15 ms in all renditions.
};

// One MP4 sample. The frames of a track are contiguous within a period.
struct AudioFrame {
  Bytes bytes;
  std::int64_t sample_index = 0;  // The presentation time, in units of the track's sample rate.
  std::int64_t pts = 0;           // The same in ticks.
};

// One video frame and the audio of the same interval. A fragment can end after any group.
struct FrameGroup {
  VideoFrame video;
  std::vector<std::vector<AudioFrame>> audio;  // Indexed like TrackSet::audio.
  bool precedes_keyframe = false;
  Duration capture_time{};  // Since the Unix epoch.
  // Not 0 if the audio depends on input of any age. Timelines with equal audio have equal values.
  std::uint64_t audio_history_tag = 0;
};

class FrameSink {
 public:
  virtual ~FrameSink() = default;
  // Precedes the first group, and follows a skip, an encoder restart or a change of tracks. The
  // next group has a keyframe. Timestamps continue, and `tracks` can equal the previous ones.
  virtual void start_period(const TrackSet& tracks) = 0;
  virtual void add_frames(const FrameGroup& group) = 0;
  // `cue.pts` is set, on the timeline of the frames.
  virtual void add_cue(const SpliceCue& /*cue*/) {}
  // `metadata.pts` is set in the same way.
  virtual void add_metadata(const TimedMetadata& /*metadata*/) {}
  // The input has paused, so the sink should publish what it has buffered.
  virtual void flush_frames() {}
};

}  // namespace fogrelay::containers
