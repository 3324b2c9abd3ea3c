// Each expectation here is expected to fail. journal/bugs/ describes the bugs.
#include <gtest/gtest-spi.h>

#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

// journal/bugs/viewers-skip-on-sufficient-lines.md
TEST(OpenPlayerBugTest, DistantViewerWithAShortQueueSkipsNothing) {
  SmallCluster cluster{{}, 50, 0};
  TestNode& player = cluster.add_player(true);
  player.access_delay = 200ms;
  set_downlink(player, 10);
  player.max_queue_delay = 6ms;
  cluster.run_for(15s);
  ASSERT_GT(player.played_count + player.skipped_count, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(player.skipped_count, 0), "skipped_count");
}

// journal/bugs/small-edges-admit-nobody.md
TEST(OpenPlayerBugTest, EdgesThatCarryAStreamOnlyTogetherAdmitAViewer) {
  SmallCluster cluster{{}, 4, 0, 4};
  const TestNode& player = cluster.add_player();
  cluster.run_for(30s);
  ASSERT_FALSE(player.notices.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(player.played_count, 0), "played_count");
}

}  // namespace
}  // namespace fogrelay::player
