// Open bugs of a leader that is cut off across `end-match`. See journal/late-match-end.md.
#include <gtest/gtest-spi.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

// The edges lose the leader 2 s before `end-match`.
struct LeaderOutage {
  Duration duration{};              // From that command until the leader returns.
  Duration control_delay = 1500ms;  // From the leader's return until all servers have the controls.
  bool has_next_match = false;      // `start-match` reaches the edges as the leader returns.
  bool has_edge_without_control = false;  // The second edge gets the controls with the leader.
};

struct PlaybackLog {
  int played_count = 0;
  int skipped_count = 0;
  [[nodiscard]] int get_released_count() const { return played_count + skipped_count; }
};

class LateLeaderTest : public testing::Test {
 protected:
  static constexpr Duration match_duration = 10s;

  // The result is the number of chunks that a viewer plays if no server misses `end-match`.
  static int count_match_chunks() {
    SmallCluster cluster{{}, 80, 0, 2};
    const TestNode& player = cluster.add_player();
    cluster.run_for(match_duration);
    cluster.advance_match("main", 1);
    cluster.run_for(4s);
    return player.played_count;
  }

  // The result is the log of a viewer whose token admits it to no later match.
  static PlaybackLog run_outage(const LeaderOutage& outage) {
    SmallCluster cluster{{}, 80, 0, 2};
    cluster.set_token_lifetime("expiring", 3s);
    const TestNode& player = cluster.add_viewer("", "expiring");
    const auto send_control = [&](std::uint32_t serial) {
      cluster.set_edge_serial(*cluster.get_edges().front(), serial);
      if (!outage.has_edge_without_control) cluster.set_edge_serials(serial);
    };
    cluster.run_for(match_duration - 2s);
    const Address leader_address = cluster.get_nodes().front().address;
    for (TestNode* edge : cluster.get_edges()) {
      edge->filter_datagram = [&](const Address& source, Bytes&) {
        return source != leader_address;
      };
    }
    cluster.run_for(2s);
    const TimePoint command_time = cluster.get_time();
    send_control(1);
    cluster.run_for(outage.duration);
    EXPECT_GT(player.played_count, 100);
    EXPECT_EQ(player.skipped_count, 0);

    const std::uint32_t serial = outage.has_next_match ? 2 : 1;
    send_control(serial);
    for (TestNode* edge : cluster.get_edges()) edge->filter_datagram = nullptr;
    cluster.run_for(outage.control_delay);
    cluster.set_break_start(command_time);
    cluster.set_origin_serial(serial);
    cluster.set_edge_serials(serial);
    cluster.run_for(70s);  // It exceeds the longest interval between index queries.
    EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
    EXPECT_EQ(player.notices.contains(PlayerNotice::access_denied), outage.has_next_match);
    return {player.played_count, player.skipped_count};
  }

  const int match_chunk_count = count_match_chunks();
};

TEST_F(LateLeaderTest, OpenBugLeaderThatMissesBothCommandsCausesNoSkipOfTheBreak) {
  LeaderOutage outage{.duration = 20s, .has_next_match = true};
  const PlaybackLog expected_log = run_outage(outage);
  ASSERT_NEAR(expected_log.get_released_count(), match_chunk_count, 1);
  outage.control_delay = 5s;
  const PlaybackLog log = run_outage(outage);
  ASSERT_GE(log.get_released_count(), expected_log.get_released_count());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(log.skipped_count, expected_log.skipped_count),
                          "skipped_count");
}

// The chunk that is open at the command may belong to the match.
TEST_F(LateLeaderTest, OpenBugExpiredViewerPlaysOnlyItsMatchIfTheLeaderMissesBothCommands) {
  LeaderOutage outage{.duration = 1s, .has_next_match = true};
  ASSERT_NEAR(run_outage(outage).get_released_count(), match_chunk_count, 1);
  outage.control_delay = 5s;
  const PlaybackLog log = run_outage(outage);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(log.played_count, match_chunk_count + 1), "played_count");
}

TEST_F(LateLeaderTest, OpenBugEdgeWithoutTheControlAddsNoChunkOfTheBreakToTheMatch) {
  LeaderOutage outage{.duration = 5s};
  const PlaybackLog expected_log = run_outage(outage);
  ASSERT_NEAR(expected_log.get_released_count(), match_chunk_count, 1);
  outage.has_edge_without_control = true;
  const PlaybackLog log = run_outage(outage);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(log.skipped_count, expected_log.skipped_count),
                          "skipped_count");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(log.played_count, match_chunk_count + 1), "played_count");
}

TEST_F(LateLeaderTest, OpenBugLastChunksAreLoggedAfterAnOutageLongerThanTheLeadersLog) {
  const PlaybackLog expected_log = run_outage({.duration = 60s});
  ASSERT_NEAR(expected_log.get_released_count(), match_chunk_count, 1);
  const PlaybackLog log = run_outage({.duration = 100s});
  ASSERT_EQ(log.played_count, expected_log.played_count);
  ASSERT_LE(log.skipped_count, expected_log.skipped_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(log.skipped_count, expected_log.skipped_count),
                          "skipped_count");
}

}  // namespace
}  // namespace fogrelay::player
