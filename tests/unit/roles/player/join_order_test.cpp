// The order of admissions between viewers with and without fog nodes.
#include <gtest/gtest-spi.h>

#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

// Expected to fail: journal/bugs/viewers-without-fog-nodes-wait.md
TEST(JoinOrderTest, OpenBugLaterViewersDoNotOvertakeOneWithoutFogNodesIndefinitely) {
  SmallCluster cluster{{.max_edge_only_fraction = 1}, 18, 20};
  const auto is_admitted = [](const TestNode* player) {
    return player->node != nullptr && player->notices.contains(PlayerNotice::admitted);
  };
  std::vector<TestNode*> players = add_players(cluster, 24);
  ASSERT_FALSE(is_admitted(players.back()));
  cluster.add_player(/*is_edge_only=*/true);  // An edge restricts only further ones.
  cluster.run_for(100ms);
  const TestNode* edge_only_player = &cluster.add_player(/*is_edge_only=*/true);
  for (int departure_count = 0; departure_count < 30; ++departure_count) {
    const auto oldest = std::ranges::find_if(players, is_admitted);
    ASSERT_NE(oldest, players.end());
    cluster.remove_player(**oldest);
    players.push_back(&cluster.add_player());
    cluster.run_for(1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_admitted(edge_only_player)), "edge_only_player");
  for (TestNode* player : players) {
    if (player->node != nullptr) cluster.remove_player(*player);
  }
  cluster.run_for(8s);
  EXPECT_TRUE(is_admitted(edge_only_player));
}

}  // namespace
}  // namespace fogrelay::player
