// Adds to a keyframe's preamble what a viewer would miss by switching to its rendition.
#pragma once

#include <deque>

#include "base/stream/input_data.h"
#include "media/containers/splice/audio_pes_buffer.h"
#include "media/containers/splice/recent_metadata.h"
#include "media/containers/ts/program_tracker.h"

namespace fogrelay::containers {

// At the same keyframe, one rendition can have sent more audio than another. Its preamble then
// repeats those PES packets. Renditions that are interleaved alike need none. See
// journal/rendition-splicing.md.
class AudioOverlap {
 public:
  explicit AudioOverlap(std::size_t max_preamble_size) : max_preamble_size_(max_preamble_size) {}

  // Call it for all input of one stream. `rendition_id` is arbitrary. The result is `input` with a
  // preamble that is valid until the next call.
  [[nodiscard]] InputData extend_preamble(std::size_t rendition_id, InputData input);

 private:
  struct SentPes {
    Bytes packets;
    std::int64_t end_pts;             // Of the last whole frame.
    std::int64_t last_frame_end_pts;  // Later if a frame continues in the next PES packet.
  };
  struct KeyframePosition {
    std::uint32_t switch_point;
    std::int64_t audio_end_pts;  // Of the complete PES packets before the keyframe.
  };
  struct AudioStream {
    void add_packet(ByteView bytes, std::size_t max_size);
    void finish_pes_packet();
    [[nodiscard]] std::int64_t get_last_pes_duration() const;
    // The audio that this stream will have sent at the latest keyframe of `other`.
    [[nodiscard]] std::int64_t predict_end_pts(const AudioStream& other) const;

    AudioPesBuffer buffer;
    Bytes open_packets;        // Of the incomplete PES packet.
    std::deque<SentPes> sent;  // These two have the newest first.
    std::deque<KeyframePosition> positions;
  };
  struct Rendition {
    ProgramTracker tracker;
    RecentMetadata metadata;
    std::array<AudioStream, max_carried_audio_stream_count> streams;  // In the order of the PMT.
  };

  void append_missing_audio(const Rendition& rendition, std::size_t stream_index);
  void read_packet(Rendition& rendition, ByteView bytes) const;

  std::size_t max_preamble_size_;
  std::map<std::size_t, Rendition> renditions_;
  Bytes preamble_;
};

}  // namespace fogrelay::containers
