// The credit of fog nodes against the bytes that arrived, while schedulers change or fail.
#include <gmock/gmock.h>

#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/scheduler.h"
#include "unit/roles/player/small_cluster.h"
#include "wire/stream_access.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

class CreditTest : public testing::Test {
 protected:
  explicit CreditTest(const Settings& settings = {}, double edge_mbps = 40)
      : cluster(settings, edge_mbps, 24, 2) {}

  scheduler::Scheduler& get_scheduler(std::size_t index) {
    return dynamic_cast<scheduler::Scheduler&>(*cluster.get_schedulers().at(index)->node);
  }
  void start_players(int count = 3) {
    for (; count > 0; --count) {
      players.push_back(&cluster.add_player());
      players.back()->filter_datagram = std::bind_front(&CreditTest::count_bytes, this);
    }
    cluster.run_for(8s);
  }
  bool count_bytes(const Address& source, const Bytes& datagram) {
    const auto& nodes = cluster.get_fog_nodes();
    const auto node = std::ranges::find(nodes, source, &TestNode::address);
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (packet && node != nodes.end())
      delivered_counts[node - nodes.begin()] += packet->data.size();
    return !drops_replies || packet || node != nodes.end() || cluster.is_edge(source) ||
           ++reply_count % 2 == 0;
  }
  void expect_full_credit(double min_ratio = 0.99) {
    for (TestNode* player : players) {
      player->filter_datagram = {};
      cluster.remove_player(*player);
    }
    cluster.run_for(1s);
    std::map<std::uint64_t, std::uint64_t> credited_counts;
    for (std::size_t index = 0; index < cluster.get_schedulers().size(); ++index) {
      for (const auto& delivery : get_scheduler(index).get_ledger().take_deliveries()) {
        credited_counts[delivery.node_id] += delivery.byte_count;
        EXPECT_EQ(delivery.match_tag, compute_match_tag({derive_stream_id("main")}));
      }
    }
    ASSERT_GT(delivered_counts.size(), 10);
    for (const auto& [node_id, byte_count] : delivered_counts) {
      EXPECT_GE(credited_counts[node_id], min_ratio * static_cast<double>(byte_count)) << node_id;
      EXPECT_LE(credited_counts[node_id], byte_count) << node_id;
    }
  }

  SmallCluster cluster;
  std::vector<TestNode*> players;
  std::map<std::uint64_t, std::uint64_t> delivered_counts;  // By node id.
  bool drops_replies = false;                               // Every second one of the schedulers.
  int reply_count = 0;
};

TEST_F(CreditTest, FollowsNodesThatReturnFromADrain) {
  get_scheduler(0).set_draining(true);
  cluster.run_for(6s);
  start_players();
  get_scheduler(0).set_draining(false);
  cluster.run_for(40s);
  expect_full_credit();
}

TEST_F(CreditTest, ContinuesAfterTheIssuingSchedulerIsRemoved) {
  start_players(6);
  get_scheduler(0).set_draining(true);
  cluster.run_for(5s);
  cluster.get_schedulers().front()->is_frozen = true;
  cluster.run_for(40s);
  expect_full_credit();
}

TEST_F(CreditTest, PlayerThatExitsWithoutASchedulerLosesNothing) {
  start_players();
  for (TestNode* node : cluster.get_schedulers()) {
    node->filter_datagram = [this](const Address& source, Bytes&) {
      return std::ranges::count(players, source, &TestNode::address) == 0;
    };
  }
  cluster.run_for(40s);
  expect_full_credit();
}

TEST_F(CreditTest, LastReportOfAnExitSurvivesTheLossOfADatagram) {
  start_players();
  for (TestNode* node : cluster.get_schedulers()) {
    // Drops the player's first datagram of each size.
    node->filter_datagram = [this, sizes = std::set<std::size_t>{}](const Address& source,
                                                                    const Bytes& datagram) mutable {
      return source.ip != players.front()->address.ip || !sizes.insert(datagram.size()).second;
    };
  }
  expect_full_credit();
}

// The parameter is true if the schedulers' replies are lost, and false if the requests are.
class MatchEndCreditTest : public CreditTest, public testing::WithParamInterface<bool> {};

TEST_P(MatchEndCreditTest, NextSessionRepeatsUncreditedReports) {
  start_players();
  const TimePoint outage_end_time = cluster.get_time() + 50s;
  TestNode& player = *players.front();
  if (GetParam()) {
    player.filter_datagram = [=, this](const Address& source, Bytes& datagram) {
      return count_bytes(source, datagram) &&
             (cluster.get_time() > outage_end_time ||
              std::ranges::count(cluster.get_schedulers(), source, &TestNode::address) == 0);
    };
  } else {
    for (TestNode* node : cluster.get_schedulers()) {
      node->filter_datagram = [=, this, ip = player.address.ip](const Address& source, Bytes&) {
        return cluster.get_time() > outage_end_time || source.ip != ip;
      };
    }
  }
  cluster.run_for(20s);
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_ended_streams({"main"});
  cluster.run_for(50s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  expect_full_credit();
}

INSTANTIATE_TEST_SUITE_P(Directions, MatchEndCreditTest, testing::Bool());

TEST_F(CreditTest, LosesNothingWhileAllSchedulersAreCutOff) {
  start_players();
  for (const bool is_frozen : {true, false}) {
    for (TestNode* node : cluster.get_schedulers()) node->is_frozen = is_frozen;
    cluster.run_for(40s);
  }
  expect_full_credit();
}

TEST_F(CreditTest, CountsNothingTwiceIfRepliesAreLost) {
  start_players();
  drops_replies = true;
  cluster.run_for(40s);
  expect_full_credit();
}

class ShortIntervalCreditTest : public CreditTest {
 protected:
  ShortIntervalCreditTest() : CreditTest({.report_interval = 500ms}) {}
};

TEST_F(ShortIntervalCreditTest, IsComplete) {
  start_players();
  cluster.run_for(20s);
  expect_full_credit();
}

TEST_F(ShortIntervalCreditTest, DrainedSchedulerGetsNoFurtherCredit) {
  start_players(6);
  get_scheduler(0).set_draining(true);
  for (int count = 0; count < 60 && !get_scheduler(0).is_drained(); ++count) cluster.run_for(100ms);
  ASSERT_TRUE(get_scheduler(0).is_drained());
  ASSERT_FALSE(get_scheduler(0).get_ledger().take_deliveries().empty());
  cluster.run_for(10s);
  EXPECT_EQ(get_scheduler(0).get_ledger().take_deliveries().size(), 0);
}

class SmallEdgeCreditTest : public CreditTest {
 protected:
  SmallEdgeCreditTest() : CreditTest({}, 10) {}
};

TEST_F(SmallEdgeCreditTest, CoversExcludedNodesThatKeepTheirViewers) {
  start_players(8);
  for (const std::size_t index : {0, 1}) get_scheduler(index).set_excluded_sites({0, 1});
  cluster.run_for(40s);
  expect_full_credit();
}

}  // namespace
}  // namespace fogrelay::player
