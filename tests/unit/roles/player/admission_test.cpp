#include <gmock/gmock.h>

#include <set>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

bool is_admitted(const TestNode& player) { return player.notices.contains(PlayerNotice::admitted); }

TEST(AdmissionTest, RestartedEdgeKeepsTheOrderOfArrival) {
  SmallCluster cluster{{}, 10, 0};  // Room for two.
  dynamic_cast<edge::Edge&>(*cluster.get_edges()[0]->node).set_joins_frozen(true);
  std::vector<TestNode*> players;
  for (int index = 0; index < 10; ++index) {
    players.push_back(&cluster.add_player());
    cluster.run_for(700ms);
  }
  cluster.restart_edges();
  cluster.run_for(10s);
  for (std::size_t index = 0; index < players.size(); ++index)
    EXPECT_EQ(is_admitted(*players[index]), index < 2) << index;
}

// Six players return after their grace period, 700 ms apart, to an edge that others have filled.
// Returns their indices in the order in which the departures of those others admit them.
std::vector<std::size_t> list_rejoin_order(bool restarts_edge) {
  constexpr std::size_t player_count = 6;
  SmallCluster cluster{{.grace_period = 5s}, 28, 0};  // Room for six.
  std::vector<TestNode*> players;
  std::vector<TestNode*> successors;
  for (auto* group : {&players, &successors}) {
    while (group->size() < player_count) group->push_back(&cluster.add_player());
    cluster.run_for(5s);
  }
  EXPECT_TRUE(std::ranges::none_of(successors, [](auto* node) { return is_admitted(*node); }));
  for (TestNode* player : players) {
    EXPECT_EQ(player->notices.erase(PlayerNotice::admitted), 1U);
    player->is_frozen = true;
  }
  cluster.run_for(15s);
  for (TestNode* player : players) {
    player->is_frozen = false;
    cluster.run_for(700ms);
  }
  cluster.run_for(5s);
  if (restarts_edge) cluster.restart_edges();
  cluster.run_for(20s);
  std::vector<std::size_t> indices;
  for (TestNode* successor : successors) {
    cluster.remove_player(*successor);
    cluster.run_for(5s);
    for (std::size_t index = 0; index < player_count; ++index) {
      if (players[index]->notices.erase(PlayerNotice::admitted) > 0) indices.push_back(index);
    }
  }
  return indices;
}

TEST(AdmissionTest, AdmitsReturningPlayersInOrderOfArrival) {
  EXPECT_THAT(list_rejoin_order(false), testing::ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(AdmissionTest, RestartedEdgeKeepsTheOrderOfReturningPlayers) {
  EXPECT_THAT(list_rejoin_order(true), testing::ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(AdmissionTest, AdmitsWaitingPlayersInOrderOfArrivalAndOffersTheOverflowUrl) {
  SmallCluster cluster{{.overflow_url = "https://cdn.example/live"}, 10, 0};  // Room for two.
  std::vector<TestNode*> players;
  for (int index = 0; index < 6; ++index) {
    players.push_back(&cluster.add_player());
    cluster.run_for(100ms);
  }
  cluster.run_for(10s);
  EXPECT_EQ(players[5]->notices[PlayerNotice::waiting], "https://cdn.example/live");
  const std::vector<Duration>& durations = players[5]->retry_durations;
  EXPECT_THAT(durations.size(), testing::AllOf(testing::Ge(3), testing::Le(6)));
  EXPECT_EQ(std::set(durations.begin(), durations.end()).size(), durations.size());

  for (std::size_t left_count = 0; left_count < 4; ++left_count) {
    for (std::size_t index = 0; index < players.size(); ++index) {
      EXPECT_EQ(is_admitted(*players[index]), index < left_count + 2) << index;
    }
    EXPECT_GT(players[left_count]->played_count, 0);
    EXPECT_EQ(players[left_count]->skipped_count, 0);
    cluster.remove_player(*players[left_count]);
    cluster.run_for(2s);
  }
}

TEST(AdmissionTest, TellsWaitingPlayersOfEachNewOverflowUrlWithoutFlapping) {
  SmallCluster cluster{{.overflow_url = "https://a.example/"}, 10, 0, 2};
  const auto get_edge = [&](std::size_t index) -> edge::Edge& {
    return dynamic_cast<edge::Edge&>(*cluster.get_edges()[index]->node);
  };
  get_edge(0).set_joins_frozen(true);
  get_edge(1).set_joins_frozen(true);
  TestNode& player = cluster.add_player();
  std::string reported_url;
  for (const auto& url :
       std::vector<std::optional<std::string>>{{}, "https://b.example/", "", {}}) {
    for (const std::size_t index : {0, 1}) {
      get_edge(index).set_overflow_url(url);
      cluster.run_for(10s);
      if (auto notice = player.notices.extract(PlayerNotice::waiting))
        reported_url = notice.mapped();
      cluster.run_for(10s);
      EXPECT_FALSE(player.notices.contains(PlayerNotice::waiting));
    }
    EXPECT_EQ(reported_url, url.value_or("https://a.example/"));
  }
}

TEST(AdmissionTest, LimitsEdgeOnlyViewersWithoutBlockingOthers) {
  SmallCluster cluster{{.max_edge_only_fraction = 0.2}, 30, 24};
  const TestNode& first = cluster.add_player(true);
  cluster.run_for(100ms);
  const TestNode& second = cluster.add_player(true);
  cluster.run_for(100ms);
  const TestNode& third = cluster.add_player();
  cluster.run_for(2s);
  EXPECT_TRUE(is_admitted(first));
  EXPECT_FALSE(is_admitted(second));
  EXPECT_TRUE(is_admitted(third));
}

TEST(AdmissionTest, AdmitsAWaitingFogViewerBeforeAnEarlierEdgeOnlyOneAfterAPause) {
  SmallCluster cluster{{.max_edge_only_fraction = 1}, 29, 24};  // Room for five whole streams.
  for (int index = 0; index < 4; ++index) cluster.add_player(true);
  cluster.run_for(2s);
  auto& edge = dynamic_cast<edge::Edge&>(*cluster.get_edges()[0]->node);
  edge.set_joins_frozen(true);
  const TestNode& edge_only_player = cluster.add_player(true);
  cluster.run_for(100ms);
  const TestNode& fog_player = cluster.add_player();
  cluster.run_for(4s);
  edge.set_joins_frozen(false);
  cluster.run_for(10s);
  EXPECT_TRUE(is_admitted(fog_player));
  EXPECT_TRUE(is_admitted(edge_only_player));
}

class SlowDownlinkTest : public testing::TestWithParam<std::tuple<double, std::uint32_t>> {};

TEST_P(SlowDownlinkTest, TellsThePlayerAndLimitsWhatItDraws) {
  const auto [downlink_mbps, fog_count] = GetParam();
  SmallCluster cluster{{}, 40, fog_count};
  const TestNode& healthy = cluster.add_player();
  TestNode& slow = cluster.add_player();
  slow.downlink.emplace(downlink_mbps * 1e6 / 8, 30'000);
  cluster.run_for(15s);
  EXPECT_TRUE(slow.notices.contains(PlayerNotice::downlink_too_slow));
  slow.offered_byte_count = 0;
  cluster.run_for(30s);
  const double stream_wire_mbps = 4.126;
  EXPECT_LE(slow.offered_byte_count * 8e-6 / 30, 1.25 * stream_wire_mbps);
  EXPECT_EQ(healthy.skipped_count, 0);
  EXPECT_FALSE(healthy.notices.contains(PlayerNotice::downlink_too_slow));
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowDownlinkTest,
                         testing::Combine(testing::Values(1.0, 2.0, 3.5),
                                          testing::Values(0U, 30U)));

}  // namespace
}  // namespace fogrelay::player
