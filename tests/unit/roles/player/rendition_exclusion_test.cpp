#include "unit/roles/player/ladder_cluster.h"

namespace fogrelay::player {
namespace {

TEST(RenditionExclusionTest, PlayerUsesTheRenditionsOnBothSidesOfAnExcludedOne) {
  SmallCluster cluster = make_ladder_cluster(50, 40);
  TestNode& player = cluster.add_player();
  set_ceiling(player, 2400);
  cluster.run_for(10s);
  ASSERT_EQ(player.last_track_id, TrackId{8});
  dynamic_cast<Player&>(*player.node).set_excluded_tracks({TrackId{8}});
  for (const auto& [ceiling_kbps, expected_id] : {std::pair{2400, 9}, {0, 7}, {3000, 9}}) {
    set_ceiling(player, ceiling_kbps);
    cluster.run_for(4s);
    for (int second = 0; second < 60; ++second) {
      ASSERT_NE(player.last_track_id, TrackId{8});
      cluster.run_for(1s);
    }
    EXPECT_EQ(player.last_track_id.value, expected_id);
  }
  expect_continuous_playback(player);
}

}  // namespace
}  // namespace fogrelay::player
