// The part of the record that all roles share: what a node sends.
#pragma once

#include <deque>

#include "testing/checker/shard.h"

namespace fogrelay::checker {

// Checks hop_count and rate_cap.
class SenderRecorder : public NodeRecorder {
 public:
  SenderRecorder(Shard& shard, NodeIndex node);

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override;
  // Moves what the node still holds into the shard's record.
  virtual void finish_node() {}

 protected:
  Shard& shard_;
  NodeIndex node_;
  const NodeDescription& description_;

 private:
  struct Transmission {
    RunTime time;
    std::uint64_t wire_size;
  };
  void count_path_bytes(SecondRecord& second, Shard::Peer receiver, bool is_stripe,
                        std::size_t wire_size);
  void check_hop(RunTime now, NodeIndex destination, bool is_stripe);
  void check_rate(RunTime now, std::size_t wire_size);

  std::unique_ptr<std::deque<Transmission>> window_;  // The last second, if the node has a cap.
  std::uint64_t window_bytes_ = 0;
  RunTime next_rate_violation_time_ = -never;
};

[[nodiscard]] std::unique_ptr<SenderRecorder> create_origin_recorder(Shard& shard, NodeIndex node);
[[nodiscard]] std::unique_ptr<SenderRecorder> create_edge_recorder(Shard& shard, NodeIndex node);
[[nodiscard]] std::unique_ptr<SenderRecorder> create_fog_recorder(Shard& shard, NodeIndex node);
[[nodiscard]] std::unique_ptr<SenderRecorder> create_scheduler_recorder(Shard& shard,
                                                                        NodeIndex node);
[[nodiscard]] std::unique_ptr<SenderRecorder> create_player_recorder(Shard& shard, NodeIndex node);

}  // namespace fogrelay::checker
