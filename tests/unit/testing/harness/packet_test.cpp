#include <gmock/gmock.h>

#include "testing/harness/world/fast_random.h"
#include "testing/simulator/task_pool.h"
#include "testing/swarm/gateway.h"
#include "testing/swarm/tunnel_format.h"

namespace fogrelay::harness {
namespace {

TEST(PacketCalendarTest, ReturnsEachPacketOnceInTheStepOfItsTime) {
  PacketCalendar calendar(1ms);
  FastRandom random(1);
  std::vector<Packet> packets;
  std::size_t added_count = 0;
  std::size_t taken_count = 0;
  for (TimePoint now; now < TimePoint{30s};) {
    for (int index = 0; index < 10 && now < TimePoint{25s}; ++index, ++added_count) {
      const TimePoint time = now + Duration{random.generate_index(900'000)};
      calendar.add_packet(time, {.envelope = {.time = time}});
    }
    const TimePoint end =
        now + Duration{1 + random.generate_index(added_count % 1000 == 0 ? 400'000 : 3000)};
    calendar.take_packets(end, packets);
    for (const Packet& packet : packets) {
      ASSERT_GE(packet.envelope.time, now);
      ASSERT_LT(packet.envelope.time, end);
    }
    taken_count += packets.size();
    now = end;
  }
  EXPECT_EQ(taken_count, added_count);
}

TEST(PacketArenaTest, RecyclesABlockOnlyAfterItsLastPacket) {
  PacketArena arena;
  const PacketArena::Allocation allocation = arena.store_bytes(TimePoint{1s}, Bytes{1}, Bytes{2});
  EXPECT_EQ(allocation.data[1], 2);
  arena.recycle_blocks(TimePoint{1s} + body_lifetime_margin);
  EXPECT_EQ(allocation.block->generation, 0);
  arena.recycle_blocks(TimePoint{2s});
  EXPECT_EQ(allocation.block->generation, 1);
}

TEST(TunnelFormatTest, RestoresEnvelopeAcrossTimeWraparoundAndRejectsTruncation) {
  const Envelope envelope{TimePoint{Duration{(1LL << 32) + 5}}, 7, 9, 1, 2, Transport::tcp};
  const auto header = swarm::encode_tunnel_header(envelope, 3);
  Bytes bytes(header.begin(), header.end());
  bytes.resize(bytes.size() + 3, 0xab);
  ByteView bundle = ByteView{bytes}.first(bytes.size() - 1);
  EXPECT_FALSE(swarm::take_tunnel_record(bundle, {}));
  bundle = bytes;
  const Packet packet = swarm::take_tunnel_record(bundle, envelope.time - 20ms).value();
  EXPECT_TRUE(bundle.empty());
  EXPECT_EQ(packet.envelope.time, envelope.time);
  EXPECT_EQ(swarm::encode_tunnel_header(packet.envelope, packet.get_size()), header);
  EXPECT_EQ(packet.body[2], 0xab);
}

TEST(GatewayTest, ReachesEveryHostInTwoHopsThroughFewPeers) {
  for (const swarm::HostIndex host_count : {2, 3, 7, 16, 17, 300}) {
    for (swarm::HostIndex source = 0; source < host_count; ++source) {
      std::set<swarm::HostIndex> peers;
      for (swarm::HostIndex destination = 0; destination < host_count; ++destination) {
        if (destination == source) continue;
        const swarm::HostIndex hop = swarm::get_next_hop(source, destination, host_count);
        ASSERT_LT(hop, host_count);
        ASSERT_NE(hop, source);
        ASSERT_TRUE(hop == destination ||
                    swarm::get_next_hop(hop, destination, host_count) == destination);
        peers.insert(hop);
      }
      EXPECT_LE(peers.size(), 2 * std::sqrt(host_count));
    }
  }
}

TEST(TaskPoolTest, RunsEachTaskOncePerRoundAndRethrows) {
  simulator::TaskPool pool(4, 9);
  std::vector<int> counts(9);
  for (int round = 1; round <= 2000; ++round) {
    pool.run_tasks([&](std::size_t, std::size_t task) { ++counts[task]; });
    ASSERT_THAT(counts, testing::Each(round));
  }
  EXPECT_THROW(pool.run_tasks([](std::size_t, std::size_t) { throw std::runtime_error("test"); }),
               std::runtime_error);
}

}  // namespace
}  // namespace fogrelay::harness
