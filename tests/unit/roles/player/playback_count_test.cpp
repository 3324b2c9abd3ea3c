// The edges count each chunk that a player has played or skipped once.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "apps/sessions/session_store.h"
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

// The session records of two edges, as `fogrelay sessions` merges them.
class SessionCountTest : public testing::Test {
 protected:
  SessionCountTest() {
    cluster.observe_player = [this](std::uint32_t site_id, const edge::PlayerSample& sample) {
      viewer_id = sample.viewer_id;
      stores.at(site_id).record_sample(cluster.get_time().time_since_epoch(), sample);
    };
    cluster.run_for(5s);
    home_index = get_played_count(edges[0]) > 0 ? 0 : 1;
  }
  static void block_path(const TestNode& sender, TestNode& receiver) {
    receiver.filter_datagram = [&sender](const Address& source, Bytes&) {
      return source.ip != sender.address.ip;
    };
  }
  void expect_exact_records() {
    cluster.set_stopped_track(SmallCluster::track_id);
    cluster.run_for(4s);
    EXPECT_GT(std::min(get_played_count(edges[0]), get_played_count(edges[1])), 0);
    nlohmann::json records = nlohmann::json::array();
    for (sessions::SessionStore& store : stores) {
      for (const nlohmann::json& record : store.find_records(viewer_id, 0, 10))
        records.push_back(record);
    }
    sessions::merge_counts(records);
    int played_count = 0;
    int skipped_count = 0;
    for (const nlohmann::json& record : records) {
      played_count += record.at("played").get<int>();
      for (const int count : record.at("skipped")) skipped_count += count;
    }
    EXPECT_EQ(played_count, player.played_count);
    EXPECT_EQ(skipped_count, player.skipped_count);
  }

  // They are never written.
  std::array<sessions::SessionStore, 2> stores{{{"absent", {}}, {"absent", {}}}};
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  std::vector<TestNode*> edges = cluster.get_edges();
  std::size_t home_index = 0;
  std::uint64_t viewer_id = 0;
};

TEST_F(SessionCountTest, NewHomeEdgeDoesNotCountChunksWhoseRepliesWereLost) {
  block_path(*edges[home_index], player);
  cluster.run_for(15s);
  expect_exact_records();
  EXPECT_EQ(get_played_count(edges[0]) + get_played_count(edges[1]), player.played_count);
}

TEST_F(SessionCountTest, NewHomeEdgeCountsChunksWhoseUpdatesWereLost) {
  block_path(player, *edges[home_index]);
  cluster.run_for(15s);
  expect_exact_records();
}

TEST_F(SessionCountTest, RestartedEdgeDoesNotCountChunksWhoseRepliesWereLost) {
  block_path(*edges[home_index], player);
  cluster.run_for(8s);
  cluster.restart_edge(home_index);
  block_path(*edges[1 - home_index], player);
  cluster.run_for(8s);
  expect_exact_records();
}

TEST_F(SessionCountTest, RandomOutagesOfEitherDirectionChangeNoCount) {
  Random random{expand_test_seed(1)};
  for (int round = 0; round < 30; ++round) {
    TestNode& edge = *edges[random.generate_integer() % 2];
    if (random.generate_fraction() < 0.5) {
      block_path(edge, player);
    } else {
      block_path(player, edge);
    }
    cluster.run_for(scale_duration(6s, random.generate_fraction()));
    if (round % 2 == 1)
      edges[0]->filter_datagram = edges[1]->filter_datagram = player.filter_datagram = {};
    if (round == 6 || round == 13) cluster.restart_edge(round % 2);
  }
  cluster.run_for(10s);
  ASSERT_GT(player.skipped_count, 0);
  expect_exact_records();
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
