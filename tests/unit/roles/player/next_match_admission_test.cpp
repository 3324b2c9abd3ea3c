// An admission ends with its match, so the previous audience joins the next one like new viewers.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

edge::Edge& get_edge(TestNode* node) { return dynamic_cast<edge::Edge&>(*node->node); }

void run_break(SmallCluster& cluster, Duration duration) {
  cluster.advance_match("main", 1);
  cluster.run_for(duration);
  cluster.advance_match("main", 1);
}

// The parameter is the duration of the break, in ms.
class NextMatchAdmissionTest : public testing::TestWithParam<int> {};

TEST_P(NextMatchAdmissionTest, PreviousViewerIsNoRestartAndWaitsWhileJoinsAreFrozen) {
  SmallCluster cluster{{}, 40, 0};
  cluster.set_account("subscriber");
  TestNode& player = cluster.add_player();
  cluster.run_for(6s);
  ASSERT_GT(player.played_count, 0);
  get_edge(cluster.get_edges()[0]).set_joins_frozen(true);
  run_break(cluster, std::chrono::milliseconds{GetParam()});
  cluster.run_for(3s);
  player.played_count = 0;
  cluster.run_for(6s);
  EXPECT_EQ(player.played_count, 0);
  get_edge(cluster.get_edges()[0]).set_joins_frozen(false);
  cluster.run_for(4s);
  EXPECT_GT(player.played_count, 0);
}

TEST(BreakTest, WaitingPlayerSleepsBetweenItsRequests) {
  SmallCluster cluster{{}, 40, 0, 2};
  TestNode& player = cluster.add_player();
  cluster.run_for(6s);
  cluster.advance_match("main", 1);
  cluster.run_for(10s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  int tick_count = 0;
  for (int step = 0; step < 10'000; ++step) {
    tick_count += player.node->get_next_timeout() <= cluster.get_time() ? 1 : 0;
    cluster.run_for(1ms);
  }
  EXPECT_LT(tick_count, 200);
  player.played_count = 0;
  cluster.advance_match("main", 1);
  cluster.run_for(5s);
  EXPECT_GT(player.played_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Breaks, NextMatchAdmissionTest, testing::Values(200, 3000));

}  // namespace
}  // namespace fogrelay::player
