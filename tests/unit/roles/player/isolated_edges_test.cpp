// Edges that are unavailable while the input stalls, or isolated during `end-match`.
#include <gtest/gtest.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

TEST(StalledInputTest, DrainingEdgeCausesNoFloodOfUpdates) {
  SmallCluster cluster{{}, 80, 24, 2};
  TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  int update_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    update_count += std::holds_alternative<PlayerUpdate>(message) ? 1 : 0;
  };
  cluster.stop_input();
  for (const std::size_t index : {0, 1}) {
    auto& edge = dynamic_cast<edge::Edge&>(*cluster.get_edges()[index]->node);
    edge.set_draining(true);
    cluster.run_for(5s);
    edge.set_draining(false);
  }
  EXPECT_LT(update_count, 100);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::gap));
}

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
    due_last_sequence = reference.last_sequence;
    reference_cluster.run_for(2500ms);
    late_due_count = reference.played_count;
    late_last_sequence = reference.last_sequence;

    cluster.run_for(8s);
    ASSERT_GT(player.played_count, 0);
    outage_end_time = cluster.get_time() + end_delay + 2500ms;
    for (TestNode* edge : cluster.get_edges()) {
      edge->filter_datagram = [this, delay = player_delay](const Address& source, Bytes&) {
        return cluster.get_time() > outage_end_time + (source.ip == player.address.ip ? delay : 0s);
      };
    }
    cluster.run_for(end_delay);
    cluster.set_edge_serials(1);
  }

  SmallCluster cluster{{}, 80, std::get<0>(GetParam()), 2};
  const TestNode& player = cluster.add_player();
  TimePoint outage_end_time;
  int due_count = 0;
  SequenceNumber due_last_sequence;
  int late_due_count = 0;  // These two are of 2.5 s after `end-match`.
  SequenceNumber late_last_sequence;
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
  EXPECT_LE(player.last_sequence, late_last_sequence.get_next());
}

// The outage lasts beyond the deadline of the last chunk that the origin seals in the match.
TEST_P(IsolatedEdgesTest, PlayerPlaysNothingAfterEndMatchIfNoEdgeDelivers) {
  const TimePoint origin_end_time = std::exchange(outage_end_time, outage_end_time + 4s);
  cluster.run_for(origin_end_time - cluster.get_time());
  cluster.advance_match("main", 1);
  cluster.run_for(16s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_LE(player.played_count, due_count + 1);
  EXPECT_LE(player.last_sequence, due_last_sequence.get_next());
  EXPECT_GE(player.played_count + player.skipped_count, late_due_count);
  EXPECT_LE(player.played_count + player.skipped_count, late_due_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Outages, IsolatedEdgesTest,
                         testing::Combine(testing::Values(0, 24), testing::Values(500ms, 2s),
                                          testing::Values(-500ms, 1s)));

}  // namespace
}  // namespace fogrelay::player
