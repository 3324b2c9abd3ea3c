// Which edges a player asks, keeps and releases while some of them fail or are full.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "roles/player/edges/direct_planner.h"
#include "roles/player/edges/edge_set.h"
#include "small_cluster.h"
#include "wire/credentials.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::Each;
using testing::Pair;

// Returns the edge that admits `player`.
TestNode& wait_for_admission(SmallCluster& cluster, TestNode& player) {
  Address edge_address;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (cluster.is_edge(source) && has_packet_type(datagram, PacketType::sealed_reply))
      edge_address = source;
    return true;
  };
  for (int step = 0; step < 5000 && !player.notices.contains(PlayerNotice::admitted); ++step)
    cluster.run_for(1ms);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::admitted));
  player.filter_datagram = nullptr;
  return cluster.get_nodes().at(edge_address.get_ipv4());
}

TEST(EdgeChoiceTest, HedgesAtEdgesWithAnOpenChannelIfThePreferredOnesHaveNone) {
  SmallCluster cluster{{}, 100, 0, 4};
  TestNode& node = cluster.add_player();
  node.node.reset();
  std::vector<Site> sites;
  for (const TestNode* edge : cluster.get_edges())
    sites.push_back({.id = static_cast<std::uint32_t>(sites.size()), .edge = edge->address});
  const Settings settings;
  Random random{expand_test_seed(1)};
  ClientIdentity identity{PeerRole::viewer, "viewer",
                          derive_server_public_key(cluster.get_keys().get_secret()), random};
  const PlayerLease lease{settings, identity, node};
  const ClusterInfo info;
  const PlayerHooks hooks;
  PlaybackLog log{node, Settings{}.playout_deadline};
  const Timeline timeline{info, hooks, node, random, log};
  EdgeSet edges{sites, identity, node, lease, timeline};
  node.filter_datagram = [&](const Address& source, Bytes& datagram) {
    std::ignore = edges.find_server(source)->receive_datagram(cluster.get_time(), datagram);
    return false;
  };
  for (const auto& [index, expected_mask] :
       {std::pair{3, "1011"}, {2, "1111"}, {0, "1011"}, {1, "0011"}}) {
    edges[index].send_hello();
    cluster.run_for(50ms);
    EXPECT_EQ(edges.choose_hedge_edges(cluster.get_time()),
              std::bitset<max_edge_link_count>{expected_mask});
  }
}

TEST(EdgeChoiceTest, DistantPlayerDoesNotDuplicateTheBacklogOfItsDirectStripes) {
  SmallCluster cluster{{}, 4.8, 0, 2};
  TestNode& player = cluster.add_player();
  player.access_delay = 200ms;
  TestNode& home = wait_for_admission(cluster, player);
  cluster.run_for(12s);
  home.is_frozen = true;
  cluster.run_for(1s);
  home.is_frozen = false;
  cluster.run_for(1s);
  int repair_count = 0;
  int home_repair_count = 0;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (!packet || !packet->header.is_repair) return true;
    ++repair_count;
    home_repair_count += source == home.address ? 1 : 0;
    return true;
  };
  cluster.run_for(4s);
  constexpr int missed_stripe_count = 18 * data_stripe_count;  // One second of the stream.
  EXPECT_LT(home_repair_count, missed_stripe_count);
  // An open bug: journal/bugs/distant-player-duplicates-its-backlog.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(repair_count, missed_stripe_count), "repair_count");
  EXPECT_LT(repair_count, 3 * missed_stripe_count);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(EdgeChoiceTest, ReleasesItsDirectStripesAtEachEdgeThatAReferralReplaces) {
  SmallCluster cluster{{}, 100, 0, 8};
  cluster.add_player(true);
  std::map<TestNode*, StripeMask> requested_masks;
  for (TestNode* edge : cluster.get_edges()) {
    edge->observe_message = [&, edge](const ControlMessage& message) {
      if (const auto* update = std::get_if<PlayerUpdate>(&message))
        requested_masks[edge] = update->direct_mask;
    };
  }
  cluster.run_for(3s);
  // Each edge that the player asks loses the origin, until it has followed two referrals.
  for (int step = 0; step < 400 && requested_masks.size() < 6; ++step) {
    for (const auto& [edge, mask] : requested_masks) {
      edge->filter_datagram = [](const Address& source, Bytes& /*datagram*/) {
        return source.get_ipv4() != 0;
      };
    }
    cluster.run_for(50ms);
  }
  ASSERT_EQ(requested_masks.size(), 6);
  cluster.run_for(4s);
  EXPECT_EQ(
      std::ranges::count_if(requested_masks, [](const auto& entry) { return entry.second != 0; }),
      1);
}

TEST(EdgeChoiceTest, RequestBecomesUrgentAfterOneRoundOfRefusalsOnALongPath) {
  SmallCluster cluster{{}, 100, 0};
  TestNode node{cluster, {}};
  Random random{expand_test_seed(1)};
  const ClientIdentity identity{PeerRole::viewer, "viewer",
                                derive_server_public_key(expand_test_seed(2)), random};
  const Duration rtt = 500ms;
  std::vector<EdgeConnection> edges(4, {{{identity, node, Address{}}}});
  DirectPlanner planner;
  TimePoint now{10s};
  for (std::size_t index = 0; index < edges.size(); ++index) {
    EdgeConnection& edge = edges[index];
    edge.add_rtt_sample(rtt);
    edge.sent_mask = edge.requested_mask = planner.plan_stripes(now, edges, {}, 1s).at(index);
    ASSERT_EQ(edge.sent_mask, all_data_stripes_mask);
    planner.handle_grant(now += rtt, edge, {.echoed_send_time = 1us, .retry_after = 800ms}, 50ms);
  }
  std::ignore = planner.plan_stripes(now, edges, {}, 1s);
  EXPECT_TRUE(planner.is_urgent());
}

TEST(EdgeChoiceTest, TellsEachEdgeThatRefusedItOnceItHasTwentyStripes) {
  SmallCluster cluster{{}, 10, 30, 3};
  std::vector<TestNode*> players(12);
  for (TestNode*& player : players) player = &cluster.add_player();
  cluster.run_for(5s);
  // For each edge and player after an urgent request: whether the last update reported 20 stripes.
  std::map<std::pair<TestNode*, std::uint64_t>, bool> reports;
  for (TestNode* edge : cluster.get_edges()) {
    edge->observe_message = [&, edge](const ControlMessage& message) {
      const auto* update = std::get_if<PlayerUpdate>(&message);
      if (update == nullptr || !(update->is_urgent || reports.contains({edge, update->player_id})))
        return;
      reports[{edge, update->player_id}] =
          update->fog_stripe_count + update->other_direct_count >= data_stripe_count;
    };
  }
  for (TestNode* player : players) {
    player->filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
      return cluster.is_edge(source);
    };
  }
  cluster.run_for(1500ms);
  ASSERT_GT(reports.size(), players.size());
  ASSERT_THAT(reports, testing::Contains(Pair(testing::_, false)));
  for (TestNode* player : players) player->filter_datagram = nullptr;
  cluster.run_for(4s);
  EXPECT_THAT(reports, Each(Pair(testing::_, true)));
}

TEST(EdgeChoiceTest, KeepsItsDirectStripesWhileFogNodesAcceptButSendNothing) {
  SmallCluster cluster{{}, 100, 60};
  TestNode& player = cluster.add_player();
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    return cluster.is_edge(source) || !is_stripe_packet(datagram);
  };
  cluster.run_for(4s);
  int release_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* update = std::get_if<PlayerUpdate>(&message);
    release_count += update != nullptr && update->direct_mask != all_data_stripes_mask ? 1 : 0;
  };
  cluster.run_for(25s);
  EXPECT_EQ(release_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
