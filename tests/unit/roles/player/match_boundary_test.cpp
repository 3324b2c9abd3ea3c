// A player's log when a node learns late, or never, where a match has ended.
#include <gtest/gtest.h>

#include "small_cluster.h"
#include "wire/index_query.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

class MatchBoundaryTest : public testing::Test {
 protected:
  // The result is the number of chunks that a player releases in the first `duration`.
  static int count_chunks(Duration duration) {
    SmallCluster reference_cluster{{}, 80, 0, 2};
    const TestNode& reference = reference_cluster.add_player();
    reference_cluster.run_for(duration);
    reference_cluster.advance_match("main", 1);
    reference_cluster.run_for(4s);
    return reference.played_count;
  }
  [[nodiscard]] bool is_origin(const Address& address) {
    return address == cluster.get_nodes().front().address;
  }
  void set_edges_isolated(bool is_isolated) {
    for (TestNode* edge : cluster.get_edges()) {
      edge->filter_datagram = [this, is_isolated](const Address& source, Bytes&) {
        return !is_isolated || !is_origin(source);
      };
    }
  }
  // The edges reach no origin from 8 s on, and the match ends at 10 s.
  void end_match_while_edges_are_isolated(const TestNode& player) {
    cluster.run_for(8s);
    set_edges_isolated(true);
    cluster.run_for(2s);
    cluster.advance_match("main", 1);
    cluster.run_for(8s);
    EXPECT_FALSE(player.notices.contains(PlayerNotice::ended));
    EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
    EXPECT_EQ(player.skipped_count, 0);
  }

  SmallCluster cluster{{}, 80, 0, 2};
};

TEST_F(MatchBoundaryTest, ExpiredViewerLogsTheLastChunksOfItsMatchBeforeItsDenial) {
  cluster.set_token_lifetime("expiring", 3s);
  const TestNode& player = cluster.add_viewer("", "expiring");
  end_match_while_edges_are_isolated(player);
  cluster.advance_match("main", 1);
  cluster.run_for(20s);
  ASSERT_EQ(player.skipped_count, 0);
  set_edges_isolated(false);
  cluster.run_for(3s);
  EXPECT_EQ(player.released_count_at_end, count_chunks(10s));
  cluster.run_for(10s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::access_denied));
  EXPECT_EQ(player.played_count + player.skipped_count, player.released_count_at_end);
}

TEST_F(MatchBoundaryTest, PlayerLogsTheLastChunksBeforeItsNextSessionStarts) {
  std::vector<const TestNode*> players;
  for (int count = 0; count < 8; ++count) players.push_back(&cluster.add_player());
  end_match_while_edges_are_isolated(*players.front());
  set_edges_isolated(false);
  cluster.run_for(3500ms);  // A session starts up to 5 s after the previous one.
  for (const TestNode* player : players) EXPECT_GT(player->skipped_count, 30);
}

TEST_F(MatchBoundaryTest, GapBecomesSkipsWhenTheEdgesGetTheEndAfterTenMinutes) {
  cluster.set_token_lifetime("expiring", 3s);
  const TestNode& player = cluster.add_viewer("", "expiring");
  end_match_while_edges_are_isolated(player);
  cluster.advance_match("main", 1);
  cluster.run_for(10min);
  int query_count = 0;
  cluster.get_edges().front()->filter_datagram = [&](const Address& source, Bytes& datagram) {
    query_count += has_packet_type(datagram, PacketType::index_query) ? 1 : 0;
    return !is_origin(source);
  };
  cluster.run_for(1min);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_LE(query_count, 4);
  set_edges_isolated(false);
  cluster.run_for(5s);
  EXPECT_EQ(player.released_count_at_end, count_chunks(10s));
}

TEST_F(MatchBoundaryTest, EdgeThatLacksTheControlAndTheEndRecordNamesNoChunkOfTheBreak) {
  const TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  for (TestNode* edge : cluster.get_edges()) {
    edge->filter_datagram = [this](const Address& source, Bytes& datagram) {
      constexpr std::size_t min_size_with_record = 150;  // Above a status and a grant of keys.
      return !is_origin(source) || is_stripe_packet(datagram) ||
             datagram.size() < min_size_with_record;
    };
  }
  cluster.set_origin_serial(1);
  cluster.run_for(5s);
  set_edges_isolated(false);
  cluster.run_for(5s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_EQ(player.skipped_count, 0);
}

TEST_F(MatchBoundaryTest, PlayerPlaysALastChunkThatArrivesOver2SecondsAfterTheReport) {
  TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  // The edges get the request and lose the origin, which gets it 1.5 s later.
  set_edges_isolated(true);
  cluster.set_edge_serials(1);
  cluster.run_for(1500ms);
  cluster.set_origin_serial(1);
  const int played_count = player.played_count;
  cluster.run_for(1100ms);
  ASSERT_FALSE(player.notices.contains(PlayerNotice::ended));
  set_edges_isolated(false);
  cluster.run_for(6s);
  EXPECT_GT(player.played_count, played_count);
  EXPECT_EQ(player.released_count_at_end, count_chunks(9500ms));
}

TEST_F(MatchBoundaryTest, UnsolicitedStatusNamesNoChunkOfTheBreak) {
  SmallCluster own_cluster{{}, 20, 0};
  std::vector<TestNode*> players;
  for (int count = 0; count < 3; ++count) players.push_back(&own_cluster.add_player());
  own_cluster.run_for(8s);
  TestNode& edge = *own_cluster.get_edges().front();
  edge.filter_datagram = [&](const Address& source, Bytes&) {
    return source == own_cluster.get_nodes().front().address;
  };
  const SequenceNumber last_sequence = players.front()->last_sequence;
  own_cluster.advance_match("main", 1);
  own_cluster.run_for(1s);
  int status_count = 0;
  edge.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status == nullptr) return;
    ++status_count;
    EXPECT_LE(status->latest_sequence, last_sequence.get_next());
  };
  own_cluster.set_input_rate_ratio(2);  // The overloaded edge asks its players to move.
  own_cluster.run_for(4s);
  EXPECT_GT(status_count, 0);
}

TEST_F(MatchBoundaryTest, PlayerThatAwaitsItsFirstKeyframeLogsTheNamedChunks) {
  cluster.set_keyframe_interval(1h);
  cluster.run_for(4s);
  TestNode& player = cluster.add_player();
  // A stripe would start playback too.
  const auto drop_stripes = [](const Address&, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  player.filter_datagram = drop_stripes;
  cluster.run_for(200ms);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::admitted));
  ASSERT_EQ(player.played_count, 0);
  player.filter_datagram = [](const Address&, Bytes&) { return false; };
  cluster.set_keyframe_interval(1s);
  cluster.run_for(2s);
  cluster.advance_match("main", 1);
  cluster.run_for(3s);
  player.filter_datagram = drop_stripes;
  cluster.run_for(10s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_GT(player.released_count_at_end, 18);
}

// Updates from before the admission name no match, and reach the edge after a short break.
TEST_F(MatchBoundaryTest, SessionTakesNothingOfTheNextMatch) {
  SmallCluster own_cluster{{}, 80, 0};
  own_cluster.set_keyframe_interval(1h);  // The session has no start in its own match.
  own_cluster.run_for(4s);
  TestNode& edge = *own_cluster.get_edges().front();
  TestNode& player = own_cluster.add_player();
  // The player's packets stop at the edge's first admission, until the next match has chunks.
  bool is_admitted = false;
  std::vector<Bytes> held_datagrams;
  edge.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    is_admitted |= status != nullptr && status->is_admitted;
  };
  edge.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (source != player.address || !is_admitted) return true;
    if (!player.notices.contains(PlayerNotice::admitted)) held_datagrams.push_back(datagram);
    return false;
  };
  player.access_delay = 250ms;
  while (!player.notices.contains(PlayerNotice::admitted)) own_cluster.run_for(1ms);
  own_cluster.advance_match("main", 2);
  own_cluster.set_keyframe_interval(100ms);
  own_cluster.run_for(1s);
  edge.filter_datagram = nullptr;
  for (const Bytes& datagram : held_datagrams)
    edge.node->handle_datagram(own_cluster.get_time(), player.address, datagram);
  SequenceNumber match_end;
  int next_match_status_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status == nullptr) return;
    next_match_status_count += status->is_admitted && status->match && status->match->serial == 2;
    if (status->stream_error == StreamError::ended)
      match_end = std::max(match_end, status->latest_sequence);
  };
  for (int step = 0; step < 1000 && !player.notices.contains(PlayerNotice::ended); ++step)
    own_cluster.run_for(10ms);
  ASSERT_GT(next_match_status_count, 0);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_LE(player.last_sequence, match_end);
  EXPECT_LE(player.played_count + player.skipped_count, 8);  // The chunks of 0.4 s.
}

}  // namespace
}  // namespace fogrelay::player
