#include "testing/harness/host/shard.h"

#include <gmock/gmock.h>

#include "test_scenario.h"

namespace fogrelay::harness {
namespace {

using SentPacket = std::tuple<TimePoint, NodeIndex, NodeIndex, Bytes>;

// Runs every node but the origin on one shard, which receives its own packets after each step.
class LoopbackRun final : private PacketCarrier {
 public:
  LoopbackRun(const RunPlan& plan, Duration max_batch_duration) {
    constexpr Duration step = 2ms;
    Placement placement;
    for (NodeIndex node = 0; node < plan.world.get_node_count(); ++node)
      placement.place_node(node, plan.world.get_node(node).role == Role::origin ? 1 : 0);
    ShardProgress progress;
    const auto ledger = std::make_unique<OriginLedger>();
    Shard shard(plan, placement, {0, step, *this, progress, *ledger, {}, max_batch_duration});
    while (shard.get_time() < plan.get_end_time()) {
      shard.advance_to(shard.get_time() + step);
      for (const NodeIndex node : plan.world.get_nodes(Role::player))
        max_lead = std::max(max_lead, shard.get_node_time(node) - shard.get_time());
      for (const Packet& packet : std::exchange(pending_packets_, {})) {
        if (placement.shard_indices[packet.envelope.destination] == 0) shard.add_packet(packet);
      }
    }
    std::ranges::sort(sent_packets);
  }

  std::vector<SentPacket> sent_packets;
  Duration max_lead{};  // Of a player's time over the shard's.

 private:
  void carry_packet(const Envelope& envelope, ByteView header, ByteView payload) override {
    const ByteView datagram{arena_.store_bytes(envelope.time, header, payload).data,
                            header.size() + payload.size()};
    pending_packets_.push_back({.envelope = envelope,
                                .body = datagram.data(),
                                .order = static_cast<std::uint32_t>(sent_packets.size()),
                                .body_size = static_cast<std::uint16_t>(datagram.size())});
    sent_packets.emplace_back(envelope.time, envelope.source, envelope.destination,
                              Bytes{datagram.begin(), datagram.end()});
  }

  PacketArena arena_;
  std::vector<Packet> pending_packets_;
};

TEST(ShardTest, BatchesChangeNeitherTheTimeNorTheContentOfAnyPacket) {
  scenario::Scenario scenario = create_test_scenario(4, 40);
  scenario.duration_s = 6;
  scenario::PlayerGroup& players = scenario.players.front();
  // Batches reorder a link's random draws, so the links have no loss or jitter.
  players.access.access_rtt_ms = {5, 60};
  players.join_start_s = 0;
  players.join_duration_s = 1;
  players.mean_session_s = 2;
  const RunPlan plan(scenario, {.warm_up = 1s});

  const LoopbackRun unbatched(plan, 0ms);
  const LoopbackRun batched(plan, 16ms);
  EXPECT_EQ(unbatched.max_lead, 0ms);
  EXPECT_GT(batched.max_lead, 10ms);
  EXPECT_GT(batched.sent_packets.size(), 1000);
  EXPECT_TRUE(batched.sent_packets == unbatched.sent_packets);
}

}  // namespace
}  // namespace fogrelay::harness
