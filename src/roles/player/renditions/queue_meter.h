// Measures the rate at which a player's own packets leave the queue of its line.
#pragma once

#include <vector>

#include "base/units.h"

namespace fogrelay::player {

// What arrives during a reply's queueing delay was ahead of it in the queue. If that is all the
// player's own, it arrives at the line's rate. Other traffic lowers the rate by its share.
class QueueMeter {
 public:
  // `size` is in wire bytes.
  void add_packet(TimePoint now, std::size_t size) { add_entry(packets_, {now, size}); }
  void add_reply(TimePoint now, Duration queue_delay);
  // During the queueing delays of the replies since `start_time`. Zero if there are none.
  [[nodiscard]] Bitrate get_drain_rate(TimePoint start_time) const;

 private:
  struct Entry {
    TimePoint time;
    std::size_t size = 0;
    Duration queue_delay{};
  };
  static void add_entry(std::vector<Entry>& entries, const Entry& entry);
  [[nodiscard]] static Entry sum_entries(const std::vector<Entry>& entries, TimePoint start_time);

  std::vector<Entry> packets_;
  std::vector<Entry> replies_;
};

}  // namespace fogrelay::player
