// The edges count each chunk that a player has played or skipped once.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "apps/sessions/session_store.h"
#include "apps/sessions/viewer_meter.h"
#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// The ViewerMeter of each edge of a cluster.
class EdgeMeters {
 public:
  explicit EdgeMeters(SmallCluster& cluster) : cluster_(cluster) {
    cluster.observe_player = [this](std::uint32_t site_id, const edge::PlayerSample& sample) {
      get_meter(site_id).add_sample(cluster_.get_time(), sample);
      max_viewer_count = std::max(max_viewer_count, count_viewers());
    };
  }
  // The totals survive in the edge's files, and what it knows of each player does not.
  void restart_edge(std::uint32_t site_id) {
    earlier_totals_.add_totals(take_totals(get_meter(site_id)));
    meters_.erase(site_id);
    cluster_.restart_edge(site_id);
  }
  [[nodiscard]] sessions::ViewerTotals get_totals(std::optional<std::uint32_t> site_id = {}) {
    if (site_id) return take_totals(get_meter(*site_id));
    sessions::ViewerTotals totals = earlier_totals_;
    for (auto& [id, meter] : meters_) totals.add_totals(take_totals(meter));
    return totals;
  }
  [[nodiscard]] std::uint32_t count_viewers() {
    std::uint32_t count = 0;
    for (auto& [id, meter] : meters_) {
      meter.advance_time(cluster_.get_time());
      for (const auto& [group, figures] : meter.get_groups()) {
        count += std::reduce(figures.viewer_counts.begin(), figures.viewer_counts.end()) -
                 figures.get_viewer_count(sessions::ViewerState::arriving);
      }
    }
    return count;
  }
  void expect_counts(const TestNode& player) {
    EXPECT_EQ(get_totals().played_count, player.played_count);
    EXPECT_EQ(get_totals().skipped_count, player.skipped_count);
    EXPECT_EQ(get_totals().skipping_count, player.skipped_count > 0 ? 1 : 0);
  }

  std::uint32_t max_viewer_count = 0;

 private:
  sessions::ViewerMeter& get_meter(std::uint32_t site_id) {
    return meters_.try_emplace(site_id, [](const Address&) { return std::string_view{}; })
        .first->second;
  }
  static sessions::ViewerTotals take_totals(sessions::ViewerMeter& meter) {
    meter.take_increases();
    sessions::ViewerTotals totals;
    for (const auto& [group, figures] : meter.get_groups()) totals.add_totals(figures.totals);
    return totals;
  }

  SmallCluster& cluster_;
  std::map<std::uint32_t, sessions::ViewerMeter> meters_;
  sessions::ViewerTotals earlier_totals_;
};

TEST(PlaybackCountTest, StartCountsOnceIfTheEdgeRestartsJustAfterIt) {
  SmallCluster cluster{{}, 100, 0};
  EdgeMeters meters{cluster};
  const TestNode& player = cluster.add_player(true);
  for (int count = 0; count < 50 && meters.get_totals().start_count == 0; ++count)
    cluster.run_for(100ms);
  cluster.run_for(100ms);
  meters.restart_edge(0);
  const int played_count = player.played_count;
  cluster.run_for(10s);
  ASSERT_GT(player.played_count, played_count);
  EXPECT_EQ(meters.get_totals().start_count, 1);
}

TEST(PlaybackCountTest, LostUpdatesAndRepliesDoNotChangeTheEdgesCounts) {
  SmallCluster cluster{{}, 100, 0};
  EdgeMeters meters{cluster};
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
  ASSERT_GT(player.skipped_count, 100);
  meters.expect_counts(player);
}

// The meters of two edges, and their session records as `fogrelay sessions` merges them.
class SessionCountTest : public testing::Test {
 protected:
  SessionCountTest() {
    cluster.observe_player = [this, observe = cluster.observe_player](
                                 std::uint32_t site_id, const edge::PlayerSample& sample) {
      observe(site_id, sample);
      viewer_id = sample.viewer_id;
      if (sample.update.played_count > 0) reporting_site_ids.insert(site_id);
      stores.at(site_id).record_sample(cluster.get_time().time_since_epoch(), sample);
    };
    cluster.run_for(5s);
    home_index = meters.get_totals(0).played_count > 0 ? 0 : 1;
  }
  static void block_path(const TestNode& sender, TestNode& receiver) {
    receiver.filter_datagram = [&sender](const Address& source, Bytes&) {
      return source.ip != sender.address.ip;
    };
  }
  void expect_exact_records() {
    cluster.set_stopped_track(SmallCluster::track_id);
    cluster.run_for(4s);
    EXPECT_EQ(reporting_site_ids.size(), 2);
    meters.expect_counts(player);
    EXPECT_EQ(meters.max_viewer_count, 1);
    EXPECT_EQ(meters.count_viewers(), 1);
    nlohmann::json records = nlohmann::json::array();
    for (sessions::SessionStore& store : stores) {
      for (const nlohmann::json& record : store.find_records(viewer_id, 0, 10))
        records.push_back(record);
    }
    sessions::merge_counts(records, 0);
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
  EdgeMeters meters{cluster};
  TestNode& player = cluster.add_player(true);
  std::vector<TestNode*> edges = cluster.get_edges();
  std::set<std::uint32_t> reporting_site_ids;
  std::uint32_t home_index = 0;
  std::uint64_t viewer_id = 0;
};

TEST_F(SessionCountTest, NewHomeEdgeDoesNotCountChunksWhoseRepliesWereLost) {
  block_path(*edges[home_index], player);
  cluster.run_for(15s);
  expect_exact_records();
}

TEST_F(SessionCountTest, AccountThatIsLeftInAPartitionGetsItsLastCounts) {
  const std::uint64_t first_viewer_id = viewer_id;
  for (TestNode* edge : edges) block_path(player, *edge);
  cluster.run_for(4s);
  dynamic_cast<Player&>(*player.node).set_token(make_jwt("second"));
  const int logged_count = player.played_count + player.skipped_count;
  cluster.run_for(6s);
  for (TestNode* edge : edges) edge->filter_datagram = {};
  cluster.run_for(8s);
  EXPECT_NE(viewer_id, first_viewer_id);
  int recorded_count = 0;
  for (sessions::SessionStore& store : stores) {
    for (const nlohmann::json& record : store.find_records(first_viewer_id, 0, 10)) {
      recorded_count += record.at("played").get<int>();
      for (const int count : record.at("skipped")) recorded_count += count;
    }
  }
  EXPECT_GE(recorded_count, logged_count);
}

TEST_F(SessionCountTest, NewHomeEdgeCountsChunksWhoseUpdatesWereLost) {
  block_path(player, *edges[home_index]);
  cluster.run_for(15s);
  expect_exact_records();
}

TEST_F(SessionCountTest, RestartedEdgeDoesNotCountChunksWhoseRepliesWereLost) {
  block_path(*edges[home_index], player);
  cluster.run_for(8s);
  meters.restart_edge(home_index);
  block_path(*edges[1 - home_index], player);
  cluster.run_for(8s);
  expect_exact_records();
}

// journal/bugs/last-update-counts-in-doubt.md
TEST_F(SessionCountTest, OpenBugAPathThatFailsWithinARoundTripDoublesNoChunk) {
  cluster.observe_player = [this, observe = cluster.observe_player](
                               std::uint32_t site_id, const edge::PlayerSample& sample) {
    observe(site_id, sample);
    if (site_id != home_index) return;
    block_path(*edges[home_index], player);
    block_path(player, *edges[home_index]);
  };
  cluster.run_for(15s);
  cluster.remove_player(player);
  cluster.run_for(1s);
  ASSERT_NEAR(meters.get_totals().played_count, player.played_count, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(meters.get_totals().played_count, player.played_count),
                          "played_count");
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
    if (round == 6 || round == 13) meters.restart_edge(round % 2);
  }
  cluster.run_for(10s);
  ASSERT_GT(player.skipped_count, 0);
  expect_exact_records();
}

TEST(PlaybackCountTest, PlayerThatExitsDuringATcpHandshakeReportsItsSkips) {
  SmallCluster cluster{{}, 100, 0};
  EdgeMeters meters{cluster};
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
  ASSERT_GT(player.skipped_count, 0);
  meters.expect_counts(player);
}

TEST(PlaybackCountTest, AnOutageOfTwoMinutesCountsWholeAndAsAnInterruption) {
  SmallCluster cluster{{}, 100, 0, 3};
  EdgeMeters meters{cluster};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(5s);
  for (TestNode* edge : cluster.get_edges())
    edge->filter_datagram = [](const Address&, Bytes&) { return false; };
  cluster.run_for(2min);
  for (TestNode* edge : cluster.get_edges()) edge->filter_datagram = {};
  cluster.run_for(15s);
  cluster.remove_player(player);
  cluster.run_for(1s);
  ASSERT_GT(player.skipped_count, 1000);
  meters.expect_counts(player);
  EXPECT_EQ(meters.max_viewer_count, 1);
  EXPECT_NEAR(meters.get_totals().absence_ms, 118'000, 6000);
}

// The parameter is the time from the end of an outage until end-match.
class FinalCountTest : public testing::TestWithParam<Duration> {};

TEST_P(FinalCountTest, EdgesCountTheLastChunksOfAMatch) {
  SmallCluster cluster{{}, 100, 0, 2};
  EdgeMeters meters{cluster};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  player.filter_datagram = [&, end_time = cluster.get_time() + 8s](const Address&, Bytes&) {
    return cluster.get_time() > end_time;
  };
  cluster.run_for(8s + GetParam());
  cluster.advance_match("main", 1);
  cluster.run_for(12s);
  ASSERT_GT(player.skipped_count, 50);
  meters.expect_counts(player);
  EXPECT_EQ(meters.count_viewers(), 0);
}

INSTANTIATE_TEST_SUITE_P(Outages, FinalCountTest, testing::Values(-2s, 300ms, 5s));

}  // namespace
}  // namespace fogrelay::player
