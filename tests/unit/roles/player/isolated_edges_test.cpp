// `end-match` while the edges reach neither the origin nor the players.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

// journal/bugs/isolated-edges-let-players-see-the-break.md
TEST(IsolatedEdgesTest, OpenBugPlayerPlaysNoChunkOfTheBreak) {
  SmallCluster cluster{{}, 80, 24, 2};
  const TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  const TimePoint outage_end_time = cluster.get_time() + 3s;
  for (TestNode* edge : cluster.get_edges()) {
    // The player's next update arrives 1 s after the feeds have resumed.
    edge->filter_datagram = [&](const Address& source, Bytes&) {
      return cluster.get_time() > outage_end_time + (source.ip == player.address.ip ? 1s : 0s);
    };
  }
  cluster.run_for(500ms);
  const int due_count = player.played_count;
  ASSERT_GT(due_count, 0);
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_ended_streams({"main"});
  cluster.run_for(outage_end_time - cluster.get_time());
  cluster.advance_match("main", 1);  // The origin gets the control from an edge.
  cluster.run_for(8s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  constexpr int chunks_per_second = 20;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(player.played_count, due_count + chunks_per_second),
                          "played_count");
}

}  // namespace
}  // namespace fogrelay::player
