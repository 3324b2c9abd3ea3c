// Notices that a player's own link cannot carry the stream.
#pragma once

#include "player/chunk_assembler.h"

namespace fogrelay {

// The downlink is too slow if few chunks play while the sources together lose much.
class DownlinkMonitor {
 public:
  // Judges the time since the last call. `relies_on_edges`: edges supply most of the player's 20
  // stripes, so the receipt says little.
  void add_interval(const ChunkAssembler& assembler, const Receipt& receipt, bool relies_on_edges,
                    bool is_starved);
  // Starvation or a pause explains the current interval's losses.
  void excuse_interval() { is_excused_ = true; }
  [[nodiscard]] bool is_slow() const { return is_slow_; }

 private:
  PlaybackCounters counters_;
  std::uint64_t due_count_ = 0;
  bool is_excused_ = false;
  bool is_slow_ = false;
};

}  // namespace fogrelay
