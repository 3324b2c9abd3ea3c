// Viewers of edges that may lack controls.
#include <gtest/gtest.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

class EdgeCatchUpTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_for(3s);
    ASSERT_GT(player.played_count, 0);
    cluster.set_edges_catching_up(true);
    cluster.restart_edges();
    cluster.run_for(20ms);  // The stripes of the previous process arrive.
    get_edge().set_overflow_url("https://cdn.example/live.m3u8");
    expect_no_access(player);
  }
  void expect_no_access(TestNode& viewer) {
    viewer.observe_message = [this](const ControlMessage& message) {
      const auto* status = std::get_if<EdgeStatus>(&message);
      if (status == nullptr || is_access_expected) return;
      EXPECT_TRUE(status->keys.empty());
      EXPECT_EQ(status->overflow_url, "");
      EXPECT_EQ(status->direct_mask, 0);
    };
  }
  void complete_catch_up() {
    is_access_expected = true;
    cluster.set_edges_catching_up(false);
    cluster.run_for(5s);
  }
  edge::Edge& get_edge() { return dynamic_cast<edge::Edge&>(*cluster.get_edges()[0]->node); }

  SmallCluster cluster{{}, 40, 0};
  TestNode& player = cluster.add_viewer("", "admitted");
  bool is_access_expected = false;
};

TEST_F(EdgeCatchUpTest, AdmittedPlayerKeepsItsSessionAndLogsItsSkipsButGetsNoStripe) {
  const int played_count = player.played_count;
  cluster.run_for(25s);
  EXPECT_EQ(player.played_count, played_count);
  EXPECT_GT(player.skipped_count, 350);
  complete_catch_up();
  EXPECT_GT(player.played_count, played_count);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::waiting));
}

TEST_F(EdgeCatchUpTest, NewViewerWaitsDespiteAnOutdatedRevocationOrBreak) {
  get_edge().set_revoked_viewers({cluster.get_keys().derive_viewer_id("restored")});
  TestNode& restored = cluster.add_viewer("", "restored");
  expect_no_access(restored);
  cluster.run_for(5s);
  cluster.advance_match("main", 1);
  cluster.run_for(5s);
  EXPECT_TRUE(restored.notices.contains(PlayerNotice::waiting));
  for (const PlayerNotice notice :
       {PlayerNotice::admitted, PlayerNotice::access_denied, PlayerNotice::ended}) {
    EXPECT_FALSE(restored.notices.contains(notice));
  }
  get_edge().set_revoked_viewers({});
  cluster.advance_match("main", 1);
  complete_catch_up();
  EXPECT_GT(restored.played_count, 0);
}

TEST_F(EdgeCatchUpTest, MissedRevocationAppliesBeforeAnyAccess) {
  cluster.run_for(3s);
  const int played_count = player.played_count;
  get_edge().set_revoked_viewers({cluster.get_keys().derive_viewer_id("admitted")});
  cluster.set_edges_catching_up(false);
  cluster.run_for(5s);
  EXPECT_EQ(player.played_count, played_count);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::access_denied));
}

}  // namespace
}  // namespace fogrelay::player
