// A full system that cannot serve everyone. Each fog node has 19 slots.
#include <gmock/gmock.h>

#include "small_cluster.h"

namespace fogrelay {
namespace {

using Players = std::vector<TestNode*>;

bool is_admitted(const TestNode* player) {
  return player->notices.contains(PlayerNotice::admitted);
}

bool is_skip_free(const TestNode* player) {
  return player->played_count > 0 && player->skipped_count == 0;
}

// Every `edge_only_period`-th player is edge-only.
Players add_players(SmallCluster& cluster, int count, int edge_only_period = 1000) {
  Players players;
  for (int number = 1; number <= count; ++number) {
    players.push_back(&cluster.add_player(number % edge_only_period == 0));
    cluster.run_for(100ms);
  }
  cluster.run_for(10s);
  return players;
}

// Runs for 2 s. Returns the players that played throughout.
std::ptrdiff_t count_playing(SmallCluster& cluster, const Players& players) {
  for (TestNode* player : players) player->played_count = player->skipped_count = 0;
  cluster.run_for(2s);
  return std::ranges::count_if(players, is_skip_free);
}

class ReturnTest : public testing::TestWithParam<Duration> {};

TEST_P(ReturnTest, ReturningPlayersUseTheReserveOnlyUntilACutNeedsIt) {
  SmallCluster cluster{{}, 26, 40};
  Players others = add_players(cluster, 45);
  const auto capacity = std::ranges::count_if(others, is_admitted);
  ASSERT_LE(capacity, 43);
  const Players returning{others[0], others[1]};
  others.erase(others.begin(), others.begin() + 2);
  for (TestNode* player : returning) player->is_frozen = true;
  cluster.run_for(GetParam());
  ASSERT_EQ(std::ranges::count_if(others, is_admitted), capacity);
  for (TestNode* player : returning) player->is_frozen = false;
  cluster.run_for(6s);
  EXPECT_EQ(count_playing(cluster, returning), 2);

  cluster.kill_fog_nodes(2);
  cluster.run_for(6s);
  EXPECT_EQ(std::ranges::count_if(others, is_skip_free), capacity);
  EXPECT_LT(count_playing(cluster, returning), 2);

  // The capacity of those who leave goes to the returning players, and not to the waiting ones.
  cluster.remove_player(*others[0]);
  cluster.remove_player(*others[1]);
  cluster.run_for(10s);
  EXPECT_EQ(count_playing(cluster, returning), 2);
  EXPECT_EQ(std::ranges::count_if(others, is_admitted), capacity);
}

INSTANTIATE_TEST_SUITE_P(Absences, ReturnTest, testing::Values(15s, 40s));

TEST(ShortfallTest, NoLeaseLapsesWhileTheEdgeIsFrozen) {
  SmallCluster cluster{{}, 26, 40};
  const Players players = add_players(cluster, 45);
  cluster.kill_fog_nodes(2);  // The reserve is in use from now on.
  cluster.run_for(2s);
  cluster.get_edges()[0]->is_frozen = true;
  cluster.run_for(8s);
  cluster.get_edges()[0]->is_frozen = false;
  cluster.run_for(7s);
  EXPECT_EQ(count_playing(cluster, players), std::ranges::count_if(players, is_admitted));
}

TEST(ShortfallTest, StarvedPlayersReleaseTheirFogStripesToCompleteOthers) {
  SmallCluster cluster{{}, 52, 80};
  const Players players = add_players(cluster, 85);
  cluster.kill_fog_nodes(20);
  cluster.run_for(10s);
  // 1,140 fog slots and the edge's 190 suffice for 66 players.
  EXPECT_GE(count_playing(cluster, players), 62);
}

TEST(ShortfallTest, PlayersThatAreRestoredBeforeTheDeadlineDoNotSkip) {
  SmallCluster cluster{{}, 78, 120};
  const Players players = add_players(cluster, 125);
  cluster.kill_fog_nodes(18);  // The rest suffices for 111 of the 119 admitted players.
  cluster.run_for(6s);
  EXPECT_GE(std::ranges::count_if(players, is_skip_free), 92);
}

TEST(ShortfallTest, EdgeOnlyPlayersLeaveTheReserveThatASurgeNeeds) {
  SmallCluster cluster{{.max_edge_only_fraction = 1}, 52, 80};  // The fog has room for 76.
  const Players players = add_players(cluster, 90, 6);
  EXPECT_GE(std::ranges::count_if(players, is_skip_free), 72);
  EXPECT_TRUE(is_admitted(players[5]));
}

TEST(ShortfallTest, PlayersWithRevocableStripesNeedNoRepairReserve) {
  // The feeds leave 18 slots: 1 for each player's cut reserve, or 3 with its repair reserve.
  SmallCluster cluster{{.repair_reserve = 0.1}, 20, 60};
  EXPECT_GE(std::ranges::count_if(add_players(cluster, 30), is_skip_free), 12);
}

}  // namespace
}  // namespace fogrelay
