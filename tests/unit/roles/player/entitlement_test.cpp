// Admitted players keep their bandwidth while inputs stop and servers restart.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

constexpr TrackId high_track{7};

struct Audience {
  std::vector<TestNode*> admitted_players;
  std::vector<TestNode*> waiting_players;

  [[nodiscard]] std::ptrdiff_t count_joins() const {
    return std::ranges::count_if(waiting_players, [](const TestNode* player) {
      return player->notices.contains(PlayerNotice::admitted);
    });
  }
};

Audience fill_cluster(SmallCluster& cluster, int player_count) {
  const std::vector<TestNode*> players = add_players(cluster, player_count);
  cluster.run_for(15s);
  Audience audience;
  for (TestNode* player : players)
    (player->played_count > 0 ? audience.admitted_players : audience.waiting_players)
        .push_back(player);
  EXPECT_GE(audience.waiting_players.size(), 3);
  return audience;
}

void expect_high_track_without_skips(SmallCluster& cluster, const Audience& audience) {
  for (TestNode* player : audience.admitted_players)
    player->played_count = player->skipped_count = 0;
  cluster.run_for(5s);
  for (const TestNode* player : audience.admitted_players) {
    EXPECT_EQ(player->last_track_id, high_track);
    EXPECT_GT(player->played_count, 0);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

class StoppedRenditionTest : public testing::TestWithParam<bool> {};

TEST_P(StoppedRenditionTest, KeepsItsViewersCapacityForAnyDuration) {
  SmallCluster cluster{{}, 16, 24, 2, true, {make_track(7, 4000), make_track(8, 1000)}};
  const Audience audience = fill_cluster(cluster, 34);
  cluster.set_stopped_track(high_track);
  cluster.run_for(10s);
  if (GetParam()) {
    cluster.start_origin();
    cluster.restart_edges();
  }
  cluster.run_for(70s);
  EXPECT_EQ(audience.count_joins(), 0);
  cluster.set_stopped_track({});
  cluster.run_for(40s);
  expect_high_track_without_skips(cluster, audience);
}
INSTANTIATE_TEST_SUITE_P(RestartsServers, StoppedRenditionTest, testing::Bool());

// journal/bugs/bitrate-ceiling-freezes-admission.md
TEST(EntitlementTest, ViewersBelowTheirEntitlementsDoNotKeepJoinsFromNewFogNodes) {
  for (const bool has_ceiling : {true, false}) {
    SCOPED_TRACE(has_ceiling);
    SmallCluster cluster{{}, 30, 0, 1, true, {make_track(7, 4000), make_track(8, 1000)}};
    for (int index = 0; index < 3; ++index) {
      TestNode& viewer = cluster.add_viewer("main", "viewer-" + std::to_string(index),
                                            Bitrate::from_mbps(has_ceiling ? 1 : 0));
      if (!has_ceiling) set_downlink(viewer, 2);
    }
    cluster.run_for(3s);
    for (int index = 0; index < 24; ++index) cluster.add_fog_node();
    cluster.run_for(3s);
    const std::vector<TestNode*> players = add_players(cluster, 12);
    cluster.run_for(4s);
    for (const TestNode* player : players) expect_continuous_playback(*player);
  }
}

TEST(EntitlementTest, StopAndReturnOfTheHighestRenditionLeaveTheFogSupplyUnchanged) {
  SmallCluster cluster{{}, 16, 24, 2, true, {make_track(7, 4000), make_track(8, 1000)}};
  add_players(cluster, 4);
  cluster.run_for(6s);
  std::vector<double> supply_rates;
  cluster.get_edges().front()->observe_message = [&](const ControlMessage& message) {
    const auto* report = std::get_if<HeadroomReport>(&message);
    if (report != nullptr && report->audience)
      supply_rates.push_back(report->audience->fog_rate.get_bytes_per_second());
  };
  cluster.run_for(2s);
  ASSERT_FALSE(supply_rates.empty());
  const auto [min_rate, max_rate] = std::ranges::minmax(supply_rates);
  // Each outage returns at another time between two reports.
  for (int index = 0; index < 4; ++index) {
    cluster.set_stopped_track(high_track);
    cluster.run_for(5s + 120ms);
    cluster.set_stopped_track({});
    cluster.run_for(4s);
  }
  EXPECT_GT(std::ranges::min(supply_rates), 0.85 * min_rate);
  EXPECT_LT(std::ranges::max(supply_rates), 1.15 * max_rate);
}

TEST(EntitlementTest, EdgeThatRestartsWhileARenditionIsStoppedAdmitsIntoSpareCapacity) {
  SmallCluster cluster{{}, 30, 24, 1, true, {make_track(7, 4000), make_track(8, 1000)}};
  add_players(cluster, 4);
  cluster.run_for(4s);
  cluster.set_stopped_track(high_track);
  cluster.run_for(5s);
  cluster.restart_edges();
  cluster.run_for(5s);
  const std::vector<TestNode*> players = add_players(cluster, 4);
  cluster.run_for(3s);
  for (const TestNode* player : players) expect_continuous_playback(*player);
}

class BreakTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(BreakTest, RestartOfTheServersAdmitsNobodyToAFullCluster) {
  SmallCluster cluster{{}, 16, GetParam(), 2};
  const Audience audience = fill_cluster(cluster, 34);
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(5s);
  cluster.start_origin();
  cluster.restart_edges();
  cluster.run_for(9s);
  cluster.set_stopped_track({});
  cluster.run_for(10s);
  EXPECT_EQ(audience.count_joins(), 0);
  expect_high_track_without_skips(cluster, audience);
}
INSTANTIATE_TEST_SUITE_P(FogCounts, BreakTest, testing::Values(0, 24));

TEST(EntitlementTest, RestartedEdgeKeepsTheBandwidthOfPlayersThatAreOutOfContact) {
  SmallCluster cluster{{}, 20, 0};
  Audience audience = fill_cluster(cluster, 8);
  TestNode& gone = *audience.admitted_players.back();
  audience.admitted_players.pop_back();
  gone.node.reset();
  for (TestNode* player : audience.admitted_players) player->is_frozen = true;
  cluster.run_for(1s);
  cluster.restart_edges();
  cluster.run_for(12s);
  for (TestNode* player : audience.admitted_players) player->is_frozen = false;
  cluster.run_for(3s);
  EXPECT_EQ(audience.count_joins(), 0);
  expect_high_track_without_skips(cluster, audience);
  cluster.run_for(3s);
  EXPECT_EQ(audience.count_joins(), 1);
}

}  // namespace
}  // namespace fogrelay::player
