// A match ends where the leader commits the record, however late it gets the request. See
// journal/match-authority.md.
#include <gtest/gtest.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

// The edges lose the leader 2 s before they get `end-match`.
struct LeaderOutage {
  Duration duration{};                    // From that request until the leader returns.
  Duration control_delay = 1500ms;        // From the leader's return until it has the requests.
  std::uint32_t serial = 1;               // Of the last request before the leader returns.
  bool has_edge_without_request = false;  // The second edge gets the requests with the leader.
};

class LateLeaderTest : public testing::TestWithParam<LeaderOutage> {
 protected:
  static constexpr Duration request_time = 10s;

  // The result is that of a viewer whose match ends after `duration` without a fault.
  static std::pair<int, SequenceNumber> count_match_chunks(Duration duration) {
    SmallCluster cluster{{}, 80, 0, 2};
    const TestNode& player = cluster.add_player();
    cluster.run_for(duration);
    cluster.advance_match("main", 1);
    cluster.run_for(4s);
    return {player.played_count, player.last_sequence};
  }
};

TEST_P(LateLeaderTest, ExpiredViewerReleasesExactlyTheChunksBeforeTheCommit) {
  const LeaderOutage& outage = GetParam();
  SmallCluster cluster{{}, 80, 0, 2};
  cluster.set_token_lifetime("expiring", 3s);
  const TestNode& player = cluster.add_viewer("", "expiring");
  const auto send_request = [&](std::uint32_t serial) {
    cluster.set_edge_serial(*cluster.get_edges().front(), serial);
    if (!outage.has_edge_without_request) cluster.set_edge_serials(serial);
  };
  cluster.run_for(request_time - 2s);
  const Address leader_address = cluster.get_nodes().front().address;
  for (TestNode* edge : cluster.get_edges())
    edge->filter_datagram = [&](const Address& source, Bytes&) { return source != leader_address; };
  cluster.run_for(2s);
  send_request(1);
  cluster.run_for(outage.duration);
  EXPECT_GT(player.played_count, 100);
  EXPECT_EQ(player.skipped_count, 0);

  send_request(outage.serial);
  for (TestNode* edge : cluster.get_edges()) edge->filter_datagram = nullptr;
  cluster.run_for(outage.control_delay);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::ended));
  cluster.set_origin_serial(outage.serial);
  cluster.set_edge_serials(outage.serial);
  cluster.run_for(15s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_EQ(player.notices.contains(PlayerNotice::access_denied), outage.serial % 2 == 0);
  const auto [chunk_count, last_sequence] =
      count_match_chunks(request_time + outage.duration + outage.control_delay);
  EXPECT_EQ(player.released_count_at_end, chunk_count);
  EXPECT_EQ(player.played_count + player.skipped_count, chunk_count);
  EXPECT_EQ(player.last_sequence, last_sequence);
}

INSTANTIATE_TEST_SUITE_P(Outages, LateLeaderTest,
                         testing::Values(LeaderOutage{1s}, LeaderOutage{5s},
                                         LeaderOutage{5s, 1500ms, 2},
                                         // The leader misses both requests.
                                         LeaderOutage{20s, 5s, 2}, LeaderOutage{1s, 5s, 2},
                                         LeaderOutage{5s, 1500ms, 1, true},
                                         // The outage exceeds the retention of the leader's log.
                                         LeaderOutage{100s},
                                         // The leader misses five breaks.
                                         LeaderOutage{25s, 1500ms, 9}));

}  // namespace
}  // namespace fogrelay::player
