// While the encoder is off, no traffic corrects the figures by which edges admit viewers.
#include "ladder_cluster.h"
#include "support/metric_map.h"

namespace fogrelay::player {
namespace {

std::ptrdiff_t count_admissions(const std::vector<TestNode*>& players) {
  return std::ranges::count_if(players, [](const TestNode* player) {
    return player->notices.contains(PlayerNotice::admitted);
  });
}

double count_feeds(const TestNode& edge) {
  MetricMap metrics;
  edge.node->collect_metrics(metrics);
  return metrics.values.at("edge_fog_feeds");
}

void expect_no_skips(SmallCluster& cluster, const std::vector<TestNode*>& players) {
  for (TestNode* player : players) player->skipped_count = 0;
  cluster.run_for(5s);
  for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
}

TEST(InputBreakTest, EdgeAdmitsAtTheRateThatWasDeclaredLast) {
  for (const auto& [declared_kbps, expected_count] : {std::pair{4000, 2}, std::pair{500, 12}}) {
    SmallCluster cluster{{}, 10, 0, 1, true, {make_track(7, 1000)}};
    cluster.set_stopped_track(TrackId{7});
    cluster.run_for(2s);
    dynamic_cast<origin::Origin&>(*cluster.get_nodes().front().node)
        .set_contract(TrackId{7}, make_track(7, declared_kbps).contract);
    cluster.run_for(3s);
    const std::vector<TestNode*> players = add_players(cluster, 12);
    cluster.run_for(5s);
    EXPECT_EQ(count_admissions(players), expected_count) << declared_kbps;
  }
}

TEST(InputBreakTest, FogNodesThatAreReplacedFreeNoBandwidthForJoins) {
  SmallCluster cluster{{}, 24, 24, 2};
  const std::vector<TestNode*> players = add_players(cluster, 36);
  cluster.run_for(15s);
  const std::ptrdiff_t admission_count = count_admissions(players);
  ASSERT_LE(admission_count, 33);
  const double feed_count = count_feeds(*cluster.get_edges().front());
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(2s);
  for (std::size_t index = 0; index < 6; ++index) {
    cluster.get_fog_nodes()[index]->node.reset();
    cluster.run_for(12s);
    cluster.add_fog_node();
  }
  cluster.run_for(15s);
  cluster.set_stopped_track({});
  cluster.run_for(6s);  // The players have replaced the failed nodes.
  EXPECT_EQ(count_admissions(players), admission_count);
  cluster.run_for(4s);
  // A new node may take its feed from the other edge, which can complete the room for one stream.
  const bool has_moved_feed = count_feeds(*cluster.get_edges().front()) != feed_count;
  EXPECT_LE(count_admissions(players), admission_count + (has_moved_feed ? 1 : 0));
  expect_no_skips(cluster, players);
}

TEST(InputBreakTest, DrainEnds) {
  SmallCluster cluster{{}, 20, 24, 2};
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(2s);
  auto& edge = dynamic_cast<edge::Edge&>(*cluster.get_edges().front()->node);
  edge.set_draining(true);
  cluster.run_for(5s);
  EXPECT_TRUE(edge.is_drained());
}

}  // namespace
}  // namespace fogrelay::player
