// Collects the PES packets of one audio stream, and finds where they can be cut.
#pragma once

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

struct AudioBoundary {
  std::size_t offset;  // In the PES packet.
  std::int64_t pts;
};

struct AudioPesPacket {
  // `boundaries` must not be empty.
  [[nodiscard]] AudioBoundary get_whole_frames_end() const {
    return boundaries[boundaries.size() - (ends_within_frame ? 2 : 1)];
  }

  Bytes bytes;
  PesHeader header;
  // The start of the first frame, and then the end of each frame that starts in this packet. Empty
  // if the PTS is unknown, or if the payload is the middle of a frame. Except in ADTS, the payload
  // counts as one frame that lasts as long as the previous PES packet.
  std::vector<AudioBoundary> boundaries;
  // The last ADTS frame continues in the next packet. Its boundary has the offset bytes.size().
  bool ends_within_frame = false;
};

class AudioPesBuffer {
 public:
  // Returns true if the PES packet has reached the length that its header gives.
  [[nodiscard]] bool add_payload(ByteView payload);
  // With `is_end_of_input`, the packet may be truncated, and the next one does not continue it.
  [[nodiscard]] AudioPesPacket take_packet(bool is_end_of_input);

 private:
  [[nodiscard]] bool try_split_adts_frames(AudioPesPacket& packet);
  [[nodiscard]] bool is_frame_start(ByteView bytes, bool starts_payload) const;

  Bytes bytes_;
  Bytes unparsed_bytes_;     // The end of the earlier payloads, after their last whole ADTS frame.
  Bytes fixed_header_;       // Of the latest ADTS frame. Empty for other audio.
  int sample_rate_ = 48000;  // Of that frame.
  bool has_spanning_frames_ = false;
  std::optional<std::int64_t> next_frame_pts_;
  std::optional<std::int64_t> last_pts_;
  std::int64_t pts_interval_ = 0;  // Between the latest two PES packets.
};

}  // namespace fogrelay::containers
