// Fog nodes and players leave each degraded state by their own requests.
#include <gtest/gtest.h>

#include "roles/scheduler/scheduler.h"
#include "small_cluster.h"
#include "transport/server_set.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

constexpr int stripes_per_second = 18 * data_stripe_count;

// Runs the cluster for 1 s.
int count_fog_stripes(SmallCluster& cluster, TestNode& player) {
  int count = 0;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    count += is_stripe_packet(datagram) && !cluster.is_edge(source) ? 1 : 0;
    return true;
  };
  cluster.run_for(1s);
  player.filter_datagram = nullptr;
  return count;
}

std::ptrdiff_t count_ready_fog_nodes(const SmallCluster& cluster) {
  return std::ranges::count_if(cluster.get_fog_nodes(),
                               [](const TestNode* fog) { return fog->node->is_ready(); });
}

TEST(RecoveryTest, FogNodesAndPlayersLeaveFourSchedulersThatAnswerButDrain) {
  SmallCluster cluster{{}, 100, 24, 8};
  for (TestNode* scheduler : cluster.get_schedulers()) {
    dynamic_cast<scheduler::Scheduler&>(*scheduler->node)
        .set_draining(scheduler != cluster.get_schedulers().back());
  }
  cluster.run_for(20s);
  EXPECT_EQ(count_ready_fog_nodes(cluster), 24);
  std::vector<TestNode*> players(6);
  for (TestNode*& player : players) player = &cluster.add_player();
  cluster.run_for(5s);
  for (TestNode* player : players)
    EXPECT_GE(count_fog_stripes(cluster, *player), stripes_per_second);
}

TEST(RecoveryTest, AFogNodeIsNotOfferedWhileItsFeedExceedsThePathMtu) {
  SmallCluster cluster{{}, 100, 24};
  TestNode& fog = *cluster.get_fog_nodes().front();
  fog.filter_datagram = [](const Address&, Bytes& datagram) { return datagram.size() <= 1252; };
  cluster.run_for(4s);
  EXPECT_EQ(count_ready_fog_nodes(cluster), 23);
  fog.filter_datagram = nullptr;
  cluster.run_for(2s);
  EXPECT_EQ(count_ready_fog_nodes(cluster), 24);
}

TEST(RecoveryTest, AFogNodeWithoutANatProbeKeepsRequestingOne) {
  SmallCluster cluster{{}, 100, 1};
  TestNode& scheduler = *cluster.get_schedulers().front();
  scheduler.nat_probe_count = 0;
  cluster.run_for(60s);
  EXPECT_EQ(scheduler.nat_probe_count, 1);
}

TEST(RecoveryTest, APlayerAcceptsAssignmentsAfterItsSchedulerPathBecomesLonger) {
  SmallCluster cluster{{}, 100, 60};
  TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  cluster.get_schedulers().front()->access_delay = 120ms;
  cluster.run_for(3s);
  cluster.kill_fog_nodes(30);
  cluster.run_for(10s);
  EXPECT_GE(count_fog_stripes(cluster, player), stripes_per_second);
}

TEST(RecoveryTest, APlayerTriesFewUnreachableNodesAndReturnsWhenTheyAnswer) {
  SmallCluster cluster{{}, 100, 60};
  TestNode& player = cluster.add_player();
  std::set<const TestNode*> tried_nodes;
  for (TestNode* fog : cluster.get_fog_nodes()) {
    fog->filter_datagram = [&, fog](const Address& source, Bytes&) {
      if (source == player.address) tried_nodes.insert(fog);
      return source != player.address;
    };
  }
  cluster.run_for(3s);
  tried_nodes.clear();
  cluster.run_for(24s);
  EXPECT_LE(tried_nodes.size(), 6);
  for (TestNode* fog : cluster.get_fog_nodes()) fog->filter_datagram = nullptr;
  cluster.run_for(10s);
  EXPECT_GE(count_fog_stripes(cluster, player), stripes_per_second);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(Nat64Test, AppliesTheSchedulersPrefixOnlyToIpv4PeersOfAnIpv6Node) {
  const auto translate = [](const char* peer, const char* scheduler) {
    return format_address(apply_nat64_prefix(*parse_address(peer), *parse_address(scheduler)));
  };
  EXPECT_EQ(translate("192.0.2.1:5", "[64:ff9b::198.51.100.1]:9"), "[64:ff9b::c000:201]:5");
  EXPECT_EQ(translate("192.0.2.1:5", "198.51.100.1:9"), "192.0.2.1:5");
  EXPECT_EQ(translate("[2001:db8:1::2]:5", "[2001:db8::1]:9"), "[2001:db8:1::2]:5");
}

TEST(FailoverGapTest, LosslessFailoverToALateStandbyLogsNoGap) {
  const auto has_gap_after_failover = [](Duration input_lag) {
    SmallCluster cluster{{}, 40, 0, 1, /*has_input=*/false};
    cluster.add_standby_origins(input_lag);
    cluster.start_input();
    cluster.run_for(8s);
    const TestNode& player = cluster.add_player();
    cluster.run_for(4s);
    const std::uint32_t old_epoch = player.last_sequence.get_epoch();
    EXPECT_GT(player.played_count, 0);
    EXPECT_FALSE(player.notices.contains(PlayerNotice::gap));
    cluster.shut_down_origin(0);
    cluster.run_for(8s);
    EXPECT_GT(player.last_sequence.get_epoch(), old_epoch);
    EXPECT_EQ(player.skipped_count, 0);
    EXPECT_EQ(player.frame_jump_count, 0);
    return player.notices.contains(PlayerNotice::gap);
  };
  EXPECT_FALSE(has_gap_after_failover(400ms));
  EXPECT_FALSE(has_gap_after_failover(2200ms));
}

}  // namespace
}  // namespace fogrelay::player
