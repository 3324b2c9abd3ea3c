// A loss of fog nodes beyond the edges' reserve. See journal/step-down.md.
#include "ladder_cluster.h"
#include "roles/player/renditions/rendition_policy.h"
#include "roles/player/renditions/source_losses.h"

namespace fogrelay::player {
namespace {

using testing::Contains;
using testing::Pair;

constexpr std::uint32_t fog_count = 40;
constexpr int player_count = 24;
constexpr double small_edge_mbps = 28;  // It could replace a fifth of the players' stripes.

std::vector<origin::TrackConfig> make_ladder() {
  return {make_track(7, 4000), make_track(8, 1200), make_track(9, 500)};
}

std::vector<TestNode*> add_settled_players(SmallCluster& cluster) {
  std::vector<TestNode*> players = add_players(cluster, player_count);
  cluster.run_for(4s);
  return players;
}

Duration measure_max_delay(SmallCluster& cluster, TestNode& player) {
  player.max_delay = 0us;
  cluster.run_for(3s);
  return player.max_delay;
}

void stop_schedulers(SmallCluster& cluster) {
  for (TestNode* scheduler : cluster.get_schedulers()) scheduler->is_frozen = true;
}

// The parameter is the time of the loss within the keyframe interval, in ms.
class StepDownPhaseTest : public testing::TestWithParam<int> {};

TEST_P(StepDownPhaseTest, LossOfHalfTheNodesAndTheSchedulerCausesNoSkip) {
  SmallCluster cluster({}, small_edge_mbps, fog_count, 1, true, make_ladder());
  const std::vector<TestNode*> players = add_settled_players(cluster);
  cluster.run_for(std::chrono::milliseconds{GetParam()});
  stop_schedulers(cluster);
  cluster.kill_fog_nodes(fog_count / 2);
  cluster.run_for(5s);
  int lowered_count = 0;
  for (const TestNode* player : players) {
    expect_continuous_playback(*player);
    lowered_count +=
        std::ranges::count(player->renditions, std::pair{500, SwitchReason::shortage}) > 0 ? 1 : 0;
  }
  EXPECT_GT(lowered_count, player_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Phases, StepDownPhaseTest, testing::Values(0, 250, 500, 750));

TEST(StepDownTest, SurvivingNodesCarryTheLowestRenditionWithoutAScheduler) {
  SmallCluster cluster({}, small_edge_mbps, fog_count, 1, true, make_ladder());
  const std::vector<TestNode*> players = add_settled_players(cluster);
  stop_schedulers(cluster);
  cluster.kill_fog_nodes(fog_count / 2);
  cluster.run_for(2s);
  const auto lowered = std::ranges::find(players, TrackId{9}, &TestNode::last_track_id);
  ASSERT_NE(lowered, players.end());
  TestNode& player = **lowered;
  set_ceiling(player, 500);
  cluster.run_for(5s);
  player.fog_byte_count = 0;
  cluster.run_for(4s);
  EXPECT_THAT(player.renditions, Contains(Pair(500, SwitchReason::shortage)));
  EXPECT_GT(player.fog_byte_count, 0.9 * 4 * 500'000 / 8);
}

// With keyframes 0.5 s apart, the hold alone delays no chunk by half the playout deadline.
TEST(StepDownTest, ShortOutageLowersOnlyPlayersThatWereRefusedOrDelayed) {
  for (const Duration outage_duration : {500ms, 700ms}) {
    SmallCluster cluster({}, small_edge_mbps, fog_count, 1, true, make_ladder());
    cluster.set_keyframe_interval(500ms);
    const std::vector<TestNode*> players = add_settled_players(cluster);
    std::set<const TestNode*> short_players;
    const TimePoint end_time = cluster.get_time() + outage_duration;
    for (TestNode* player : players) {
      player->max_delay = 0us;
      player->filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
        return cluster.is_edge(source) || source.get_ipv4() % 2 == 0 ||
               cluster.get_time() >= end_time;
      };
      player->observe_message = [&, player](const ControlMessage& message) {
        const auto* offer = std::get_if<TrackSwitch>(&message);
        const auto* status = offer != nullptr ? &offer->status : std::get_if<EdgeStatus>(&message);
        if (std::holds_alternative<RepairRefusal>(message) ||
            (status != nullptr && status->retry_after > 0us))
          short_players.insert(player);
      };
    }
    while (cluster.get_time() < end_time + 3s) {
      cluster.run_for(5ms);
      for (const TestNode* player : players) {
        ASSERT_TRUE(player->last_track_id == TrackId{7} || short_players.contains(player))
            << "outage of " << outage_duration / 1ms << " ms";
        if (player->max_delay > 1s) short_players.insert(player);
      }
    }
    for (const TestNode* player : players) expect_continuous_playback(*player);
  }
}

TEST(StepDownTest, OnlyAPlayerWithALowerRenditionHoldsKeyframes) {
  SmallCluster cluster({}, small_edge_mbps, fog_count, 1, true, make_ladder());
  const std::vector<TestNode*> players = add_settled_players(cluster);
  const Duration delay = measure_max_delay(cluster, *players[0]);
  EXPECT_GT(delay, 480ms);
  EXPECT_LT(delay, 600ms);
  set_ceiling(*players[0], 500);
  cluster.run_for(4s);
  EXPECT_LT(measure_max_delay(cluster, *players[0]), 480ms);
}

TEST(StepDownTest, HeldKeyframeCountsInTheReportedDelay) {
  SmallCluster cluster({}, small_edge_mbps, fog_count, 1, true, make_ladder());
  add_settled_players(cluster);
  Duration reported_delay{};
  cluster.observe_player = [&](std::uint32_t /*site_id*/, const edge::PlayerSample& sample) {
    reported_delay = std::max(reported_delay, sample.update.max_delay);
  };
  cluster.run_for(4s);
  EXPECT_GT(reported_delay, 480ms);
}

TEST(StepDownTest, LowDelaySettingTurnsTheHoldOff) {
  SmallCluster cluster({.low_delay = true}, small_edge_mbps, fog_count, 1, true, make_ladder());
  EXPECT_LT(measure_max_delay(cluster, *add_settled_players(cluster)[0]), 300ms);
}

TEST(StepDownTest, SingleRenditionIsNotHeld) {
  SmallCluster cluster({}, small_edge_mbps, fog_count);
  EXPECT_LT(measure_max_delay(cluster, *add_settled_players(cluster)[0]), 300ms);
}

TEST(StepDownTest, NothingIsHeldWhileTheEdgeCouldReplaceHalfOfTheNodes) {
  SmallCluster cluster({}, 100, fog_count, 1, true, make_ladder());
  EXPECT_LT(measure_max_delay(cluster, *add_settled_players(cluster)[0]), 300ms);
}

TEST(StepDownTest, RecentRaiseFallsBackToTheEntitlement) {
  RenditionState state{.current_rate = {4'000'000}, .admitted_rate = {1'200'000}, .is_short = true};
  EXPECT_EQ(get_rate_limit(state, 2s), (RateLimit{lowest_rate, SwitchReason::shortage}));
  state.is_raise_recent = true;
  EXPECT_EQ(get_rate_limit(state, 2s), (RateLimit{state.admitted_rate, SwitchReason::shortage}));
}

TEST(StepDownTest, StarvationAfterARecentRaiseFallsBackToTheEntitlement) {
  RenditionState state{.current_rate = {4'000'000}, .admitted_rate = {1'200'000}};
  state.is_starved = true;
  state.is_raise_recent = true;
  EXPECT_EQ(get_rate_limit(state, 2s), (RateLimit{state.admitted_rate, SwitchReason::shortage}));
  state.current_rate = state.admitted_rate;
  EXPECT_EQ(get_rate_limit(state, 2s), (RateLimit{lowest_rate, SwitchReason::shortage}));
}

TEST(StepDownTest, LatePlayerOnANarrowLineDeclinesItsRestoration) {
  RenditionState state{.current_rate = {125'000}, .admitted_rate = {300'000}};
  state.is_stable = true;
  state.playback_delay = 1600ms;
  OfferState offer{.target_rate = state.admitted_rate};
  offer.is_usable = offer.is_reached = true;
  EXPECT_EQ(choose_answer(state, get_rate_limit(state, 2s), offer, 2s), OfferAnswer::take);
  state.downlink_limit = state.admitted_rate;
  EXPECT_EQ(choose_answer(state, get_rate_limit(state, 2s), offer, 2s), OfferAnswer::decline);
  state.playback_delay = 1200ms;
  EXPECT_EQ(choose_answer(state, get_rate_limit(state, 2s), offer, 2s), OfferAnswer::take);
}

TEST(SourceLossesTest, CountsOnlyRecentLossesOfNeededStripes) {
  SourceLosses losses;
  const TimePoint start{10s};
  for (const std::size_t live_count : {22, 20, 18, 20, 19}) losses.record_supply(start, live_count);
  EXPECT_EQ(losses.count_recent_losses(), 3);
  losses.change_track();
  losses.record_supply(start + 1s, 0);
  EXPECT_EQ(losses.count_recent_losses(), 3);
  EXPECT_TRUE(losses.has_recent_supply(start + 1s));
  losses.record_supply(start + 5s, 0);
  EXPECT_EQ(losses.count_recent_losses(), 0);
  EXPECT_FALSE(losses.has_recent_supply(start + 5s));
}

}  // namespace
}  // namespace fogrelay::player
