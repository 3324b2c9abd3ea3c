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

// journal/bugs/edges-isolated-for-whole-break-omit-skips.md
TEST(OpenPlayerBugTest, OpenBugEdgesIsolatedForAWholeBreakReportTheLastChunksOfTheMatch) {
  // The outage starts 2 s before a break of 8 s. Counts the match's played and skipped chunks.
  const auto count_released_chunks = [](Duration outage_duration) {
    SmallCluster cluster{{}, 80, 0, 2};
    const TestNode& player = cluster.add_player();
    const auto set_ended_streams = [&](const std::set<std::string>& names) {
      cluster.advance_match("main", 1);
      for (TestNode* edge : cluster.get_edges())
        dynamic_cast<edge::Edge&>(*edge->node).set_ended_streams(names);
    };
    cluster.run_for(8s);
    const TimePoint outage_end_time = cluster.get_time() + outage_duration;
    for (TestNode* edge : cluster.get_edges()) {
      edge->filter_datagram = [&](const Address& source, Bytes&) {
        return source != cluster.get_nodes().front().address ||
               cluster.get_time() >= outage_end_time;
      };
    }
    cluster.run_for(2s);
    set_ended_streams({"main"});
    cluster.run_for(8s);
    set_ended_streams({});
    cluster.run_for(12s);
    EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
    EXPECT_GT(player.played_count, player.released_count_at_end);
    return player.released_count_at_end;
  };
  const int expected_count = count_released_chunks(0s);
  ASSERT_GE(count_released_chunks(3s), expected_count);
  const int released_count = count_released_chunks(11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(released_count, expected_count), "released_count");
}

}  // namespace
}  // namespace fogrelay::player
