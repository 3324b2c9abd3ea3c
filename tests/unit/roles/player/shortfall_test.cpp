// A full system that cannot serve everyone. Each fog node has 19 slots.
#include <gmock/gmock.h>

#include "roles/fog/fog_node.h"
#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using Players = std::vector<TestNode*>;

bool is_admitted(const TestNode* player) {
  return player->notices.contains(PlayerNotice::admitted);
}

bool is_skip_free(const TestNode* player) {
  return player->played_count > 0 && player->skipped_count == 0;
}

// Every `edge_only_period`-th player is edge-only.
Players add_players(SmallCluster& cluster, int count, int edge_only_period = 1000) {
  Players players;
  for (int number = 1; number <= count; ++number) {
    players.push_back(&cluster.add_player(number % edge_only_period == 0));
    cluster.run_for(100ms);
  }
  cluster.run_for(10s);
  return players;
}

// Runs for 2 s. Returns the players that played throughout.
std::ptrdiff_t count_playing(SmallCluster& cluster, const Players& players) {
  for (TestNode* player : players) player->played_count = player->skipped_count = 0;
  cluster.run_for(2s);
  return std::ranges::count_if(players, is_skip_free);
}

enum class Absence : std::uint8_t { frozen, no_downlink, no_uplink };

void set_absent(SmallCluster& cluster, TestNode& player, Absence absence, bool is_absent) {
  const auto is_from_other = [&](const Address& source, Bytes& /*datagram*/) {
    return source.ip != player.address.ip;
  };
  switch (absence) {
    case Absence::frozen:
      player.is_frozen = is_absent;
      break;
    case Absence::no_downlink:
      player.filter_datagram = [=](const Address& /*source*/, Bytes& /*datagram*/) {
        return !is_absent;
      };
      break;
    case Absence::no_uplink:
      for (TestNode& node : cluster.get_nodes()) {
        node.filter_datagram = nullptr;
        if (is_absent) node.filter_datagram = is_from_other;
      }
      break;
  }
}

// The parameters are the kind of absence and the number of fog nodes. Without fog nodes the edge
// has no reserve.
class ReturnTest : public testing::TestWithParam<std::tuple<Absence, std::uint32_t>> {
 protected:
  void run_absence(Duration duration) {
    set_absent(cluster, *players[0], std::get<Absence>(GetParam()), true);
    cluster.run_for(duration);
    set_absent(cluster, *players[0], std::get<Absence>(GetParam()), false);
  }

  SmallCluster cluster{{}, 26, std::get<std::uint32_t>(GetParam())};
  Players players = add_players(cluster, 45);
  std::ptrdiff_t capacity = std::ranges::count_if(players, is_admitted);
};

TEST_P(ReturnTest, KeepsItsBandwidthWithinTheGracePeriod) {
  ASSERT_LE(capacity, 43);
  ASSERT_EQ(count_playing(cluster, players), capacity);
  players[0]->notices.erase(PlayerNotice::waiting);
  run_absence(Settings{}.grace_period);
  cluster.run_for(4s);
  EXPECT_FALSE(players[0]->notices.contains(PlayerNotice::waiting));
  EXPECT_EQ(std::ranges::count_if(players, is_admitted), capacity);
  EXPECT_EQ(std::ranges::count_if(players, is_skip_free), capacity - 1);
  EXPECT_EQ(count_playing(cluster, players), capacity);
}

TEST_P(ReturnTest, LogsTheGapWaitsAndGoesFirstAfterTheGracePeriod) {
  const auto count_released = [](const TestNode* player) {
    return player->played_count + player->skipped_count;
  };
  const int initial_lead = count_released(players[0]) - count_released(players[2]);
  players[0]->notices.clear();
  run_absence(45s);
  ASSERT_EQ(std::ranges::count_if(players, is_admitted), capacity);
  cluster.run_for(5s);
  EXPECT_TRUE(players[0]->notices.contains(PlayerNotice::waiting));
  EXPECT_FALSE(is_admitted(players[0]));

  cluster.remove_player(*players[1]);
  cluster.run_for(12s);
  EXPECT_TRUE(is_admitted(players[0]));
  EXPECT_EQ(std::ranges::count_if(players, is_admitted), capacity + 1);
  EXPECT_NEAR(count_released(players[0]) - count_released(players[2]), initial_lead, 2);
  EXPECT_EQ(count_playing(cluster, players), capacity);
}

INSTANTIATE_TEST_SUITE_P(Absences, ReturnTest,
                         testing::Combine(testing::Values(Absence::frozen, Absence::no_downlink,
                                                          Absence::no_uplink),
                                          testing::Values(0U, 40U)));

TEST(ShortfallTest, KeepsFogNodesThatEndTogetherUntilTheyAreReplaced) {
  SmallCluster cluster{{.max_extra_stripes = 0}, 26, 40};
  TestNode& player = *add_players(cluster, 1)[0];
  bool has_replacement = false;
  int early_leave_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    const auto* update = std::get_if<SubscriptionUpdate>(&message);
    has_replacement |= status != nullptr && status->direct_mask != 0;
    early_leave_count += update != nullptr && update->is_leaving && !has_replacement ? 1 : 0;
  };
  for (TestNode* node : cluster.get_fog_nodes())
    dynamic_cast<fog::FogNode&>(*node->node).set_paused(true);
  cluster.run_for(3s);
  EXPECT_TRUE(has_replacement);
  EXPECT_EQ(early_leave_count, 0);
}

TEST(ShortfallTest, KeepsALossyFogNodeUntilItIsReplaced) {
  SmallCluster cluster{{.max_extra_stripes = 0}, 26, 40};
  TestNode& player = *add_players(cluster, 1)[0];
  std::optional<Address> lossy_address;
  int packet_count = 0;
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    if (cluster.is_edge(source) || !is_stripe_packet(datagram)) return true;
    lossy_address = lossy_address.value_or(source);
    return source != lossy_address || ++packet_count % 3 != 0;
  };
  bool has_replacement = false;
  std::vector<bool> leaves_after_replacement;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    const auto* update = std::get_if<SubscriptionUpdate>(&message);
    has_replacement |=
        (status != nullptr && status->direct_mask != 0) || (update != nullptr && update->ticket);
    if (update != nullptr && update->is_leaving)
      leaves_after_replacement.push_back(has_replacement);
  };
  cluster.run_for(15s);
  ASSERT_FALSE(leaves_after_replacement.empty());
  EXPECT_TRUE(leaves_after_replacement.front());
}

TEST(ShortfallTest, ARequestIsUrgentIfTheOnlySourcesAreCorrupt) {
  SmallCluster cluster{{}, 26, 40};
  const Players players = add_players(cluster, 45);
  bool has_urgent_request = false;
  for (TestNode* player : {players[0], players[1], players[2], players[3], players[4]}) {
    player->filter_datagram = [&](const Address& source, Bytes& datagram) {
      if (!cluster.is_edge(source) && is_stripe_packet(datagram)) datagram.back() ^= 1;
      return true;
    };
    player->observe_message = [&](const ControlMessage& message) {
      const auto* update = std::get_if<PlayerUpdate>(&message);
      has_urgent_request |= update != nullptr && update->is_urgent;
    };
  }
  for (TestNode* scheduler : cluster.get_schedulers()) scheduler->is_frozen = true;  // No ban.
  cluster.run_for(4s);
  EXPECT_TRUE(has_urgent_request);
}

TEST(ShortfallTest, APlayerWhoseLeaseHasExpiredWaitsAndGoesFirst) {
  SmallCluster cluster{{}, 5, 0};  // Room for one.
  const Players players = add_players(cluster, 3);
  players[0]->notices.clear();
  players[0]->is_frozen = true;
  cluster.run_for(16min);
  players[0]->is_frozen = false;
  cluster.run_for(3s);
  EXPECT_TRUE(players[0]->notices.contains(PlayerNotice::waiting));
  EXPECT_GT(players[0]->skipped_count, 16 * 60 * 18);
  cluster.remove_player(*players[1]);
  cluster.run_for(4s);
  EXPECT_EQ(count_playing(cluster, {players[0]}), 1);
  EXPECT_FALSE(is_admitted(players[2]));
}

TEST(ShortfallTest, AnEdgeThatWasUnavailableIsAskedAgain) {
  SmallCluster cluster{{}, 26, 20, 2};  // Without fog nodes, each edge has room for six.
  auto& second_edge = dynamic_cast<edge::Edge&>(*cluster.get_edges()[1]->node);
  second_edge.set_draining(true);
  const Players players = add_players(cluster, 10);
  cluster.kill_fog_nodes(20);
  cluster.run_for(5s);
  second_edge.set_draining(false);
  cluster.run_for(8s);
  EXPECT_EQ(count_playing(cluster, players), 10);
}

TEST(ShortfallTest, APlayerSplitsARequestThatNoSingleEdgeCanMeet) {
  SmallCluster cluster{{}, 15, 20, 2};  // Without fog nodes, each edge has room for 3.6 players.
  const Players players = add_players(cluster, 7);
  cluster.kill_fog_nodes(20);
  cluster.run_for(20s);
  EXPECT_EQ(count_playing(cluster, players), 7);
}

TEST(ShortfallTest, AllFindTheLastEdgeThatHasTheStream) {
  SmallCluster cluster{{}, 100, 24, 12};
  const Players players = add_players(cluster, 8);
  const std::vector<TestNode*> edges = cluster.get_edges();
  for (TestNode* edge : std::span{edges}.subspan(1)) {
    edge->filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
      return source != cluster.get_nodes().front().address;  // The origin.
    };
  }
  cluster.run_for(10s);
  EXPECT_EQ(count_playing(cluster, players), 8);
}

// No session may end. See journal/bugs/backlog-after-a-freeze-outlasts-7-s.md.
TEST(ShortfallTest, NobodySkips7SecondsAfterTheEdgeWasFrozen) {
  std::ptrdiff_t skipping_count = 0;
  for (const Duration freeze_duration : {8000ms, 8200ms, 8400ms, 8600ms}) {
    SmallCluster cluster{{}, 26, 40};
    const Players players = add_players(cluster, 45);
    cluster.kill_fog_nodes(2);  // The reserve is in use from now on.
    cluster.run_for(2s);
    cluster.get_edges()[0]->is_frozen = true;
    cluster.run_for(freeze_duration);
    cluster.get_edges()[0]->is_frozen = false;
    cluster.run_for(7s);
    const auto admitted_count = std::ranges::count_if(players, is_admitted);
    skipping_count += admitted_count - count_playing(cluster, players);
    EXPECT_EQ(std::ranges::count_if(
                  players, [](const TestNode* player) { return player->played_count > 0; }),
              admitted_count);
    EXPECT_EQ(count_playing(cluster, players), admitted_count);
  }
  EXPECT_EQ(skipping_count, 0);
}

TEST(ShortfallTest, StarvedPlayersReleaseTheirFogStripesToCompleteOthers) {
  SmallCluster cluster{{}, 52, 80};
  const Players players = add_players(cluster, 85);
  cluster.kill_fog_nodes(20);
  cluster.run_for(10s);
  // 1,140 fog slots and the edge's 190 suffice for 66 players.
  EXPECT_GE(count_playing(cluster, players), 62);
}

TEST(ShortfallTest, PlayersThatAreRestoredBeforeTheDeadlineDoNotSkip) {
  SmallCluster cluster{{}, 78, 120};
  const Players players = add_players(cluster, 125);
  cluster.kill_fog_nodes(18);  // The rest suffices for 111 of the 119 admitted players.
  cluster.run_for(6s);
  EXPECT_GE(std::ranges::count_if(players, is_skip_free), 92);
}

TEST(ShortfallTest, EdgeOnlyPlayersLeaveTheReserveThatASurgeNeeds) {
  SmallCluster cluster{{.max_edge_only_fraction = 1}, 52, 80};  // The fog has room for 76.
  const Players players = add_players(cluster, 90, 6);
  EXPECT_GE(std::ranges::count_if(players, is_skip_free), 72);
  EXPECT_TRUE(is_admitted(players[5]));
}

TEST(ShortfallTest, PlayersWithRevocableStripesNeedNoRepairReserve) {
  // The feeds leave 18 slots: 1 for each player's cut reserve, or 3 with its repair reserve.
  SmallCluster cluster{{.repair_reserve = 0.1}, 20, 60};
  EXPECT_GE(std::ranges::count_if(add_players(cluster, 30), is_skip_free), 12);
}

}  // namespace
}  // namespace fogrelay::player
