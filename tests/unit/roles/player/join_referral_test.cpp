// Waiting players reach edges with spare capacity that are not among their first four.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

constexpr std::uint32_t site_count = 24;

TEST(JoinReferralTest, WaitingPlayersJoinAtTheOnlyEdgeThatAdmits) {
  SmallCluster cluster{{}, 50, 0, site_count, true, {make_track(7, 300)}};
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_joins_frozen(edge != cluster.get_edges().back());
  std::vector<const TestNode*> players(30);
  for (const TestNode*& player : players) player = &cluster.add_player();
  cluster.run_for(10s);
  for (const TestNode* player : players) {
    EXPECT_GT(player->played_count, 0);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

TEST(JoinReferralTest, ReferralsEndOnceNoEdgeWouldAdmitThePlayers) {
  for (const bool is_edge_only : {false, true}) {
    SmallCluster cluster{{}, 4, 0, 6, false, {make_track(7, 1000), make_track(3, 300, "derby")}};
    cluster.set_stopped_track(TrackId{3});
    cluster.start_input();
    int referral_count = 0;
    const auto count_referral = [&](const ControlMessage& message) {
      const auto* status = std::get_if<EdgeStatus>(&message);
      if (status != nullptr && !status->is_admitted && status->referral_site_id) ++referral_count;
    };
    cluster.run_for(5s);
    cluster.add_viewer("derby").observe_message = count_referral;
    cluster.run_for(5s);
    EXPECT_EQ(referral_count, 0);

    std::vector<TestNode*> players(30);
    for (TestNode*& player : players) player = &cluster.add_player(is_edge_only);
    cluster.run_for(15s);
    for (TestNode* player : players) player->observe_message = count_referral;
    cluster.run_for(6s);
    EXPECT_GT(std::ranges::count(players, 0, &TestNode::played_count), 0);
    EXPECT_EQ(referral_count, 0);
  }
}

}  // namespace
}  // namespace fogrelay::player
