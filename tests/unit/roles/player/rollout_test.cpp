// `set-rollout` moves accounts between fogrelay and the CDN during a match.
#include <gmock/gmock.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

constexpr const char* cdn_url = "https://cdn.example/live";

class RolloutTest : public testing::Test {
 protected:
  void set_rollout(double fraction) {
    for (TestNode* edge : cluster.get_edges())
      dynamic_cast<edge::Edge&>(*edge->node).set_rollout(fraction);
  }

  void add_players() {
    while (players.size() < 40) players.push_back(&cluster.add_player());
    cluster.run_for(5s);
  }

  // Runs for 1 s.
  std::set<TestNode*> list_active_players() {
    std::map<TestNode*, int> counts;
    for (TestNode* player : players) counts[player] = player->played_count;
    cluster.run_for(1s);
    std::set<TestNode*> active_players;
    for (TestNode* player : players) {
      if (player->played_count > counts[player]) active_players.insert(player);
    }
    return active_players;
  }

  SmallCluster cluster{{.overflow_url = cdn_url},
                       60,
                       0,
                       2,
                       true,
                       {{SmallCluster::track_id, {Bitrate::from_mbps(0.4)}}}};
  std::vector<TestNode*> players;
};

TEST_F(RolloutTest, LargerShareIncludesTheSmallerOneAndTheOthersGetTheCdn) {
  set_rollout(0.25);
  add_players();
  const std::set<TestNode*> quarter = list_active_players();
  EXPECT_THAT(quarter.size(), testing::AllOf(testing::Ge(4), testing::Le(16)));
  for (TestNode* player : players) {
    EXPECT_EQ(player->notices.contains(PlayerNotice::admitted), quarter.contains(player));
    EXPECT_TRUE(quarter.contains(player) || player->notices[PlayerNotice::waiting] == cdn_url);
  }
  set_rollout(0.75);
  cluster.run_for(6s);
  const std::set<TestNode*> three_quarters = list_active_players();
  EXPECT_THAT(three_quarters.size(), testing::AllOf(testing::Ge(24), testing::Le(36)));
  EXPECT_TRUE(std::ranges::includes(three_quarters, quarter));
  set_rollout(0.25);
  cluster.run_for(8s);
  EXPECT_EQ(list_active_players(), quarter);
}

TEST_F(RolloutTest, PlayerOutsideTheRolloutKnowsTheCatalog) {
  set_rollout(0);
  TestNode& player = cluster.add_player();
  cluster.run_for(5s);
  ASSERT_FALSE(player.notices.contains(PlayerNotice::admitted));
  EXPECT_THAT(dynamic_cast<Player&>(*player.node).get_catalog().streams, testing::SizeIs(1));
}

TEST_F(RolloutTest, PlayersLeaveGraduallyAndReturnWithoutASkip) {
  add_players();
  ASSERT_EQ(list_active_players().size(), players.size());
  set_rollout(0);
  cluster.run_for(5s);
  EXPECT_THAT(list_active_players().size(), testing::AllOf(testing::Ge(10), testing::Le(32)));
  cluster.run_for(7s);
  EXPECT_THAT(list_active_players(), testing::IsEmpty());
  cluster.run_for(30s);
  set_rollout(1);
  cluster.run_for(6s);
  EXPECT_EQ(list_active_players().size(), players.size());
  for (TestNode* player : players) {
    EXPECT_EQ(player->notices[PlayerNotice::waiting], cdn_url);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

TEST_F(RolloutTest, ReturnWithinTheGracePeriodSkipsNothing) {
  add_players();
  set_rollout(0);
  cluster.run_for(4s);
  set_rollout(1);
  cluster.run_for(6s);
  EXPECT_EQ(list_active_players().size(), players.size());
  for (TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
}

TEST_F(RolloutTest, SuspendedPlayerLeavesAndReturnsWithoutASkip) {
  add_players();
  for (const Duration duration : {2s, 40s}) {
    auto& player = dynamic_cast<Player&>(*players.front()->node);
    player.set_suspended(cluster.get_time(), true);
    EXPECT_FALSE(list_active_players().contains(players.front()));
    cluster.run_for(duration);
    EXPECT_FALSE(list_active_players().contains(players.front()));
    player.set_suspended(cluster.get_time(), false);
    cluster.run_for(3s);
    EXPECT_TRUE(list_active_players().contains(players.front()));
  }
  EXPECT_EQ(players.front()->skipped_count, 0);
}

TEST_F(RolloutTest, AdmittedPlayerKnowsTheOverflowUrlWhenAllEdgesStop) {
  TestNode& player = cluster.add_player();
  cluster.run_for(5s);
  for (TestNode* edge : cluster.get_edges()) edge->is_frozen = true;
  cluster.run_for(10s);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::waiting));
  EXPECT_EQ(player.notices[PlayerNotice::servers_unreachable], cdn_url);
}

}  // namespace
}  // namespace fogrelay::player
