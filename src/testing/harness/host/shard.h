// A set of nodes that one thread at a time advances. Both modes are built from shards; they
// differ in what advances the time and what carries the packets.
#pragma once

#include <deque>

#include "testing/harness/host/origin_harness.h"
#include "testing/harness/run/progress.h"
#include "testing/harness/run/shard_result.h"

namespace fogrelay::harness {

using ShardIndex = std::uint32_t;

struct Placement {
  // Appends `node` to the shard. Each shard's nodes must be added in increasing order.
  void place_node(NodeIndex node, ShardIndex shard);

  std::vector<ShardIndex> shard_indices;     // By node.
  std::vector<std::uint32_t> local_indices;  // By node: its index in its shard.
  std::vector<std::vector<NodeIndex>> shard_nodes;
};

struct ShardSetup {
  ShardIndex index = 0;
  Duration step;  // The usual distance between two calls of advance_to.
  PacketCarrier& carrier;
  ShardProgress& progress;
  OriginLedger& origin_ledger;
  OriginHarness::Backends origin_backends;
  // Every packet to a player is under way for at least the player's access delay. So advance_to may
  // run a player ahead by that delay, up to this limit, and give it a batch of events while its
  // state is in the cache. Each event keeps its time.
  Duration max_batch_duration{};
  // A player omits the signature check of a chunk that equals one which the thread has verified.
  // The simulator's players always do.
  bool shares_signature_checks = false;
};

class Shard {
 public:
  // Everything that the arguments reference must outlive *this.
  Shard(const RunPlan& plan, const Placement& placement, ShardSetup setup);

  // The packet's destination must be in this shard, and its time must not precede get_time().
  void add_packet(const Packet& packet);
  // Returns the time up to which `node` has handled its events. It is at least get_time().
  [[nodiscard]] TimePoint get_node_time(NodeIndex node) const {
    return std::max(time_, batches_[placement_.local_indices[node]].last_event_time);
  }
  // Handles every packet, timeout and action before `end`, each at its own time but not before
  // `earliest_time`. Returns the number of packets.
  std::size_t advance_to(TimePoint end, TimePoint earliest_time = {});
  // Calls Node::handle_timeout on every node, for roles that wait for a worker thread.
  void wake_nodes(TimePoint now);

  [[nodiscard]] TimePoint get_time() const { return time_; }
  // No later than the next packet, timeout or action, or the end of the run.
  [[nodiscard]] TimePoint get_next_event_time() const;
  [[nodiscard]] checker::Recorder& get_recorder() { return recorder_; }
  // Call once, after advancing to RunPlan::get_end_time().
  [[nodiscard]] ShardResult finish_run();

 private:
  // A node's batches start whenever the time plus `phase` is a multiple of `duration`.
  struct BatchSchedule {
    Duration duration = 1us;
    Duration phase{};
    TimePoint last_event_time;

    [[nodiscard]] TimePoint get_batch_start(TimePoint time) const {
      return time - (time.time_since_epoch() + phase) % duration;
    }
  };

  void plan_actions();
  [[nodiscard]] TimePoint get_next_control_time() const;
  void run_controls();
  void apply_action(Action action);
  // Fills due_packets_ with the packets before `end`, in the order of their nodes.
  void take_due_packets(TimePoint end);
  std::size_t run_nodes(TimePoint end);
  void run_node(std::size_t index, std::span<Packet> packets, TimePoint end);
  void deliver_packets(NodeHost& host, std::span<Packet> packets, TimePoint end);
  void sample_nodes();
  void sample_server(std::int64_t second, const NodeHost& host);
  void check_readiness();
  void collect_metrics(std::int64_t second);

  const RunPlan& plan_;
  const Placement& placement_;
  ShardIndex index_;
  ShardProgress& progress_;
  checker::Recorder recorder_;
  ShardResult result_;
  std::optional<OriginHarness> origins_;
  HostServices services_;
  std::deque<NodeHost> hosts_;
  std::vector<TimePoint> wake_times_;   // Of hosts_, dense so that a scan is cheap.
  std::vector<BatchSchedule> batches_;  // Of hosts_.
  std::deque<Action> actions_;
  PacketCalendar calendar_;
  PacketArena arena_;  // For packets that wait in a downlink queue.
  std::vector<Packet> due_packets_;
  std::vector<Packet> unsorted_packets_;  // These two are buffers of take_due_packets.
  std::vector<std::uint32_t> packet_offsets_;
  Bytes datagram_;
  TimePoint time_;
  TimePoint control_time_;  // No node runs beyond it.
  TimePoint next_sample_time_;
  std::size_t next_frame_index_ = 0;
};

}  // namespace fogrelay::harness
