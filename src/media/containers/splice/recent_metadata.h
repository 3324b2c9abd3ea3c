// The ID3 tags and SCTE-35 cues that a rendition has sent just before its latest video frame.
#pragma once

#include <deque>

#include "media/containers/ts/program_tracker.h"

namespace fogrelay::containers {

// Multiplexers interleave by decoding time, so one rendition can have a tag before a keyframe that
// another one has after it. The keyframe's preamble repeats such packets.
class RecentMetadata {
 public:
  // `stream` is the PMT entry of the packet's PID.
  void add_packet(const ElementaryStream& stream, ByteView bytes);
  // Appends the newest tags and cues that keep `preamble` within `max_size`, in their order.
  void append_packets(Bytes& preamble, std::size_t max_size) const;

 private:
  struct Unit {
    std::uint16_t pid;
    std::int64_t video_dts;  // Of the preceding frame.
    Bytes packets;
  };

  std::int64_t video_dts_ = 0;
  std::deque<Unit> units_;  // The newest first.
};

}  // namespace fogrelay::containers
