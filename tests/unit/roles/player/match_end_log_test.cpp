// A player logs every chunk of its match as played or skipped, and no chunk of the break.
#include <gmock/gmock.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::AnyOf;

bool drop_datagram(const Address& /*source*/, Bytes& /*datagram*/) { return false; }

// The parameter is the number of fog nodes.
class MatchEndLogTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    cluster.set_token_lifetime("expiring", 3s);
    players = {&cluster.add_player(), &cluster.add_player(), &cluster.add_player(),
               &cluster.add_viewer("", "expiring")};
    cluster.run_for(8s);
    // Joins at one instant may start at different keyframes, so the counts are aligned here.
    for (TestNode* player : players) {
      ASSERT_EQ(player->last_sequence, reference.last_sequence);
      ASSERT_EQ(player->skipped_count, 0);
      player->played_count = reference.played_count;
    }
  }
  void set_filter(const std::function<bool(const Address&, Bytes&)>& filter) {
    for (TestNode* player : players) player->filter_datagram = filter;
  }
  void end_match() {
    due_count = reference.played_count;
    cluster.advance_match("main", 1);
  }
  void start_match() { cluster.advance_match("main", 1); }
  void end_match_during_outage() {
    set_filter(drop_datagram);
    cluster.run_for(5s);
    end_match();
  }
  // The first edge answers 700 ms before the second.
  void end_outage() {
    set_filter([this, end_time = cluster.get_time() + 700ms](const Address& source, Bytes&) {
      return source.ip == edges[0]->address.ip || cluster.get_time() > end_time;
    });
  }
  void expect_complete_logs() {
    cluster.run_for(10s);
    for (const TestNode* player : players) {
      ASSERT_TRUE(player->notices.contains(PlayerNotice::ended));
      // One chunk may have been in flight to `reference`.
      EXPECT_THAT(player->released_count_at_end - due_count, AnyOf(0, 1));
    }
  }
  void expect_no_skips() {
    for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
  }

  SmallCluster cluster{{}, 80, GetParam(), 2};
  std::vector<TestNode*> edges = cluster.get_edges();
  const TestNode& reference = cluster.add_player();
  std::array<TestNode*, 4> players{};
  int due_count = 0;
};

TEST_P(MatchEndLogTest, OutageEndsBeforeTheDeadlineOfTheLastChunk) {
  end_match_during_outage();
  cluster.run_for(100ms);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, StreamWasRenamedInThePreviousBreak) {
  end_match();
  cluster.run_for(4s);
  cluster.rename_stream("final");
  cluster.start_origin();
  cluster.run_for(12s);
  const TestNode& player = *players[0];
  const int initial_difference =
      player.played_count + player.skipped_count - reference.played_count;
  ASSERT_GT(reference.played_count, due_count + 20);
  set_filter(drop_datagram);
  cluster.run_for(5s);
  due_count = reference.played_count + initial_difference;
  cluster.advance_match("final", 1);
  end_outage();
  cluster.run_for(10s);
  EXPECT_THAT(player.released_count_at_end - due_count, AnyOf(0, 1));
}

TEST_P(MatchEndLogTest, StreamIsRenamedWithoutABreak) {
  set_filter(drop_datagram);
  cluster.run_for(5s);
  due_count = reference.played_count;
  cluster.rename_stream("final");
  cluster.start_origin();
  cluster.run_for(5s);
  end_outage();
  expect_complete_logs();
  EXPECT_GT(reference.played_count, due_count + 20);
  EXPECT_EQ(reference.skipped_count, 0);
}

TEST_P(MatchEndLogTest, AllEdgesRestartedJustBeforeTheEnd) {
  set_filter(drop_datagram);
  cluster.run_for(5s);
  cluster.restart_edges();
  cluster.run_for(500ms);
  end_match();
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, RestartedEdgesLocateTheEndOfAStoppedStream) {
  set_filter(drop_datagram);
  cluster.run_for(4s);
  cluster.stop_input();
  cluster.run_for(1s);
  cluster.restart_edges();
  cluster.run_for(100ms);
  due_count = reference.played_count;
  cluster.advance_match("main", 1);
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

// journal/bugs/match-end-lost-with-leader-and-all-edges.md
TEST_P(MatchEndLogTest, AllServersRestartedJustBeforeTheEnd) {
  set_filter(drop_datagram);
  cluster.run_for(5s);
  cluster.start_origin();
  cluster.restart_edges();
  end_match();
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, AllEdgesLostTheirDisksAfterTheEnd) {
  end_match_during_outage();
  cluster.run_for(3s);
  for (const std::uint32_t index : {0, 1}) cluster.erase_saved_index(index);
  cluster.restart_edges();
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, FirstEdgeRestartedAfterTheEnd) {
  end_match_during_outage();
  cluster.erase_saved_index(0);
  cluster.restart_edge(0);
  cluster.run_for(7s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, AllEdgesRestartedAfterTheEnd) {
  end_match_during_outage();
  cluster.restart_edges();
  cluster.run_for(7s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, AllEdgesRestartedAtTheStartOfTheNextMatch) {
  end_match_during_outage();
  cluster.run_for(3s);
  cluster.restart_edges();
  start_match();
  cluster.run_for(4s);
  end_outage();
  const TestNode& new_player = cluster.add_player();
  expect_complete_logs();
  cluster.run_for(10s);
  EXPECT_GT(new_player.played_count, 0);
  EXPECT_FALSE(new_player.notices.contains(PlayerNotice::ended));
}

TEST_P(MatchEndLogTest, FirstEdgeAppliedTheEndLate) {
  set_filter(drop_datagram);
  cluster.run_for(3s);
  due_count = reference.played_count;
  cluster.advance_match("main", 1);
  cluster.set_edge_serial(*edges[0], 0);
  cluster.run_for(5s);
  cluster.set_edge_serial(*edges[0], 1);
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, OutageSpansABreak) {
  end_match_during_outage();
  cluster.run_for(5s);
  start_match();
  cluster.run_for(2s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, OutageSpansABreakWithoutInput) {
  set_filter(drop_datagram);
  cluster.run_for(4s);
  cluster.stop_input();
  cluster.run_for(1s);
  end_match();
  cluster.run_for(3s);
  start_match();
  cluster.start_input();
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, OutageSpansABreakBetweenTwoChunks) {
  end_match_during_outage();
  start_match();
  cluster.run_for(4s);
  end_outage();
  expect_complete_logs();
}

TEST_P(MatchEndLogTest, MatchGoesOnUntilTheOriginGetsBothRequests) {
  for (const std::uint32_t serial : {1, 2}) {
    cluster.set_edge_serials(serial);
    cluster.run_for(3s);
  }
  const TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  EXPECT_FALSE(reference.notices.contains(PlayerNotice::ended));
  due_count = reference.played_count;
  cluster.set_origin_serial(2);
  expect_complete_logs();
  EXPECT_GT(player.played_count, 100);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::ended));
}

TEST_P(MatchEndLogTest, OutageSpansTwoBreaksAndTheGracePeriod) {
  end_match_during_outage();
  const int first_due_count = due_count;
  cluster.run_for(8s);
  start_match();
  cluster.run_for(8s);
  end_match();
  cluster.run_for(8s);
  start_match();
  end_outage();
  due_count = first_due_count;
  expect_complete_logs();
  for (TestNode* player : players) player->played_count = 0;
  cluster.run_for(5s);
  for (const TestNode* player : players)
    EXPECT_EQ(player->played_count > 50, player != players.back());
}

TEST_P(MatchEndLogTest, PlayerWithoutEdgesSkipsNoChunkOfTheBreak) {
  end_match();
  cluster.run_for(60ms);
  set_filter([&](const Address& source, Bytes&) { return !cluster.is_edge(source); });
  cluster.run_for(8s);
  set_filter(nullptr);
  expect_complete_logs();
  expect_no_skips();
}

TEST_P(MatchEndLogTest, PlayerWithoutEdgesSkipsNoChunkAfterAnOriginRestartInTheBreak) {
  end_match();
  cluster.run_for(60ms);
  set_filter([&](const Address& source, Bytes&) { return !cluster.is_edge(source); });
  cluster.run_for(500ms);
  cluster.start_origin();
  cluster.run_for(8s);
  set_filter(nullptr);
  expect_complete_logs();
  expect_no_skips();
}

TEST_P(MatchEndLogTest, LostStripesOfTheLastChunksAreRepaired) {
  set_filter([](const Address&, Bytes& datagram) { return !parse_stripe_packet(datagram); });
  cluster.run_for(150ms);
  end_match();
  cluster.run_for(500ms);
  set_filter(nullptr);
  expect_complete_logs();
  expect_no_skips();
}

TEST_P(MatchEndLogTest, OriginAppliedTheEndBeforeTheEdges) {
  due_count = reference.played_count;
  cluster.advance_match("main", 1);
  // No status delivers the key of the break.
  set_filter([&](const Address& source, Bytes& datagram) {
    return !cluster.is_edge(source) || parse_stripe_packet(datagram);
  });
  cluster.run_for(200ms);
  cluster.set_edge_serials(1);
  cluster.run_for(20ms);
  set_filter(nullptr);
  expect_complete_logs();
  expect_no_skips();
}

// The outage starts 2 s before a break of 8 s.
TEST_P(MatchEndLogTest, EdgesAreIsolatedForAWholeBreak) {
  const auto count_released_chunks = [](Duration outage_duration) {
    SmallCluster isolated{{}, 80, GetParam(), 2};
    const TestNode& player = isolated.add_player();
    isolated.run_for(8s);
    const TimePoint outage_end_time = isolated.get_time() + outage_duration;
    for (TestNode* edge : isolated.get_edges()) {
      edge->filter_datagram = [&](const Address& source, Bytes&) {
        return source != isolated.get_nodes().front().address ||
               isolated.get_time() >= outage_end_time;
      };
    }
    isolated.run_for(2s);
    isolated.advance_match("main", 1);
    isolated.run_for(8s);
    const int played_count = player.played_count;
    isolated.advance_match("main", 1);
    isolated.run_for(12s);
    EXPECT_GT(player.played_count, played_count);
    EXPECT_EQ(player.released_count_at_end, played_count + player.skipped_count);
    return player.released_count_at_end;
  };
  const int expected_count = count_released_chunks(0s);
  EXPECT_EQ(count_released_chunks(3s), expected_count);
  EXPECT_EQ(count_released_chunks(11s), expected_count);
}

// The edges' index goes from the first match to the second break in one step.
TEST_P(MatchEndLogTest, EdgesAreIsolatedUntilTheSecondBreak) {
  const auto count_released_chunks = [](bool has_outage) {
    SmallCluster isolated{{}, 80, GetParam(), 2};
    const TestNode& player = isolated.add_player();
    isolated.run_for(8s);
    const TimePoint outage_end_time = isolated.get_time() + (has_outage ? 6200ms : 0ms);
    for (TestNode* edge : isolated.get_edges()) {
      edge->filter_datagram = [&](const Address& source, Bytes&) {
        return source != isolated.get_nodes().front().address ||
               isolated.get_time() >= outage_end_time;
      };
    }
    isolated.run_for(1s);
    isolated.advance_match("main", 1);
    isolated.run_for(4500ms);
    const int first_match_count = player.played_count;
    isolated.advance_match("main", 1);
    isolated.run_for(500ms);
    isolated.advance_match("main", 1);
    isolated.run_for(10s);
    return has_outage ? player.played_count + player.skipped_count : first_match_count;
  };
  EXPECT_EQ(count_released_chunks(true), count_released_chunks(false));
}

class IsolatedMatchBoundaryTest : public testing::Test {
 protected:
  void isolate_edges(Duration duration) {
    for (TestNode* edge : cluster.get_edges()) {
      edge->filter_datagram = [this, end_time = cluster.get_time() + duration](
                                  const Address& source, Bytes&) {
        return source != cluster.get_nodes().front().address || cluster.get_time() >= end_time;
      };
    }
  }

  SmallCluster cluster{{}, 80, 0, 2};
};

TEST_F(IsolatedMatchBoundaryTest, EndedFollowsTheLastSkips) {
  const TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  isolate_edges(6s);
  cluster.run_for(2s);
  cluster.advance_match("main", 1);
  cluster.run_for(10s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_GT(player.skipped_count, 30);
  cluster.run_for(10s);
  EXPECT_EQ(player.released_count_at_end, player.played_count + player.skipped_count);
}

TEST_F(IsolatedMatchBoundaryTest, EndedWaitsForTheRecord) {
  const TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  isolate_edges(1min);
  cluster.run_for(2s);
  cluster.advance_match("main", 1);
  cluster.run_for(57s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
  EXPECT_FALSE(player.notices.contains(PlayerNotice::ended));
  EXPECT_EQ(player.skipped_count, 0);
  cluster.run_for(4s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
}

TEST_F(IsolatedMatchBoundaryTest, JoinJustAfterStartMatchSkipsNoChunkOfTheBreak) {
  cluster.run_for(4s);
  cluster.advance_match("main", 1);
  cluster.run_for(4s);
  isolate_edges(4s);
  cluster.run_for(600ms);
  cluster.advance_match("main", 1);
  const TestNode& player = cluster.add_player();
  cluster.run_for(12s);
  EXPECT_GT(player.played_count, 50);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(EndedMatchKeyTest, PlayerGetsTheKeyOfItsLastChunks) {
  SmallCluster cluster{{.key_rotation_interval = 1s}, 80, 24};
  const TestNode& reference = cluster.add_player();
  TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    return !cluster.is_edge(source) || is_stripe_packet(datagram);
  };
  for (int count = 0; count < 40 && player.played_count + 8 > reference.played_count; ++count)
    cluster.run_for(100ms);
  ASSERT_LE(player.played_count + 8, reference.played_count);
  cluster.advance_match("main", 1);
  cluster.run_for(100ms);
  player.filter_datagram = nullptr;
  cluster.run_for(5s);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_EQ(player.played_count, reference.played_count);
}

// The origin restarts during a player's outage, which ends only for fog nodes, and too late for the
// first chunk of the new epoch. Returns the number of chunks that the player does not log.
int count_unlogged_chunks(bool drops_index_records) {
  constexpr std::size_t max_size_without_records = 128;  // Of a subscription_status packet.
  SmallCluster cluster{{}, 80, 24, 2};
  const TestNode& reference = cluster.add_player();
  TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  EXPECT_EQ(player.played_count, reference.played_count);
  player.filter_datagram = drop_datagram;
  cluster.run_for(1s);
  cluster.start_origin();
  cluster.run_for(4s);
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const bool has_index_records = has_packet_type(datagram, PacketType::subscription_status) &&
                                   datagram.size() > max_size_without_records;
    return !cluster.is_edge(source) && !(drops_index_records && has_index_records);
  };
  const int played_count = player.played_count;
  cluster.run_for(3s);
  cluster.stop_input();
  cluster.run_for(4s);
  EXPECT_GT(player.skipped_count, 0);
  EXPECT_GT(player.played_count, played_count + 18);  // The new epoch has the same content key.
  return reference.played_count + reference.skipped_count - player.played_count -
         player.skipped_count;
}

TEST(RelayedIndexTest, PlayerWithoutEdgesLogsTheEndOfAnEpochThatFogNodesName) {
  EXPECT_EQ(count_unlogged_chunks(/*drops_index_records=*/false), 0);
  // Only the relayed records name the chunks of the old epoch's last second.
  EXPECT_GE(count_unlogged_chunks(/*drops_index_records=*/true), 15);
}

TEST(NextMatchGapTest, OriginRestartInABreakWithoutInputCausesNoGap) {
  SmallCluster cluster{{}, 80, 0};
  cluster.run_for(4s);
  cluster.advance_match("main", 1);
  cluster.run_for(2s);
  cluster.stop_input();
  cluster.run_for(2s);
  cluster.start_origin();
  cluster.run_for(4s);
  cluster.advance_match("main", 1);
  const TestNode& player = cluster.add_player();
  cluster.run_for(6s);
  cluster.start_input();
  cluster.run_for(4s);
  EXPECT_GT(player.played_count, 30);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::gap));
}

INSTANTIATE_TEST_SUITE_P(FogNodeCounts, MatchEndLogTest, testing::Values(0, 24));

}  // namespace
}  // namespace fogrelay::player
