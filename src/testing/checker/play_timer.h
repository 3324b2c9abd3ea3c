// Divides the delay of each chunk that one player process plays into phases, and finds its cause.
#pragma once

#include "testing/checker/player_supply.h"
#include "testing/checker/shard.h"

namespace fogrelay::checker {

struct TimedPlay {
  RunTime t0{};
  RunTime input_end_time{};  // When the chunk's last byte reached the origins.
  RunTime admission_time{};
  RunTime release_time{};
  TrackId track;
  std::size_t size = 0;
  bool has_keyframe = false;
  bool is_counted = false;  // False for a catch-up chunk, which only delays its successors.
  DeliveryTimes delivery;
};

class PlayTimer {
 public:
  PlayTimer(Shard& shard, NodeIndex player) : shard_(shard), player_(player) {}

  void add_play(const TimedPlay& play);
  void add_skip(RunTime now);
  // The transport of an EdgeStatus that grants direct stripes.
  void set_direct_transport(Transport transport) { uses_tcp_ = transport == Transport::tcp; }

 private:
  [[nodiscard]] DelayCause find_delivery_cause(const TimedPlay& play) const;
  void add_phases(const TimedPlay& play, RunTime in_order_time);
  // From the origins through the edge of `sender`'s site and `sender`, which may be that edge.
  [[nodiscard]] Duration compute_min_transit(NodeIndex sender, std::size_t chunk_size) const;

  Shard& shard_;
  NodeIndex player_;
  bool uses_tcp_ = false;
  // These are of the previous play or skip.
  std::optional<TrackId> track_;
  DelayCause cause_{};
  RunTime release_time_ = -never;
  RunTime in_order_time_ = -never;
};

}  // namespace fogrelay::checker
