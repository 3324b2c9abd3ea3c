#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

// Feeds leave an edge less than one stream of the highest rendition, and fog nodes are idle.
TEST(RaiseTest, SmallEdgesRaiseEveryViewerOfANearlyEmptyCluster) {
  SmallCluster cluster{
      {.expected_viewers = 100}, 10, 30, 3, true, {make_track(7, 4000), make_track(8, 1000)}};
  const std::vector<TestNode*> players = add_players(cluster, 4);
  cluster.run_for(30s);
  for (const TestNode* player : players) {
    EXPECT_EQ(player->last_track_id, TrackId{7});
    expect_continuous_playback(*player);
  }
}

}  // namespace
}  // namespace fogrelay::player
