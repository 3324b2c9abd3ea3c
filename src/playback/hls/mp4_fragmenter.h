// Writes video and audio frames as fragmented MP4.
#pragma once

#include <memory>
#include <optional>

#include "media/ts/ts_demuxer.h"

namespace fogrelay {

class Muxer;

struct TrackConfig {
  Codec video_codec = Codec::h264;
  Bytes parameter_sets;  // In Annex B format.
  std::optional<AacConfig> audio;
  bool operator==(const TrackConfig&) const = default;
};

struct VideoFrame {
  Bytes bytes;  // In Annex B format.
  std::int64_t dts = 0;
  std::int64_t composition_offset = 0;  // PTS - DTS.
  bool is_keyframe = false;
  bool is_open_gop = false;
};

// Times are in ticks. All methods throw std::runtime_error on failure.
class Mp4Fragmenter {
 public:
  // `keyframe` supplies the picture size, and is not written.
  Mp4Fragmenter(const TrackConfig& config, ByteView keyframe);
  ~Mp4Fragmenter();

  void write_video_frame(const VideoFrame& frame, std::int64_t duration);
  // Ignores a frame that overlaps the previous one by more than half.
  void write_audio_frame(ByteView bytes, std::int64_t pts);
  // The first call, before any frame is written, returns the initialization section. Later calls
  // return one fragment with the frames since the previous call.
  [[nodiscard]] Bytes take_output();

 private:
  std::unique_ptr<Muxer> muxer_;
  int sample_rate_ = 0;
  std::optional<std::int64_t> next_sample_index_;
};

}  // namespace fogrelay
