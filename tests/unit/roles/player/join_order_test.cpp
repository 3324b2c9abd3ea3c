// The order of admissions between viewers with and without fog nodes.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

bool is_admitted(const TestNode* player) {
  return player->node != nullptr && player->notices.contains(PlayerNotice::admitted);
}

// Once per second, the oldest admitted one of `players` leaves, and a new one joins.
void replace_players(SmallCluster& cluster, std::vector<TestNode*>& players, int departure_count) {
  for (int index = 0; index < departure_count; ++index) {
    const auto oldest = std::ranges::find_if(players, is_admitted);
    ASSERT_NE(oldest, players.end());
    cluster.remove_player(**oldest);
    players.push_back(&cluster.add_player());
    cluster.run_for(1s);
  }
}

TEST(JoinOrderTest, ViewersWithTheSameNatAreAdmittedInTheOrderOfTheirArrival) {
  SmallCluster cluster{{}, 18, 6};
  std::vector<TestNode*> players = add_players(cluster, 24);
  cluster.run_for(4s);
  for (int step = 0; step < 20; ++step) {
    replace_players(cluster, players, 1);
    const auto is_waiting = [](const TestNode* player) {
      return player->node != nullptr && !is_admitted(player);
    };
    const auto first_waiting = std::ranges::find_if(players, is_waiting);
    ASSERT_NE(first_waiting, players.end());
    ASSERT_EQ(std::count_if(first_waiting, players.end(), is_admitted), 0) << step;
  }
}

TEST(JoinOrderTest, LaterViewersDoNotOvertakeOneWithoutFogNodesIndefinitely) {
  SmallCluster cluster{{.max_edge_only_fraction = 1}, 18, 20};
  std::vector<TestNode*> players = add_players(cluster, 24);
  ASSERT_FALSE(is_admitted(players.back()));
  cluster.add_player(/*is_edge_only=*/true);  // An edge restricts only further ones.
  cluster.run_for(100ms);
  const TestNode* edge_only_player = &cluster.add_player(/*is_edge_only=*/true);
  replace_players(cluster, players, 30);
  EXPECT_TRUE(is_admitted(edge_only_player));
}

TEST(JoinOrderTest, ViewerWithoutFogNodesIsAdmittedOnceTheOthersHaveLeft) {
  SmallCluster cluster{{.max_edge_only_fraction = 1}, 18, 20};
  const std::vector<TestNode*> players = add_players(cluster, 24);
  cluster.add_player(/*is_edge_only=*/true);
  cluster.run_for(100ms);
  const TestNode* edge_only_player = &cluster.add_player(/*is_edge_only=*/true);
  cluster.run_for(5s);
  ASSERT_FALSE(is_admitted(edge_only_player));
  for (TestNode* player : players) cluster.remove_player(*player);
  cluster.run_for(8s);
  EXPECT_TRUE(is_admitted(edge_only_player));
}

TEST(JoinOrderTest, ViewerBeyondTheEdgeOnlyFractionDelaysNoOther) {
  SmallCluster cluster{{.max_edge_only_fraction = 0.1}, 18, 20};
  const TestNode* edge_only_player = &cluster.add_player(/*is_edge_only=*/true);
  std::vector<TestNode*> players = add_players(cluster, 4);
  replace_players(cluster, players, 10);
  EXPECT_FALSE(is_admitted(edge_only_player));
  EXPECT_EQ(std::ranges::count_if(players, is_admitted), 4);
}

TEST(JoinOrderTest, ReservationForAnOverdueViewerExpires) {
  SmallCluster cluster{{.max_edge_only_fraction = 1},
                       8,
                       0,
                       1,
                       true,
                       {make_track(7, 4000), make_track(3, 500, "derby")}};
  const TestNode* first_player = &cluster.add_player();
  cluster.run_for(1s);
  ASSERT_TRUE(is_admitted(first_player));
  const TestNode* overdue_player = &cluster.add_player(/*is_edge_only=*/true);
  cluster.run_for(1s);
  int delayed_count = 0;
  for (int index = 0; index < 4; ++index) {
    TestNode& viewer = cluster.add_viewer("derby", "viewer" + std::to_string(index));
    cluster.run_for(5s);
    delayed_count += is_admitted(&viewer) ? 0 : 1;
    for (int second = 5; second < 20 && !is_admitted(&viewer); ++second) cluster.run_for(1s);
    EXPECT_TRUE(is_admitted(&viewer)) << index;
    cluster.remove_player(viewer);
    cluster.run_for(1s);
  }
  EXPECT_GT(delayed_count, 0);
  EXPECT_FALSE(is_admitted(overdue_player));
}

}  // namespace
}  // namespace fogrelay::player
