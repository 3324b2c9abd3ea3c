// Which waiting player an edge admits next.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

bool is_playing(SmallCluster& cluster, const TestNode& player) {
  const int played_count = player.played_count;
  cluster.run_for(1s);
  return player.played_count > played_count;
}

void set_joins_frozen(SmallCluster& cluster, bool is_frozen) {
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_joins_frozen(is_frozen);
}

// The edges return with no state, after every lease has ended.
void stop_edges_beyond_grace_period(SmallCluster& cluster) {
  for (TestNode* edge : cluster.get_edges()) edge->node.reset();
  cluster.run_for(25s);
  cluster.restart_edges();
}

TEST(JoinQueueTest, ViewerOfAStreamWithoutInputBlocksNoOtherAndIsAdmittedWithTheInput) {
  SmallCluster cluster{{}, 40, 0, 1, false, {make_track(7, 1000), make_track(3, 1000, "derby")}};
  cluster.set_stopped_track(TrackId{3});
  const TestNode& derby_viewer = cluster.add_viewer("derby", "first");
  cluster.run_for(4s);
  const TestNode& main_viewer = cluster.add_viewer("main", "second");
  cluster.run_for(4s);
  cluster.start_input();
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, main_viewer));
  EXPECT_FALSE(derby_viewer.notices.contains(PlayerNotice::admitted));
  cluster.set_stopped_track({});
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, derby_viewer));
}

TEST(JoinQueueTest, ViewerOfAStreamThatExceedsTheEdgeBlocksNoOther) {
  SmallCluster cluster{{}, 3, 0, 1, true, {make_track(7, 4000), make_track(3, 1000, "derby")}};
  set_joins_frozen(cluster, true);
  cluster.add_viewer("main", "first");
  cluster.run_for(4s);
  const TestNode& derby_viewer = cluster.add_viewer("derby", "second");
  cluster.run_for(4s);
  set_joins_frozen(cluster, false);
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, derby_viewer));
}

TEST(JoinQueueTest, ReturningViewerOfAStreamWithoutInputBlocksNoOther) {
  SmallCluster cluster{{}, 40, 0, 1, true, {make_track(7, 1000), make_track(3, 1000, "derby")}};
  const TestNode& derby_viewer = cluster.add_viewer("derby", "first");
  cluster.run_for(4s);
  ASSERT_TRUE(is_playing(cluster, derby_viewer));
  cluster.set_stopped_track(TrackId{3});
  cluster.run_for(1s);
  cluster.start_origin();
  stop_edges_beyond_grace_period(cluster);
  cluster.run_for(10s);
  const TestNode& main_viewer = cluster.add_viewer("main", "second");
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, main_viewer));
}

}  // namespace
}  // namespace fogrelay::player
