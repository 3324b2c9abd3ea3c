// The end of a match, and the bytes that players have reported by then.
#include <gmock/gmock.h>

#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/scheduler.h"
#include "transport/site_list.h"
#include "unit/roles/player/small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;
using testing::Key;

class MatchEndTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(MatchEndTest, PlayersAreToldAndJoinTheNextMatchWithoutASkip) {
  SmallCluster cluster({}, 40, 8, GetParam());
  std::vector players{&cluster.add_player(), &cluster.add_player(true)};
  cluster.run_for(4s);
  for (TestNode* player : players) player->notices.clear();
  cluster.advance_match("main", 1);
  players.push_back(&cluster.add_player());
  cluster.run_for(3s);
  for (TestNode* player : players) {
    EXPECT_TRUE(player->notices.contains(PlayerNotice::ended));
    player->played_count = 0;
  }
  cluster.run_for(30s);
  for (const TestNode* player : players) {
    EXPECT_THAT(player->notices, ElementsAre(Key(PlayerNotice::ended)));
    EXPECT_EQ(player->played_count, 0);
  }
  cluster.advance_match("main", 1);
  cluster.run_for(8s);
  for (const TestNode* player : players) {
    EXPECT_GT(player->played_count, 50);
    EXPECT_EQ(player->skipped_count, 0);
  }
}
INSTANTIATE_TEST_SUITE_P(SiteCounts, MatchEndTest, testing::Values(1, 2, 6));

// Returns a player that knows only the first of two sites.
Player& add_player_of_first_site(SmallCluster& cluster, TestNode& node, ClusterInfo& both_sites) {
  both_sites = dynamic_cast<Player&>(*node.node).get_cluster();
  both_sites.site_list_version = 2;
  auto first_site = std::make_shared<ClusterInfo>(both_sites);
  first_site->site_list_version = 1;
  first_site->sites.pop_back();
  PlayerConfig config;
  config.cluster = first_site;
  config.token = "viewer";
  node.node = create_player(config, node, node, cluster.get_time());
  return dynamic_cast<Player&>(*node.node);
}

TEST(NextMatchTest, PlayerKeepsTheSitesThatItHasLearned) {
  SmallCluster cluster({}, 40, 0, 2);
  TestNode& node = cluster.add_player();
  ClusterInfo both_sites;
  add_player_of_first_site(cluster, node, both_sites);
  const Bytes signed_list = sign_site_list(both_sites, derive_signing_key(expand_test_seed(1000)));
  dynamic_cast<edge::Edge&>(*cluster.get_edges()[0]->node).set_site_list(signed_list);
  cluster.run_for(5s);
  cluster.get_edges()[0]->is_frozen = true;
  cluster.advance_match("main", 1);
  cluster.run_for(30s);
  ASSERT_TRUE(node.notices.contains(PlayerNotice::ended));
  node.played_count = 0;
  cluster.advance_match("main", 1);
  cluster.run_for(15s);
  EXPECT_GT(node.played_count, 50);
}

TEST(NextMatchTest, PlayerReportsUnreachableServersAndTakesNewSitesBetweenMatches) {
  SmallCluster cluster({}, 40, 0, 2);
  TestNode& node = cluster.add_player();
  ClusterInfo both_sites;
  Player& player = add_player_of_first_site(cluster, node, both_sites);
  cluster.run_for(3s);
  cluster.advance_match("main", 1);
  cluster.run_for(15s);
  EXPECT_FALSE(player.are_servers_unreachable());
  cluster.get_edges()[0]->is_frozen = true;
  cluster.advance_match("main", 1);
  node.played_count = 0;
  both_sites.site_list_version = 0;
  player.set_sites(both_sites);
  cluster.run_for(30s);
  EXPECT_TRUE(player.are_servers_unreachable());
  EXPECT_EQ(node.played_count, 0);
  both_sites.site_list_version = 2;
  player.set_sites(both_sites);
  cluster.run_for(15s);
  EXPECT_GT(node.played_count, 50);
}

TEST(WaitingPlayerTest, IsNotAdmittedAfterTheEndOfTheMatch) {
  SmallCluster cluster({}, 40, 0);
  auto& edge = dynamic_cast<edge::Edge&>(*cluster.get_edges()[0]->node);
  edge.set_joins_frozen(true);
  const TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  cluster.advance_match("main", 1);
  edge.set_joins_frozen(false);
  cluster.run_for(4s);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::admitted));
  EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
}

TEST(WaitingPlayerTest, PendingEndStopsOnlyTheJoinsOfItsStream) {
  origin::TrackConfig derby_track = SmallCluster::default_track;
  derby_track.id = {8};
  derby_track.stream_name = "derby";
  SmallCluster cluster({}, 80, 0, 1, true, {SmallCluster::default_track, derby_track});
  const TestNode& admitted = cluster.add_player();
  cluster.run_for(4s);
  cluster.set_edge_serials(1);
  const TestNode& waiting = cluster.add_player();
  cluster.run_for(1s);
  const TestNode& derby_viewer = cluster.add_viewer("derby");
  const int played_count = admitted.played_count;
  cluster.run_for(10s);
  EXPECT_THAT(waiting.notices, ElementsAre(Key(PlayerNotice::waiting)));
  EXPECT_GT(derby_viewer.played_count, 100);
  EXPECT_GT(admitted.played_count, played_count + 170);
  EXPECT_FALSE(admitted.notices.contains(PlayerNotice::ended));
}

TEST(NextMatchTest, AdmissionWaitsForTheFirstChunkAndHasItsKey) {
  SmallCluster cluster({}, 40, 0);
  cluster.run_for(3s);
  cluster.advance_match("main", 1);
  cluster.run_for(2s);
  cluster.stop_input();
  cluster.run_for(500ms);
  cluster.advance_match("main", 1);
  TestNode& player = cluster.add_player();
  player.observe_message = [](const ControlMessage& message) {
    const auto* update = std::get_if<PlayerUpdate>(&message);
    EXPECT_FALSE(update != nullptr && update->missing_key_id);
  };
  cluster.run_for(1s);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::admitted));
  cluster.start_input();
  cluster.run_for(6s);
  EXPECT_GT(player.played_count, 50);
}

TEST(NextMatchTest, RestartOfTheEdgesInABreakGivesNoNotice) {
  SmallCluster cluster({}, 40, 0, 2);
  TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  cluster.advance_match("main", 1);
  cluster.run_for(8s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  player.notices.clear();
  cluster.set_edges_catching_up(true);
  cluster.restart_edges();
  cluster.run_for(8s);
  cluster.set_edges_catching_up(false);
  cluster.run_for(8s);
  EXPECT_THAT(player.notices, testing::IsEmpty());
}

TEST(ExpiredTokenTest, DenialReplacesTheNewsOfTheEndWhenTheNextMatchStarts) {
  SmallCluster cluster({}, 40, 0, 2);
  cluster.set_token_lifetime("expiring", 3s);
  TestNode& player = cluster.add_viewer("", "expiring");
  cluster.run_for(6s);
  cluster.advance_match("main", 1);
  cluster.run_for(60s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
  const int played_count = player.played_count;
  cluster.advance_match("main", 1);
  cluster.run_for(10s);
  EXPECT_THAT(player.notices[PlayerNotice::access_denied], testing::HasSubstr("expired"));
  player.notices.clear();
  cluster.run_for(60s);
  EXPECT_THAT(player.notices, testing::IsEmpty());
  EXPECT_EQ(player.played_count, played_count);
}

TEST(StaleEdgeTest, RequestAtOneEdgeEndsNoPlayersMatch) {
  SmallCluster cluster({}, 60, 0, 3);
  std::vector<TestNode*> players(6);
  for (TestNode*& player : players) player = &cluster.add_player();
  cluster.run_for(4s);
  for (TestNode* edge : cluster.get_edges()) {
    cluster.set_edge_serial(*edge, 1);
    players.push_back(&cluster.add_player());
    cluster.run_for(6s);
    cluster.set_edge_serial(*edge, 0);
    cluster.run_for(6s);
  }
  for (const TestNode* player : players) {
    EXPECT_FALSE(player->notices.contains(PlayerNotice::ended));
    EXPECT_GT(player->played_count, 150);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

TEST(DeliveryAccountTest, CreditsEqualTheBytesThatArrivedThroughFailuresAndDepartures) {
  SmallCluster cluster({}, 40, 24, 3);
  std::map<std::uint64_t, double> byte_counts;  // By node id.
  const auto count_bytes = [&](const Address& source, const Bytes& datagram) {
    const auto& nodes = cluster.get_fog_nodes();
    const auto node = std::ranges::find(nodes, source, &TestNode::address);
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (packet && node != nodes.end())
      byte_counts[node - nodes.begin()] += static_cast<double>(packet->data.size());
    return true;
  };
  const std::vector players{&cluster.add_player(), &cluster.add_player(), &cluster.add_player()};
  for (TestNode* player : players) player->filter_datagram = count_bytes;
  cluster.run_for(8s);
  cluster.kill_fog_nodes(4);
  cluster.run_for(4s);
  cluster.remove_player(*players[0]);
  cluster.run_for(20s);
  cluster.advance_match("main", 1);
  cluster.run_for(4s);

  std::map<std::uint64_t, double> credits;
  for (TestNode* node : cluster.get_schedulers()) {
    for (const auto& delivery :
         dynamic_cast<scheduler::Scheduler&>(*node->node).get_ledger().take_deliveries()) {
      credits[delivery.node_id] += static_cast<double>(delivery.byte_count);
    }
  }
  ASSERT_GT(byte_counts.size(), 10);
  EXPECT_EQ(credits.size(), byte_counts.size());
  for (const auto& [node_id, byte_count] : byte_counts) {
    EXPECT_NEAR(credits[node_id], byte_count, 0.01 * byte_count) << "node " << node_id;
  }
}

}  // namespace
}  // namespace fogrelay::player
