// Makes the continuity counters and the PCR of spliced inputs valid as one stream.
#pragma once

#include <map>

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

// Adds an offset to the counters of each PID, so an input's own losses and duplicates stay visible.
// The first input is unchanged.
class ContinuityRewriter {
 public:
  void start_input();
  void rewrite_packet(MutableByteView packet);
  // The counters continue as if `packet` did not exist.
  void omit_packet(ByteView packet);
  // For a packet with a payload that the input lacks. One of its PID must have been rewritten.
  void insert_packet(MutableByteView packet);
  // For packets that only a new reader receives, before the next packet.
  void rewrite_preamble(MutableByteView preamble) const;

 private:
  struct Counter {
    std::uint8_t last_value = 0;
    std::optional<std::uint8_t> offset = 0;  // Unset until the input's first packet of the PID.
  };

  std::map<std::uint16_t, Counter> counters_;
  std::optional<std::int64_t> last_pcr_;
  bool awaits_first_pcr_ = false;
};

}  // namespace fogrelay::containers
