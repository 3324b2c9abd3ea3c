// A player that has missed chunks which no running server can name.
#include <gtest/gtest.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

// The parameter is the duration of the player's pause.
class OpenGapTest : public testing::TestWithParam<Duration> {};

TEST_P(OpenGapTest, PlayerLogsAGapUntilAServerNamesTheMissedChunks) {
  SmallCluster cluster{{}, 80, 0, 2};
  TestNode& player = cluster.add_player();
  const TestNode& reference = cluster.add_player();
  cluster.run_for(5s);
  player.is_frozen = true;
  const SequenceNumber played_sequence = player.last_sequence;
  cluster.run_for(GetParam());
  cluster.stop_input();
  cluster.run_for(1s);
  const std::uint64_t missed_count = reference.last_sequence.value - played_sequence.value;
  ASSERT_GT(missed_count, 20);
  cluster.shut_down_origin(0);
  cluster.restart_edges();
  player.is_frozen = false;
  cluster.run_for(10s);
  EXPECT_EQ(player.notices[PlayerNotice::gap], std::to_string(played_sequence.get_next().value));
  EXPECT_EQ(player.last_sequence, played_sequence);
  EXPECT_EQ(player.skipped_count, 0);

  cluster.start_origin();
  cluster.start_input();
  cluster.run_for(20s);
  EXPECT_GE(player.skipped_count, missed_count);
  EXPECT_EQ(player.last_sequence, reference.last_sequence);
  EXPECT_EQ(player.played_count + player.skipped_count,
            reference.played_count + reference.skipped_count);
}

INSTANTIATE_TEST_SUITE_P(Pauses, OpenGapTest, testing::Values(5s, 22s));

}  // namespace
}  // namespace fogrelay::player
