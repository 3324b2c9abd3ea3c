// Collects samples, and writes them as one fragment of MP4.
#pragma once

#include "media/containers/timeline/frame_sink.h"
#include "media/remux/box_writer.h"

namespace fogrelay::remux {

// The frames of each track must be contiguous in decoding time.
class Mp4Fragment {
 public:
  void add_video_frame(const containers::VideoFrame& frame);
  void add_audio_frame(const containers::AudioFrame& frame, int sample_count);
  [[nodiscard]] bool is_empty() const { return video_.samples.empty() && audio_.samples.empty(); }
  // Returns a moof box and an mdat box, and leaves *this empty.
  [[nodiscard]] Bytes take_boxes(std::uint32_t sequence_number);

 private:
  struct Sample {
    std::uint32_t duration;
    std::uint32_t size;
    std::uint32_t flags;
    std::uint32_t composition_offset;
  };
  struct TrackRun {
    std::int64_t start_time = 0;
    std::vector<Sample> samples;
    BoxWriter data;
    std::size_t data_offset_position = 0;
  };

  static void write_track_fragment(BoxWriter& writer, std::uint32_t track_id, TrackRun& run);

  TrackRun video_;
  TrackRun audio_;
};

}  // namespace fogrelay::remux
