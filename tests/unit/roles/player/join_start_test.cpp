#include <gtest/gtest.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

TEST(JoinStartTest, TheLastPlayerThatFitsAnEdgeSkipsNothing) {
  for (const Duration offset : {0ms, 200ms, 400ms, 600ms, 800ms}) {
    SmallCluster cluster{Settings{}, 12.8, 0};
    cluster.add_player();
    cluster.add_player();
    cluster.run_for(6s + offset);
    const TestNode& player = cluster.add_player();
    cluster.run_for(4s);
    EXPECT_GT(player.played_count, 45) << offset.count();
    EXPECT_EQ(player.skipped_count, 0) << offset.count();
  }
}

TEST(JoinStartTest, AsksAnIdleEdgeAgainForACatchUpStripeThatNewSourcesLack) {
  for (const Duration offset : {400ms, 600ms, 800ms}) {
    SmallCluster cluster{Settings{}, 40, 40};
    cluster.run_for(6s + offset);
    TestNode& player = cluster.add_player();
    int edge_packet_count = 0;
    player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
      const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
      if (!packet || !packet->header.is_repair) return true;
      return cluster.is_edge(source) && ++edge_packet_count != 150;
    };
    cluster.run_for(4s);
    EXPECT_GT(edge_packet_count, 150) << offset.count();
    EXPECT_EQ(player.skipped_count, 0) << offset.count();
    EXPECT_LT(player.max_delay, offset + 400ms) << offset.count();
  }
}

edge::Edge& get_edge(SmallCluster& cluster) {
  return dynamic_cast<edge::Edge&>(*cluster.get_edges().front()->node);
}

// The player is admitted after `wait_duration`, and receives nothing from then on.
TestNode& admit_unreachable_player(SmallCluster& cluster, Duration wait_duration) {
  get_edge(cluster).set_joins_frozen(true);
  TestNode& player = cluster.add_player();
  cluster.run_for(wait_duration);
  player.filter_datagram = [](const Address& /*source*/, Bytes& /*datagram*/) { return false; };
  get_edge(cluster).set_joins_frozen(false);
  cluster.run_for(100ms);
  return player;
}

TEST(JoinStartTest, AnEdgeRepeatsAnAdmissionThatWasLost) {
  for (const Duration wait_duration : {4000ms, 4300ms, 4600ms}) {
    SmallCluster cluster{Settings{}, 5, 0};
    TestNode& player = admit_unreachable_player(cluster, wait_duration);
    player.filter_datagram = nullptr;
    cluster.run_for(300ms);
    EXPECT_TRUE(player.notices.contains(PlayerNotice::admitted)) << wait_duration.count();
  }
}

TEST(JoinStartTest, ALostAdmissionIsVoidOnceTheEdgeAdmitsNobody) {
  SmallCluster cluster{Settings{}, 5, 0};
  edge::Edge& edge = get_edge(cluster);
  TestNode& player = admit_unreachable_player(cluster, 5s);
  edge.set_joins_frozen(true);
  cluster.run_for(2s);
  player.filter_datagram = nullptr;
  cluster.run_for(5s);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::admitted));
  edge.set_joins_frozen(false);
  cluster.run_for(1s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::admitted));
}

}  // namespace
}  // namespace fogrelay::player
