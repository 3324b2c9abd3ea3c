// `end-match` while the edges reach neither the origin nor the players.
#include <gtest/gtest.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

// The parameters are the number of fog nodes, the time from the start of the outage to `end-match`,
// and the time by which the edges reach the player later than the origin.
class IsolatedEdgesTest
    : public testing::TestWithParam<std::tuple<std::uint32_t, Duration, Duration>> {
 protected:
  void SetUp() override {
    const auto [fog_count, end_delay, player_delay] = GetParam();
    // The same input without an outage shows how many chunks precede `end-match`.
    SmallCluster reference_cluster{{}, 80, fog_count, 2};
    const TestNode& reference = reference_cluster.add_player();
    reference_cluster.run_for(8s + end_delay);
    due_count = reference.played_count;
    reference_cluster.run_for(2500ms);
    late_due_count = reference.played_count;

    cluster.run_for(8s);
    ASSERT_GT(player.played_count, 0);
    outage_end_time = cluster.get_time() + end_delay + 2500ms;
    for (TestNode* edge : cluster.get_edges()) {
      edge->filter_datagram = [this, delay = player_delay](const Address& source, Bytes&) {
        return cluster.get_time() > outage_end_time + (source.ip == player.address.ip ? delay : 0s);
      };
    }
    cluster.run_for(end_delay);
    for (TestNode* edge : cluster.get_edges())
      dynamic_cast<edge::Edge&>(*edge->node).set_ended_streams({"main"});
  }

  SmallCluster cluster{{}, 80, std::get<0>(GetParam()), 2};
  const TestNode& player = cluster.add_player();
  TimePoint outage_end_time;
  int due_count = 0;
  int late_due_count = 0;  // At outage_end_time.
};

TEST_P(IsolatedEdgesTest, PlayerReleasesExactlyTheChunksOfTheMatch) {
  cluster.advance_match("main", 1);
  cluster.run_for(12s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_GE(player.released_count_at_end, due_count);
  EXPECT_LE(player.released_count_at_end, due_count + 1);  // One chunk may have been in flight.
}

TEST_P(IsolatedEdgesTest, MatchEndsWhereAnOriginThatAppliesTheEndLateRecordsIt) {
  cluster.run_for(outage_end_time - cluster.get_time());
  cluster.advance_match("main", 1);
  cluster.run_for(10s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_GE(player.played_count + player.skipped_count, late_due_count);
  EXPECT_LE(player.played_count + player.skipped_count, late_due_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Outages, IsolatedEdgesTest,
                         testing::Combine(testing::Values(0, 24), testing::Values(500ms, 2s),
                                          testing::Values(-500ms, 1s)));

}  // namespace
}  // namespace fogrelay::player
