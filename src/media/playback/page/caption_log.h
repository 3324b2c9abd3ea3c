// Decodes the CEA-608 captions of the video, and keeps the recent ones.
#pragma once

#include <deque>
#include <map>

#include "media/containers/ffmpeg/ffmpeg_api.h"
#include "media/containers/timeline/frame_sink.h"
#include "media/playback/page/caption_filter.h"

namespace fogrelay::playback {

// The text on screen until the next caption.
struct Caption {
  Duration origin_time;  // Since the Unix epoch.
  std::string text;      // Plain text with one line per row, or empty.
};

using CaptionPair = std::pair<std::uint8_t, std::uint8_t>;

class CaptionLog {
 public:
  // Throws std::runtime_error if FFmpeg's decoder cannot be opened.
  void add_frames(const containers::FrameGroup& group);
  // By channel name, for the channels that have had text.
  [[nodiscard]] const std::map<std::string, std::deque<Caption>>& get_captions() const {
    return captions_;
  }

 private:
  static constexpr std::size_t field_count = 2;

  void decode_field(std::size_t field_index, std::int64_t pts, Duration origin_time,
                    Bytes caption_data);
  void erase_expired_caption(std::size_t field_index, const containers::FrameGroup& group);
  void add_caption(std::size_t field_index, Caption caption);

  std::multimap<std::int64_t, Bytes> reorder_queue_;  // By PTS: captions are in presentation order.
  std::array<containers::CodecContextPointer, field_count> decoders_;
  std::array<CaptionFilter, field_count> filters_;
  std::array<Duration, field_count> data_times_{};  // Origin time of the last pair except padding.
  std::array<CaptionPair, field_count> last_pairs_;
  std::map<std::string, std::deque<Caption>> captions_;
};

}  // namespace fogrelay::playback
