// Which waiting player an edge admits next.
#include <gtest/gtest-spi.h>

#include "ladder_cluster.h"
#include "roles/fog/fog_node.h"
#include "support/metric_map.h"

namespace fogrelay::player {
namespace {

bool is_playing(SmallCluster& cluster, const TestNode& player) {
  const int played_count = player.played_count;
  cluster.run_for(1s);
  return player.played_count > played_count;
}

TestNode& add_device(SmallCluster& cluster, const std::string& account) {
  cluster.set_account(account);
  TestNode& player = cluster.add_player();
  cluster.run_for(100ms);
  return player;
}

void set_joins_frozen(SmallCluster& cluster, bool is_frozen) {
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_joins_frozen(is_frozen);
}

// The edges return with no state, after every lease has ended.
void stop_edges_beyond_grace_period(SmallCluster& cluster) {
  for (TestNode* edge : cluster.get_edges()) edge->node.reset();
  cluster.run_for(25s);
  cluster.restart_edges();
}

TEST(JoinQueueTest, ViewerOfAStreamWithoutInputBlocksNoOtherAndIsAdmittedWithTheInput) {
  SmallCluster cluster{{}, 40, 0, 1, false, {make_track(7, 1000), make_track(3, 1000, "derby")}};
  cluster.set_stopped_track(TrackId{3});
  const TestNode& derby_viewer = cluster.add_viewer("derby", "first");
  cluster.run_for(4s);
  const TestNode& main_viewer = cluster.add_viewer("main", "second");
  cluster.run_for(4s);
  cluster.start_input();
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, main_viewer));
  EXPECT_FALSE(derby_viewer.notices.contains(PlayerNotice::admitted));
  cluster.set_stopped_track({});
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, derby_viewer));
}

TEST(JoinQueueTest, ViewerOfAStreamThatExceedsTheEdgeBlocksNoOther) {
  SmallCluster cluster{{}, 3, 0, 1, true, {make_track(7, 4000), make_track(3, 1000, "derby")}};
  set_joins_frozen(cluster, true);
  cluster.add_viewer("main", "first");
  cluster.run_for(4s);
  const TestNode& derby_viewer = cluster.add_viewer("derby", "second");
  cluster.run_for(4s);
  set_joins_frozen(cluster, false);
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, derby_viewer));
}

TEST(JoinQueueTest, ReturningViewerOfAStreamWithoutInputBlocksNoOther) {
  SmallCluster cluster{{}, 40, 0, 1, true, {make_track(7, 1000), make_track(3, 1000, "derby")}};
  const TestNode& derby_viewer = cluster.add_viewer("derby", "first");
  cluster.run_for(4s);
  ASSERT_TRUE(is_playing(cluster, derby_viewer));
  cluster.set_stopped_track(TrackId{3});
  cluster.run_for(1s);
  cluster.start_origin();
  stop_edges_beyond_grace_period(cluster);
  cluster.run_for(10s);
  const TestNode& main_viewer = cluster.add_viewer("main", "second");
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, main_viewer));
}

class ReturningViewerTest : public testing::TestWithParam<bool> {};

TEST_P(ReturningViewerTest, LeavesARenditionThatHasStoppedOrWasRemoved) {
  SmallCluster cluster{{}, 40,   0,
                       2,  true, {make_track(7, 2000), make_track(8, 1000), make_track(9, 300)}};
  const TestNode& returning = cluster.add_viewer("main", "first", Bitrate{300'000});
  cluster.run_for(4s);
  ASSERT_EQ(returning.last_track_id, TrackId{9});
  for (TestNode* edge : cluster.get_edges()) edge->node.reset();
  if (GetParam()) {
    cluster.remove_last_track();
  } else {
    cluster.set_stopped_track(TrackId{9});
  }
  cluster.start_origin();
  stop_edges_beyond_grace_period(cluster);
  cluster.run_for(12s);
  const TestNode& newcomer = cluster.add_viewer("main", "second");
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, newcomer));
  EXPECT_TRUE(is_playing(cluster, returning));
  EXPECT_EQ(returning.last_track_id, TrackId{8});
}
INSTANTIATE_TEST_SUITE_P(IsRemoved, ReturningViewerTest, testing::Bool());

class WaitingDeviceTest : public testing::TestWithParam<bool> {};

TEST_P(WaitingDeviceTest, TakesNothingFromItsAccountsPlayerDuringAnOutage) {
  SmallCluster cluster{{}, 10, 0};  // Room for two.
  TestNode& first_device = add_device(cluster, "family");
  add_device(cluster, "other");
  cluster.run_for(3s);
  TestNode& second_device = add_device(cluster, "family");
  cluster.run_for(5s);
  first_device.is_frozen = true;
  second_device.is_frozen = GetParam();  // The edge then closes its channel, and forgets it.
  cluster.run_for(12s);
  second_device.is_frozen = false;
  cluster.run_for(2s);
  first_device.is_frozen = false;
  cluster.run_for(3s);
  const int skipped_count = first_device.skipped_count;
  cluster.run_for(5s);
  EXPECT_TRUE(is_playing(cluster, first_device));
  EXPECT_EQ(first_device.skipped_count, skipped_count);
  EXPECT_FALSE(second_device.notices.contains(PlayerNotice::admitted));
}
INSTANTIATE_TEST_SUITE_P(SharesTheOutage, WaitingDeviceTest, testing::Bool());

class RestartTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(RestartTest, KeepsItsAdmissionOnAFullClusterForTheGracePeriod) {
  SmallCluster cluster{{}, 20, GetParam()};
  std::vector<TestNode*> players;
  while (players.size() < 4 || players.end()[-4]->played_count > 0) {
    players.push_back(&add_device(cluster, std::to_string(players.size())));
    cluster.run_for(1500ms);
  }
  cluster.run_for(10s);
  const auto count_admissions = [&] {
    return std::ranges::count_if(players, [](const TestNode* player) {
      return player->notices.contains(PlayerNotice::admitted);
    });
  };
  const auto admission_count = count_admissions();
  ASSERT_LE(admission_count, std::ssize(players) - 2);
  for (const std::size_t index : {0, 1}) cluster.remove_player(*players[index]);
  cluster.run_for(13s);
  const std::array restarted_players{&add_device(cluster, "0"), &add_device(cluster, "1")};
  cluster.run_for(3s);
  for (const TestNode* player : restarted_players) EXPECT_TRUE(is_playing(cluster, *player));
  EXPECT_EQ(count_admissions(), admission_count);

  for (TestNode* player : restarted_players) cluster.remove_player(*player);
  cluster.run_for(18s);
  EXPECT_GT(count_admissions(), admission_count);
}
INSTANTIATE_TEST_SUITE_P(FogCounts, RestartTest, testing::Values(0, 24));

TEST(TakeoverTest, DeviceThatReturnsAfterATakeoverJoinsAgain) {
  SmallCluster cluster{{}, 40, 0, 3};
  TestNode& first_device = add_device(cluster, "family");
  cluster.run_for(3s);
  set_joins_frozen(cluster, true);
  first_device.is_frozen = true;
  cluster.run_for(2s);
  const TestNode& second_device = add_device(cluster, "family");
  cluster.run_for(8s);
  first_device.is_frozen = false;
  cluster.run_for(4s);
  EXPECT_FALSE(is_playing(cluster, first_device));
  EXPECT_TRUE(first_device.notices.contains(PlayerNotice::waiting));
  set_joins_frozen(cluster, false);
  cluster.run_for(4s);
  set_joins_frozen(cluster, true);
  cluster.run_for(5s);
  EXPECT_TRUE(is_playing(cluster, first_device));
  expect_continuous_playback(second_device);
}

TEST(TakeoverTest, RestartPassesAReturningViewerWhileJoinsAreFrozen) {
  SmallCluster cluster{{}, 40, 0};
  TestNode& returning = add_device(cluster, "returning");
  TestNode& leaving = add_device(cluster, "restarting");
  cluster.run_for(3s);
  set_joins_frozen(cluster, true);
  returning.is_frozen = true;
  cluster.run_for(25s);
  returning.is_frozen = false;
  cluster.run_for(4s);
  cluster.remove_player(leaving);
  const TestNode& restarted = add_device(cluster, "restarting");
  cluster.run_for(2s);
  EXPECT_TRUE(is_playing(cluster, restarted));
  EXPECT_FALSE(is_playing(cluster, returning));
}

TEST(TakeoverTest, RestartKeepsItsEntitlementBeyondTheForecast) {
  SmallCluster cluster{
      {.expected_viewers = 2}, 12, 0, 1, true, {make_track(7, 4000), make_track(8, 500)}};
  TestNode& leaving = add_device(cluster, "restarting");
  for (int index = 0; index < 20; ++index) {
    cluster.run_for(500ms);
    add_device(cluster, std::to_string(index));
  }
  cluster.run_for(10s);
  ASSERT_EQ(leaving.last_track_id, TrackId{7});
  cluster.remove_player(leaving);
  const TestNode& restarted = add_device(cluster, "restarting");
  cluster.run_for(20s);
  EXPECT_EQ(restarted.last_track_id, TrackId{7});
}

// The parameter is the number of viewers that join before the restart, of 3 that fit.
class RemovedLimitTest : public testing::TestWithParam<int> {};

TEST_P(RemovedLimitTest, RestartGetsItsWholeEntitlement) {
  SmallCluster cluster{{}, 16, 0, 1, true, {make_track(7, 4000), make_track(8, 500)}};
  cluster.set_account("restarting");
  TestNode& leaving = cluster.add_player();
  set_ceiling(leaving, 600);
  cluster.set_account({});
  std::vector<TestNode*> others = add_players(cluster, GetParam());
  cluster.run_for(4s);
  ASSERT_EQ(leaving.last_track_id, TrackId{8});
  cluster.remove_player(leaving);
  cluster.run_for(1s);
  const TestNode& restarted = add_device(cluster, "restarting");
  cluster.set_account({});
  cluster.run_for(10s);
  std::ranges::copy(add_players(cluster, 4), std::back_inserter(others));
  cluster.run_for(20s);
  EXPECT_EQ(restarted.last_track_id, TrackId{7});
  expect_continuous_playback(restarted);
  for (const TestNode* player : others) EXPECT_EQ(player->skipped_count, 0);
}
INSTANTIATE_TEST_SUITE_P(ViewerCounts, RemovedLimitTest, testing::Values(0, 3));

TEST(EntitlementTest, ViewersThatLiftTheirLimitOnAFullEdgeAreRestored) {
  SmallCluster cluster{{}, 44, 0, 1, true, {make_track(7, 4000), make_track(8, 500)}};
  const std::array limited{&cluster.add_player(), &cluster.add_player(), &cluster.add_player()};
  for (TestNode* player : limited) set_ceiling(*player, 600);
  cluster.run_for(4s);
  const std::vector<TestNode*> others = add_players(cluster, 10);
  cluster.run_for(10s);
  ASSERT_EQ(others.back()->played_count, 0);
  for (TestNode* player : limited) {
    ASSERT_EQ(player->last_track_id, TrackId{8});
    set_ceiling(*player, 0);
  }
  cluster.run_for(30s);
  for (const TestNode* player : limited) EXPECT_EQ(player->last_track_id, TrackId{7});
  for (const TestNode* player : others) {
    EXPECT_EQ(player->skipped_count, 0);
    EXPECT_NE(player->last_track_id, TrackId{8});
  }
}

TEST(TakeoverTest, ReplacedDeviceDoesNotTakeTheBandwidthOfAnotherAccountsRestart) {
  SmallCluster cluster{{}, 10, 0};  // Room for two.
  TestNode& first_device = add_device(cluster, "family");
  TestNode& leaving = add_device(cluster, "restarting");
  cluster.run_for(3s);
  first_device.is_frozen = true;
  cluster.run_for(2s);
  const TestNode& second_device = add_device(cluster, "family");
  cluster.run_for(8s);
  first_device.is_frozen = false;
  cluster.run_for(10s);
  cluster.remove_player(leaving);
  cluster.run_for(2s);
  const TestNode& restarted = add_device(cluster, "restarting");
  cluster.run_for(4s);
  EXPECT_TRUE(is_playing(cluster, restarted));
  EXPECT_TRUE(is_playing(cluster, second_device));
  EXPECT_FALSE(is_playing(cluster, first_device));
}

TEST(TakeoverTest, RestartPassesOneThatHasBecomeEdgeOnlyAndLacksRoom) {
  SmallCluster cluster{{}, 7, 24, 1, true, {make_track(7, 1000)}};
  std::array<TestNode*, 10> players{};
  for (std::size_t index = 0; index < players.size(); ++index) {
    players.at(index) = &add_device(cluster, std::to_string(index));
    cluster.run_for(3s);
  }
  for (const TestNode* player : players) ASSERT_GT(player->played_count, 0);
  for (std::size_t index = 1; index < players.size(); ++index) {
    cluster.remove_player(*players.at(index));
    cluster.set_account(std::to_string(index));
    players.at(index) = &cluster.add_player(true);
    cluster.run_for(500ms);
  }
  cluster.remove_player(*players[0]);
  const TestNode& restarted = add_device(cluster, "0");
  cluster.run_for(4s);
  ASSERT_EQ(players.back()->played_count, 0);
  EXPECT_TRUE(is_playing(cluster, restarted));
  for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
}

// The parameters are the numbers of sites, and of the players that restart together.
class FullClusterRestartTest
    : public testing::TestWithParam<std::pair<std::uint32_t, std::size_t>> {};

TEST_P(FullClusterRestartTest, EveryRestartPlaysAndNobodySkips) {
  const auto [site_count, group_size] = GetParam();
  SmallCluster cluster{{}, 7, 2 * site_count, site_count, true, {make_track(7, 1000)}};
  std::vector<TestNode*> players;
  while (players.size() < 8 || players.end()[-8]->played_count > 0) {
    players.push_back(&add_device(cluster, std::to_string(players.size())));
    cluster.run_for(600ms);
  }
  cluster.run_for(12s);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < players.size(); ++index) {
    if (players[index]->played_count > 0) indices.push_back(index);
  }
  ASSERT_GE(indices.size(), 30);
  for (std::size_t offset = 0; offset < 10; offset += group_size) {
    const auto group = std::span{indices}.subspan(offset, std::min(group_size, indices.size()));
    for (const std::size_t index : group) cluster.remove_player(*players[index]);
    cluster.run_for(5s);
    for (const std::size_t index : group) {
      cluster.set_account(std::to_string(index));
      players[index] = &cluster.add_player();
    }
    cluster.run_for(4s);
    for (const std::size_t index : group) EXPECT_GT(players[index]->played_count, 0) << index;
  }
  cluster.run_for(10s);
  for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
}
INSTANTIATE_TEST_SUITE_P(Sizes, FullClusterRestartTest,
                         testing::Values(std::pair{3, 100}, std::pair{3, 5}, std::pair{3, 1}));

class RepeatedRestartOffsetTest : public testing::TestWithParam<int> {};

// A full cluster of small edges has up to two free streams at each, so a waiting viewer may still
// fit when the stripes move. The parameter delays the first join, in milliseconds.
TEST_P(RepeatedRestartOffsetTest, KeepsEveryViewerAndTheReserveOfSmallFullEdges) {
  SmallCluster cluster{{}, 3, 6, 8, true, {make_track(7, 500)}};
  cluster.run_for(GetParam() * 1ms);
  std::vector<TestNode*> players;
  while (players.size() < 40 || players.end()[-40]->played_count > 0)
    players.push_back(&add_device(cluster, std::to_string(players.size())));
  cluster.run_for(12s);
  const auto count_playing = [&] {
    return std::ranges::count_if(players,
                                 [](const TestNode* player) { return player->played_count > 0; });
  };
  const auto get_headroom = [&] {
    double rate = 0;
    for (const TestNode* edge : cluster.get_edges()) {
      MetricMap metrics;
      edge->node->collect_metrics(metrics);
      rate += metrics.values.at("edge_egress_cap_bytes_per_second") * (1 - Settings{}.edge_margin) -
              metrics.values.at("edge_committed_bytes_per_second");
    }
    return rate;
  };
  const auto initial_count = count_playing();
  const double initial_headroom = get_headroom();
  EXPECT_LE(initial_count, std::ssize(players) - 10);
  for (std::size_t offset = 0; offset < 20; offset += 2) {
    for (const std::size_t index : {offset, offset + 1}) cluster.remove_player(*players[index]);
    cluster.run_for(4s);
    for (const std::size_t index : {offset, offset + 1})
      players[index] = &add_device(cluster, std::to_string(index));
  }
  cluster.run_for(5s);
  for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
  EXPECT_GE(count_playing(), initial_count);
  // The commitments include the reserve.
  EXPECT_GT(get_headroom(), initial_headroom / 2);
  EXPECT_GT(initial_headroom, 0);
}
INSTANTIATE_TEST_SUITE_P(Offsets, RepeatedRestartOffsetTest, testing::Values(0, 37, 111));

// journal/bugs/restart-skips-on-small-full-edges.md. The restarts end at the first skip.
TEST(RepeatedRestartTest, OpenBugRestartedPlayerSkipsNothingOnSmallFullEdges) {
  SmallCluster cluster{{}, 2, 48, 16, true, {make_track(7, 500)}};
  for (TestNode* fog_node : cluster.get_fog_nodes())
    dynamic_cast<fog::FogNode&>(*fog_node->node).set_upload_cap({600'000});
  cluster.run_for(5s);
  std::vector<TestNode*> players;
  while (players.size() < 40 || players.end()[-40]->played_count > 0)
    players.push_back(&add_device(cluster, std::to_string(players.size())));
  cluster.run_for(12s);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < players.size(); ++index) {
    if (players[index]->played_count > 0) indices.push_back(index);
  }
  ASSERT_GE(indices.size(), 60);
  int skipped_count = 0;
  for (int round = 0; round < 80 && skipped_count == 0; ++round) {
    const auto group = std::span{indices}.first(5);
    for (const std::size_t index : group) cluster.remove_player(*players[index]);
    cluster.run_for(5s);
    for (const std::size_t index : group) {
      cluster.set_account(std::to_string(index));
      players[index] = &cluster.add_player();
    }
    cluster.run_for(4s);
    for (const std::size_t index : group) skipped_count += players[index]->skipped_count;
    std::ranges::rotate(indices, indices.begin() + std::ssize(group));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

}  // namespace
}  // namespace fogrelay::player
