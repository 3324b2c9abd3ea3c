// An edge counts each chunk that its player has played or skipped once.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "small_cluster.h"
#include "support/metric_map.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

TEST(PlaybackCountTest, LostUpdatesAndRepliesDoNotChangeTheEdgesCounts) {
  SmallCluster cluster{{}, 100, 0};
  TestNode& player = cluster.add_player(true);
  TestNode& edge = *cluster.get_edges().front();
  cluster.run_for(3s);
  Random random{expand_test_seed(1)};
  edge.filter_datagram = [&](const Address& source, Bytes&) {
    return source.ip != player.address.ip || random.generate_fraction() > 0.3;
  };
  player.filter_datagram = [&](const Address&, Bytes& datagram) {
    return !is_stripe_packet(datagram) && random.generate_fraction() > 0.3;
  };
  cluster.run_for(15s);
  edge.filter_datagram = player.filter_datagram = {};
  cluster.run_for(5s);
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(4s);
  MetricMap metrics;
  edge.node->collect_metrics(metrics);
  ASSERT_GT(player.skipped_count, 100);
  EXPECT_EQ(metrics.values["edge_player_skipped_chunks_total"], player.skipped_count);
  EXPECT_EQ(metrics.values["edge_player_played_chunks_total"], player.played_count);
}

double get_played_count(const TestNode* edge) {
  MetricMap metrics;
  edge->node->collect_metrics(metrics);
  return metrics.values["edge_player_played_chunks_total"];
}

// Blocks one direction between a player and its home edge permanently. Returns the played chunks
// minus those that the edges have counted.
double count_unreported_chunks(bool are_updates_dropped) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(5s);
  const auto& edges = cluster.get_edges();
  TestNode* sender = std::ranges::max(edges, {}, get_played_count);
  TestNode* receiver = &player;
  if (are_updates_dropped) std::swap(sender, receiver);
  receiver->filter_datagram = [sender](const Address& source, Bytes&) {
    return source.ip != sender->address.ip;
  };
  cluster.run_for(15s);
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(4s);
  EXPECT_GT(std::min(get_played_count(edges[0]), get_played_count(edges[1])), 0);
  return player.played_count - get_played_count(edges[0]) - get_played_count(edges[1]);
}

TEST(PlaybackCountTest, NewHomeEdgeDoesNotCountChunksWhoseRepliesWereLost) {
  EXPECT_EQ(count_unreported_chunks(/*are_updates_dropped=*/false), 0);
}

// journal/bugs/counts-lost-with-home-edge.md
TEST(PlaybackCountTest, OpenBugNewHomeEdgeCountsChunksWhoseUpdatesWereLost) {
  const double unreported_count = count_unreported_chunks(/*are_updates_dropped=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreported_count, 0), "unreported_count");
}

TEST(PlaybackCountTest, PlayerThatExitsDuringATcpHandshakeReportsItsSkips) {
  SmallCluster cluster{{}, 100, 0};
  TestNode& player = cluster.add_player(true);
  TestNode& edge = *cluster.get_edges().front();
  cluster.run_for(3s);
  // The path MTU makes the player change to TCP, which is blocked.
  edge.filter_datagram = [](const Address& source, Bytes&) {
    return source.transport == Transport::udp;
  };
  player.filter_datagram = [](const Address&, Bytes& datagram) { return datagram.size() < 272; };
  cluster.run_for(4s);
  cluster.remove_player(player);
  cluster.run_for(1s);
  MetricMap metrics;
  edge.node->collect_metrics(metrics);
  ASSERT_GT(player.skipped_count, 0);
  EXPECT_EQ(metrics.values["edge_player_skipped_chunks_total"], player.skipped_count);
  EXPECT_EQ(metrics.values["edge_player_played_chunks_total"], player.played_count);
}

// journal/bugs/counts-lost-with-home-edge.md
TEST(PlaybackCountTest, OpenBugRestartedEdgeDoesNotCountChunksWhoseRepliesWereLost) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(5s);
  const auto& edges = cluster.get_edges();
  const std::size_t home_index = get_played_count(edges[0]) > 0 ? 0 : 1;
  const auto drop_replies = [&](const TestNode* edge) {
    player.filter_datagram = [edge](const Address& source, Bytes&) {
      return source.ip != edge->address.ip;
    };
    cluster.run_for(8s);
  };
  drop_replies(edges[home_index]);
  double excess_count = get_played_count(edges[home_index]);
  cluster.restart_edge(home_index);
  drop_replies(edges[1 - home_index]);
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(4s);
  excess_count += get_played_count(edges[0]) + get_played_count(edges[1]) - player.played_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(excess_count, 0), "excess_count");
}

// The parameter is the time from the end of an outage until end-match.
class FinalCountTest : public testing::TestWithParam<Duration> {};

TEST_P(FinalCountTest, EdgesCountTheLastChunksOfAMatch) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  player.filter_datagram = [&, end_time = cluster.get_time() + 8s](const Address&, Bytes&) {
    return cluster.get_time() > end_time;
  };
  cluster.run_for(8s + GetParam());
  cluster.advance_match("main", 1);
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_ended_streams({"main"});
  cluster.run_for(12s);
  double played_count = 0;
  double skipped_count = 0;
  for (TestNode* edge : cluster.get_edges()) {
    MetricMap metrics;
    edge->node->collect_metrics(metrics);
    played_count += metrics.values["edge_player_played_chunks_total"];
    skipped_count += metrics.values["edge_player_skipped_chunks_total"];
  }
  ASSERT_GT(player.skipped_count, 50);
  EXPECT_EQ(skipped_count, player.skipped_count);
  EXPECT_EQ(played_count, player.played_count);
}

INSTANTIATE_TEST_SUITE_P(Outages, FinalCountTest, testing::Values(-2s, 300ms, 5s));

}  // namespace
}  // namespace fogrelay::player
