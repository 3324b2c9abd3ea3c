// The players of site 1 use the fog nodes of site 0, through their own scheduler alone.
#include "ladder_cluster.h"
#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/reputation.h"
#include "roles/scheduler/scheduler.h"
#include "support/metric_map.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

class LendingTest : public testing::Test {
 protected:
  LendingTest() {
    std::vector<PrefixTable::Row> rows{{parse_prefix("0.0.0.0/0"), {.site_id = 1}}};
    for (const TestNode* node : cluster.get_fog_nodes())
      rows.push_back({{node->address.ip, Prefix::max_length}, {.site_id = 0}});
    const auto table = std::make_shared<PrefixTable>(rows, PrefixTable::IspNames{});
    for (const std::size_t index : {0, 1}) get_scheduler(index).set_prefix_table(table);
    cluster.run_for(8s);
  }

  scheduler::Scheduler& get_scheduler(std::size_t index) {
    return dynamic_cast<scheduler::Scheduler&>(*cluster.get_schedulers().at(index)->node);
  }
  double read_metric(std::size_t index, const std::string& name) {
    MetricMap metrics;
    get_scheduler(index).collect_metrics(metrics);
    return metrics.values.at("scheduler_" + name);
  }
  // Returns the share of the next 2 s of the stream that `player` receives from fog nodes.
  double measure_fog_share(const TestNode& player) {
    const std::size_t byte_count = player.fog_byte_count;
    cluster.run_for(2s);
    return static_cast<double>(player.fog_byte_count - byte_count) / 1e6;
  }

  SmallCluster cluster{{}, 100, 40, 2};
};

TEST_F(LendingTest, PlayersGetBorrowedNodesFromOneSchedulerAndLaterOnesAtTheirFirstRequest) {
  ASSERT_EQ(read_metric(0, "fog_nodes"), 40);
  const TestNode& first = cluster.add_player();
  cluster.run_for(2s);
  EXPECT_GT(measure_fog_share(first), 0.95);
  const double assignment_count = read_metric(1, "assignments_total");
  const TestNode& second = cluster.add_player();
  cluster.run_for(2s);
  EXPECT_GT(measure_fog_share(second), 0.95);
  EXPECT_EQ(read_metric(1, "assignments_total"), assignment_count + 1);
  EXPECT_EQ(read_metric(0, "assignments_total"), 0);
  EXPECT_EQ(read_metric(1, "fog_nodes"), 0);
  for (const TestNode* player : {&first, &second}) expect_continuous_playback(*player);
}

TEST_F(LendingTest, LoansLastWhileTheyAreUsedAndEndAfterwards) {
  TestNode& player = cluster.add_player();
  cluster.run_for(40s);
  EXPECT_GE(read_metric(1, "borrowed_nodes"), 10);
  cluster.remove_player(player);
  cluster.run_for(25s);
  EXPECT_EQ(read_metric(1, "borrowed_nodes"), 0);
  EXPECT_EQ(read_metric(0, "fog_nodes"), 40);
}

TEST_F(LendingTest, BorrowerAssignsNoFailedNodeAndBorrowsReplacements) {
  cluster.add_player();
  cluster.run_for(3s);
  std::set<std::uint64_t> failed_ids;
  for (std::uint64_t node_id = 0; node_id < 40; node_id += 3) {
    cluster.get_fog_nodes().at(node_id)->is_frozen = true;
    failed_ids.insert(node_id);
  }
  cluster.run_for(scheduler::FogPool::liveness_timeout);
  TestNode& player = cluster.add_player();
  player.observe_message = [&](const ControlMessage& message) {
    if (const auto* assignment = std::get_if<Assignment>(&message)) {
      for (const FogGrant& grant : assignment->grants)
        EXPECT_FALSE(failed_ids.contains(grant.node_id)) << grant.node_id;
    }
  };
  cluster.run_for(4s);
  EXPECT_GT(measure_fog_share(player), 0.95);
}

TEST_F(LendingTest, LenderCreditsTheFinalReceiptsOfNodesThatHaveFailed) {
  TestNode& player = cluster.add_player();
  double delivered_count = 0;
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    if (const auto packet = parse_stripe_packet(datagram); packet && !cluster.is_edge(source))
      delivered_count += static_cast<double>(packet->data.size());
    return true;
  };
  cluster.run_for(10s);
  for (TestNode* node : cluster.get_fog_nodes()) node->is_frozen = true;
  cluster.run_for(100ms);
  cluster.remove_player(player);
  cluster.run_for(1s);
  double credited_count = 0;
  for (const auto& delivery : get_scheduler(0).get_ledger().take_deliveries())
    credited_count += static_cast<double>(delivery.byte_count);
  EXPECT_GT(credited_count, 0.99 * delivered_count);
  EXPECT_LE(credited_count, delivered_count);
  EXPECT_GT(delivered_count, 4e6);
}

TEST_F(LendingTest, BorrowerJudgesItsNodesByItsPlayersReports) {
  const std::vector<TestNode*> players = add_players(cluster, 12);
  cluster.run_for(4s);
  std::optional<Address> lossy_address;
  int packet_count = 0;
  for (TestNode* player : players) {
    player->filter_datagram = [&](const Address& source, const Bytes& datagram) {
      if (!parse_stripe_packet(datagram) || cluster.is_edge(source)) return true;
      lossy_address = lossy_address.value_or(source);
      return source != lossy_address || ++packet_count % 13 != 0;
    };
  }
  cluster.run_for(60s);
  const std::vector<std::uint64_t> node_ids = get_scheduler(1).get_reputation().get_demoted_nodes();
  ASSERT_EQ(node_ids.size(), 1);
  EXPECT_EQ(cluster.get_fog_nodes().at(node_ids[0])->address, lossy_address);
}

TEST_F(LendingTest, BorrowerKeepsItsNodesWhileTheLenderIsDown) {
  cluster.add_player();
  cluster.run_for(3s);
  cluster.get_schedulers().front()->is_frozen = true;
  for (int index = 0; index < 3; ++index) {
    const TestNode& player = cluster.add_player();
    cluster.run_for(2s);
    EXPECT_GT(measure_fog_share(player), 0.95) << index;
  }
}

}  // namespace
}  // namespace fogrelay::player
