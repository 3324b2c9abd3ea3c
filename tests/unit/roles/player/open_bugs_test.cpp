// Each expectation here is expected to fail. journal/bugs/ describes the bugs.
#include <gtest/gtest-spi.h>

#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

// journal/bugs/viewers-skip-on-sufficient-lines.md
TEST(OpenPlayerBugTest, DistantViewerWithAShortQueueSkipsNothing) {
  SmallCluster cluster{{}, 50, 0};
  TestNode& player = cluster.add_player(true);
  player.access_delay = 200ms;
  set_downlink(player, 10);
  player.max_queue_delay = 6ms;
  cluster.run_for(15s);
  ASSERT_GT(player.played_count + player.skipped_count, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(player.skipped_count, 0), "skipped_count");
}

// journal/bugs/small-edges-admit-nobody.md
TEST(OpenPlayerBugTest, EdgesThatCarryAStreamOnlyTogetherAdmitAViewer) {
  SmallCluster cluster{{}, 4, 0, 4};
  const TestNode& player = cluster.add_player();
  cluster.run_for(30s);
  ASSERT_FALSE(player.notices.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(player.played_count, 0), "played_count");
}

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

// journal/bugs/check-counts-renewals-of-expired-subscription.md
TEST(OpenPlayerBugTest, OpenBugRaisedViewerExcludesNoHealthyFogNodeAfterAPause) {
  ASSERT_EQ(count_exclusions_after_pause(/*expected_viewers=*/0, 6s), 0);
  ASSERT_EQ(count_exclusions_after_pause(/*expected_viewers=*/2000, 3s), 0);
  const std::size_t exclusion_count = count_exclusions_after_pause(/*expected_viewers=*/2000, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exclusion_count, 0), "exclusion_count");
}

}  // namespace
}  // namespace fogrelay::player
