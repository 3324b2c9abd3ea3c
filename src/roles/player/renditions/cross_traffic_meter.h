// Detects other traffic on a joining player's line. See journal/narrow-line-joins.md.
#pragma once

#include <vector>

#include "base/units.h"

namespace fogrelay::player {

// A reply waits in the line's queue for all that is ahead of it. What the player's own packets do
// not explain of that wait is other traffic, such as the stream of a killed player.
class CrossTrafficMeter {
 public:
  // `size` is in wire bytes. Both calls ignore their input once the history is full.
  void add_packet(TimePoint now, std::size_t size);
  void add_reply(TimePoint now, Duration rtt);
  // The longest wait behind other traffic, on a line of `rate` and a path of `min_rtt`.
  [[nodiscard]] Duration compute_max_delay(Bitrate rate, Duration min_rtt) const;

 private:
  struct Packet {
    TimePoint time;
    std::size_t size = 0;
  };
  struct Reply {
    TimePoint time;
    Duration rtt{};
  };
  [[nodiscard]] bool is_full() const;

  std::vector<Packet> packets_;
  std::vector<Reply> replies_;
};

}  // namespace fogrelay::player
