// An edge counts each chunk that its player has played or skipped once.
#include <gtest/gtest.h>

#include "small_cluster.h"
#include "support/metric_map.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

TEST(PlaybackCountTest, LostUpdatesAndRepliesDoNotChangeTheEdgesCounts) {
  SmallCluster cluster{{}, 100, 0};
  TestNode& player = cluster.add_player(true);
  TestNode& edge = *cluster.get_edges().front();
  cluster.run_for(3s);
  Random random{expand_test_seed(1)};
  edge.filter_datagram = [&](const Address& source, Bytes&) {
    return source.ip != player.address.ip || random.generate_fraction() > 0.3;
  };
  player.filter_datagram = [&](const Address&, Bytes& datagram) {
    return !is_stripe_packet(datagram) && random.generate_fraction() > 0.3;
  };
  cluster.run_for(15s);
  edge.filter_datagram = player.filter_datagram = {};
  cluster.run_for(5s);
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(4s);
  MetricMap metrics;
  edge.node->collect_metrics(metrics);
  ASSERT_GT(player.skipped_count, 100);
  EXPECT_EQ(metrics.values["edge_player_skipped_chunks_total"], player.skipped_count);
  EXPECT_EQ(metrics.values["edge_player_played_chunks_total"], player.played_count);
}

}  // namespace
}  // namespace fogrelay::player
