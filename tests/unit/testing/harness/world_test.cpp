#include <gmock/gmock.h>

#include <map>
#include <set>

#include "test_scenario.h"
#include "testing/harness/world/frame_schedule.h"
#include "testing/harness/world/schedule.h"

namespace fogrelay::harness {
namespace {

std::vector<Action> select_actions(const World& world, ActionKind kind) {
  std::vector<Action> actions = build_schedule(world);
  std::erase_if(actions, [&](const Action& action) { return action.kind != kind; });
  return actions;
}

std::vector<double> get_site_shares(const World& world, Role role) {
  std::vector<double> shares(world.get_scenario().edges.site_count);
  for (const NodeIndex node : world.get_nodes(role)) {
    shares[world.get_node(node).site] += 1.0 / world.get_nodes(role).size();
  }
  return shares;
}

TEST(WorldTest, RanksPlayersAndFogNodesInOppositeZipfOrders) {
  scenario::Scenario scenario = create_test_scenario(20'000, 20'000);
  scenario.edges.site_skew = scenario.edges.fog_site_skew = 1;
  const World world(scenario, 1);
  const std::vector<double> expected{0.48, 0.24, 0.16, 0.12};
  EXPECT_THAT(get_site_shares(world, Role::player),
              testing::Pointwise(testing::DoubleNear(0.015), expected));
  EXPECT_THAT(get_site_shares(world, Role::fog),
              testing::Pointwise(testing::DoubleNear(0.015),
                                 std::vector<double>(expected.rbegin(), expected.rend())));
}

TEST(WorldTest, GivesALargeSiteFurtherServersOutOfTheSameCoresAndBandwidth) {
  scenario::Scenario scenario = create_test_scenario(100, 20'000);
  scenario.edges.site_skew = 1;  // The sites' shares are 0.48, 0.24, 0.16 and 0.12.
  scenario.edges.total_mbps = 700;
  scenario.edges.edge_core_count = 21;
  scenario.edges.scheduler_core_count = 10;
  scenario.edges.max_scheduler_core_count = 2;
  const World world(scenario, 1);
  std::vector<int> sites;
  std::vector<double> core_counts;
  for (const NodeIndex scheduler : world.get_nodes(Role::scheduler)) {
    sites.push_back(world.get_node(scheduler).site);
    core_counts.push_back(world.get_core_count(scheduler));
    const NodeIndex edge = world.get_first_node(Role::edge) + world.get_role_index(scheduler);
    EXPECT_EQ(world.get_node(edge).site, sites.back());
    EXPECT_EQ(world.get_node(edge).rate_mbps, 100);
    EXPECT_EQ(world.get_core_count(edge), 3);
  }
  EXPECT_THAT(sites, testing::ElementsAre(0, 1, 2, 3, 0, 0, 1));
  EXPECT_THAT(core_counts,
              testing::Pointwise(testing::DoubleNear(0.1), {1.6, 1.2, 1.6, 1.2, 1.6, 1.6, 1.2}));
}

TEST(WorldTest, NegativeFogSkewRanksFogNodesInThePlayersOrder) {
  scenario::Scenario scenario = create_test_scenario(20'000, 1);
  scenario.edges.fog_site_skew = -1;
  EXPECT_THAT(get_site_shares(World(scenario, 1), Role::fog),
              testing::Pointwise(testing::DoubleNear(0.015), {0.48, 0.24, 0.16, 0.12}));
}

TEST(WorldTest, DrawsIspsByTheirShares) {
  scenario::Scenario scenario = create_test_scenario(0, 20'000);
  scenario.edges.isp_shares = {0.5, 0, 0.3, 0.2};
  const World world(scenario, 1);
  std::vector<double> shares(4);
  for (const NodeIndex node : world.get_nodes(Role::player)) {
    shares.at(world.get_node(node).isp) += 1.0 / 20'000;
  }
  EXPECT_THAT(shares, testing::Pointwise(testing::DoubleNear(0.015), scenario.edges.isp_shares));
}

TEST(WorldTest, PrefixTableLocatesAllHomesExceptTheUnknownFraction) {
  scenario::Scenario scenario = create_test_scenario(0, 20'000);
  scenario.edges.isp_shares = {0.9, 0.1};
  scenario.edges.failure_domains_per_site = 3;
  scenario.edges.unknown_location_fraction = 0.2;
  const World world(scenario, 1);
  const PrefixTable table = world.create_prefix_table();
  int unknown_count = 0;
  for (const NodeIndex node : world.get_nodes(Role::player)) {
    ASSERT_EQ(world.find_node(world.get_address(node)), node);
    const NodeSpec& spec = world.get_node(node);
    const Location location = table.find_location(world.get_address(node));
    const Location expected{spec.site, spec.domain,
                            derive_name_id("isp-" + std::to_string(spec.isp))};
    ASSERT_THAT(location, testing::AnyOf(expected, Location{}));
    unknown_count += location == Location{} ? 1 : 0;
  }
  EXPECT_NEAR(unknown_count, 4000, 250);
}

TEST(WorldTest, AddsInterSiteDelayOnlyBetweenSites) {
  const World world(create_test_scenario(0, 40), 1);
  const NodeIndex edge = world.get_first_node(Role::edge);
  for (const NodeIndex player : world.get_nodes(Role::player)) {
    const Duration delay = world.get_path_delay(edge, player);
    EXPECT_EQ(delay, world.get_path_delay(player, edge));
    EXPECT_EQ(delay == 5ms, world.get_node(player).site == 0);
    EXPECT_LE(delay, 20ms);
    EXPECT_EQ(world.find_node(world.get_address(player)), player);
  }
  EXPECT_EQ(world.find_node(Address::from_ipv4(0x0b000000, 1)), std::nullopt);
}

TEST(ScheduleTest, JoinsHalfOfFrontLoadedPlayersInTheFirstTenth) {
  scenario::Scenario scenario = create_test_scenario(0, 10'000);
  scenario.players[0].join_shape = scenario::JoinShape::front_loaded;
  const std::vector<Action> joins = select_actions(World(scenario, 1), ActionKind::join);
  ASSERT_EQ(joins.size(), 10'000);
  EXPECT_GE(joins.front().time, 5s);
  EXPECT_NEAR(to_seconds(joins[4'900].time), 8, 0.15);
  EXPECT_NEAR(to_seconds(joins.back().time), 35, 0.1);
}

TEST(ScheduleTest, ReplacesEachPlayerThatLeaves) {
  scenario::Scenario scenario = create_test_scenario(0, 1000);
  scenario.players[0].mean_session_s = 40;
  scenario.players[0].silent_leave_fraction = 0.25;
  const World world(scenario, 1);
  const std::size_t silent_count = select_actions(world, ActionKind::leave_silently).size();
  const std::size_t polite_count = select_actions(world, ActionKind::leave_politely).size();
  EXPECT_EQ(select_actions(world, ActionKind::join).size(), 1000 + silent_count + polite_count);
  EXPECT_NEAR(silent_count, 500, 80);
  EXPECT_NEAR(polite_count, 1500, 140);
}

TEST(ScheduleTest, IspLimitsTheTargetsAndTheirFraction) {
  for (const auto kind : {scenario::EventKind::power_cut, scenario::EventKind::fog_slow}) {
    scenario::Scenario scenario = create_test_scenario(2000, 1);
    scenario.edges.isp_shares = {0.75, 0.25};
    scenario.events = {{.at_s = 50, .kind = kind, .fraction = 0.5, .isp = 1}};
    const World world(scenario, 1);
    const std::vector<Action> actions = select_actions(world, ActionKind::begin_event);
    EXPECT_NEAR(actions.size(), 250, 30);
    for (const Action& action : actions) EXPECT_EQ(world.get_node(action.node).isp, 1);
  }
}

TEST(ScheduleTest, PowerCutTakesAdjacentDomainsWithTheirPlayers) {
  scenario::Scenario scenario = create_test_scenario(4000, 4000);
  scenario.events = {{.at_s = 50,
                      .fraction = 0.1,
                      .spread_s = 2,
                      .duration_s = 9,
                      .site = 2,
                      .include_players = true}};
  const World world(scenario, 1);
  std::map<std::uint32_t, std::set<Duration>> onsets_by_domain;
  std::map<Role, std::size_t> counts;
  for (const Action& action : select_actions(world, ActionKind::begin_event)) {
    const NodeSpec& spec = world.get_node(action.node);
    EXPECT_EQ(spec.site, 2);
    onsets_by_domain[spec.domain].insert(action.time);
    ++counts[spec.role];
  }
  EXPECT_EQ(counts[Role::fog], 400);
  EXPECT_NEAR(counts[Role::player], 400, 90);
  std::size_t boundary_count = 0;
  for (const auto& [domain, onsets] : onsets_by_domain) {
    EXPECT_EQ(onsets.size(), 1);
    boundary_count += onsets_by_domain.contains((domain + 1) % 20) ? 0 : 1;
  }
  EXPECT_EQ(boundary_count, 1);
  EXPECT_EQ(select_actions(world, ActionKind::end_event).size(), 400 + counts[Role::player]);
}

TEST(ScheduleTest, EventLastsItsDurationToTheMicrosecond) {
  scenario::Scenario scenario = create_test_scenario(0, 1);
  scenario.events = {{.at_s = 1.001,
                      .kind = scenario::EventKind::kill,
                      .fraction = 0.25,
                      .duration_s = 2,
                      .role = scenario::TargetRole::edge}};
  const World world(scenario, 1);
  EXPECT_EQ(select_actions(world, ActionKind::end_event).at(0).time -
                select_actions(world, ActionKind::begin_event).at(0).time,
            2s);
}

TEST(ScheduleTest, SiteRoleTargetsEdgeAndSchedulerTogether) {
  scenario::Scenario scenario = create_test_scenario(0, 1);
  scenario.events = {{.at_s = 1,
                      .kind = scenario::EventKind::kill,
                      .fraction = 0.25,
                      .spread_s = 5,
                      .site = 3,
                      .role = scenario::TargetRole::site}};
  const World world(scenario, 1);
  const std::vector<Action> actions = select_actions(world, ActionKind::begin_event);
  ASSERT_EQ(actions.size(), 2);
  EXPECT_EQ(actions[0].node, world.get_first_node(Role::edge) + 3);
  EXPECT_EQ(actions[1].node, world.get_first_node(Role::scheduler) + 3);
  EXPECT_EQ(actions[0].time, actions[1].time);
}

double get_mean_kbps(const FrameSchedule& frames, std::size_t first_second, std::size_t seconds) {
  const std::uint64_t size =
      frames.get_frame((first_second + seconds) * scenario::frames_per_second).offset -
      frames.get_frame(first_second * scenario::frames_per_second).offset;
  return static_cast<double>(size) * 8 / 1000 / static_cast<double>(seconds);
}

TEST(FrameScheduleTest, KeepsTheMeanRateWithKeyframesAndPeaks) {
  scenario::Scenario scenario = create_test_scenario(0, 1);
  scenario.stream.keyframe_ratio = 4;
  scenario.stream.peak_ratio = 1.5;
  const FrameSchedule frames(scenario, 0s);
  EXPECT_TRUE(frames.get_frame(50).is_keyframe);
  EXPECT_NEAR(frames.get_frame(50).size, 40'000, 1);
  EXPECT_NEAR(get_mean_kbps(frames, 0, 100), 4000, 4);
  double peak_kbps = 0;
  for (std::size_t second = 0; second < 100; ++second) {
    peak_kbps = std::max(peak_kbps, get_mean_kbps(frames, second, 1));
  }
  EXPECT_NEAR(peak_kbps, 6000, 1);
  EXPECT_EQ(frames.find_frame_index(frames.get_frame(7).offset - 1), 6);
  EXPECT_EQ(frames.find_frame_index(frames.get_frame(7).offset), 7);
}

TEST(FrameScheduleTest, BitrateChangeAtTimeZeroCoversTheWarmUp) {
  scenario::Scenario scenario = create_test_scenario(0, 1);
  scenario.events = {
      {.kind = scenario::EventKind::bitrate_change, .duration_s = 40, .bitrate_ratio = 0.7}};
  const FrameSchedule frames(scenario, 8s);
  EXPECT_NEAR(get_mean_kbps(frames, 0, 48), 2800, 1);
  EXPECT_NEAR(get_mean_kbps(frames, 48, 10), 4000, 1);
}

TEST(FrameScheduleTest, EncoderStallReleasesItsFramesAtOnce) {
  scenario::Scenario scenario = create_test_scenario(0, 1);
  scenario.events = {{.at_s = 1, .kind = scenario::EventKind::encoder_stall, .duration_s = 3},
                     {.at_s = 9, .kind = scenario::EventKind::encoder_stall}};
  const FrameSchedule frames(scenario, 1s);
  EXPECT_EQ(frames.get_input_tick(99), 99);
  EXPECT_EQ(frames.get_input_tick(100), 250);
  EXPECT_TRUE(frames.find_input_frames(249).empty());
  EXPECT_EQ(frames.find_input_frames(250).front(), 100);
  EXPECT_EQ(frames.find_input_frames(250).size(), 151);
  EXPECT_EQ(frames.find_input_frames(251).size(), 1);
  EXPECT_EQ(frames.get_input_tick(500), frames.get_frame_count());
}

TEST(FrameScheduleTest, BufferIsTheLargestBacklogOfTheFaultFreeStream) {
  scenario::Scenario scenario = create_test_scenario(0, 1);
  scenario.events = {{.kind = scenario::EventKind::bitrate_change, .bitrate_ratio = 2}};
  scenario.stream.keyframe_ratio = 4;
  EXPECT_NEAR(to_seconds(compute_stream_buffer(scenario, 8s)), 0.08, 0.001);
  scenario.stream = {.peak_ratio = 1.25, .peak_duration_s = 2};
  EXPECT_NEAR(to_seconds(compute_stream_buffer(scenario, 8s)), 0.5 + 0.02, 0.001);
}

}  // namespace
}  // namespace fogrelay::harness
