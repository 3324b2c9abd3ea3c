// What a player concludes about its fog nodes after its own pause.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

// Returns the largest count of excluded fog nodes in the assignment requests after a pause.
std::size_t count_exclusions_after_pause(std::uint32_t expected_viewers, Duration pause_duration) {
  SmallCluster cluster = make_ladder_cluster(50, 40, expected_viewers);
  TestNode& player = cluster.add_player();
  cluster.run_for(15s);
  EXPECT_EQ(player.renditions.back().second == SwitchReason::raised, expected_viewers > 0);
  std::size_t exclusion_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    if (const auto* request = std::get_if<AssignmentRequest>(&message))
      exclusion_count = std::max(exclusion_count, request->excluded_node_ids.size());
  };
  player.is_frozen = true;
  cluster.run_for(pause_duration);
  player.is_frozen = false;
  cluster.run_for(10s);
  return exclusion_count;
}

TEST(PausedViewerTest, RaisedViewerExcludesNoHealthyFogNodeAfterAPause) {
  ASSERT_EQ(count_exclusions_after_pause(/*expected_viewers=*/0, 6s), 0);
  ASSERT_EQ(count_exclusions_after_pause(/*expected_viewers=*/2000, 3s), 0);
  EXPECT_EQ(count_exclusions_after_pause(/*expected_viewers=*/2000, 6s), 0);
}

}  // namespace
}  // namespace fogrelay::player
