#include "testing/scenario/scenario_reader.h"

#include <gmock/gmock.h>

#include "drivers/config_file/config_table.h"

namespace fogrelay::scenario {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string minimal_text = R"(name = "test"
duration_s = 10
[edges]
site_count = 2
total_mbps = 100
[[players]]
count = 10
)";

Scenario parse_with(const std::string& suffix) {
  return parse_scenario(minimal_text + suffix, "test.toml");
}

TEST(ScenarioReaderTest, ReadsEveryShippedScenario) {
  std::size_t file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator{SCENARIO_DIRECTORY}) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_EQ(read_scenario(entry.path()).name, entry.path().stem());
    ++file_count;
  }
  EXPECT_GE(file_count, 11);
}

TEST(ScenarioReaderTest, AppliesDefaults) {
  const Scenario scenario = parse_with("[[fog]]\ncount = 3\n");
  EXPECT_EQ(scenario.seed, 1);
  EXPECT_EQ(scenario.stream.bitrate_kbps, 4000);
  EXPECT_EQ(scenario.fog.at(0).uplink_mbps.high, 36);
  EXPECT_EQ(scenario.fog.at(0).access.loss, 0.001);
  EXPECT_EQ(scenario.players.at(0).access.loss, 0.002);
}

TEST(ScenarioReaderTest, ReadsGroupAndEventKeys) {
  const Scenario scenario = parse_with(R"(nat = "Port-Restricted"
clock_offset_ms = [-30, 40]
join_shape = "front-loaded"
[[events]]
at_s = 4
kind = "partition"
role = "site"
from_role = "origin"
site = 1
)");
  EXPECT_EQ(scenario.players[0].access.nat, NatKind::port_restricted);
  EXPECT_EQ(scenario.players[0].clock_offset_ms.low, -30);
  EXPECT_EQ(scenario.players[0].join_shape, JoinShape::front_loaded);
  EXPECT_EQ(scenario.events.at(0).role, TargetRole::site);
  EXPECT_EQ(scenario.events[0].from_role, TargetRole::origin);
  EXPECT_EQ(scenario.events[0].site, 1);
}

TEST(ScenarioReaderTest, AcceptsByteOrderMarkAndCarriageReturns) {
  std::string text = "\xef\xbb\xbf";
  for (const char character : minimal_text)
    text += character == '\n' ? "\r\n" : std::string{character};
  EXPECT_EQ(parse_scenario(text, "test.toml").players.at(0).count, 10);
}

TEST(ScenarioReaderTest, NamesTheRejectedKey) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"colour = 1\n", "colour"},
      {"loss = 1.5\n", "loss"},
      {"downlink_mbps = [30, 20]\n", "downlink_mbps"},
      {"nat = \"carrier\"\n", "nat"},
      {"[origins]\ncount = 2\n", "count"},
      {"[stream]\nkeyframe_ratio = 50\n", "keyframe_ratio"},
      {"[stream]\nlower_renditions_kbps = [4000]\n", "lower_renditions_kbps"},
      {"[stream]\nlower_renditions_kbps = [500, 900, 500]\n", "lower_renditions_kbps"},
      {"[stream]\nexpected_viewers = -1\n", "expected_viewers"},
      {"client = \"television\"\n", "client"},
      {"[[events]]\nat_s = 1\nkind = \"delay_spike\"\n", "role"},
      {"[[events]]\nat_s = 1\nkind = \"cpu_limit\"\n", "role"},
      {"[[events]]\nat_s = 1\nkind = \"cpu_limit\"\nrole = \"fog\"\nrun_fraction = 0\n",
       "run_fraction"},
      {"[[events]]\nat_s = 1\nkind = \"rendition_outage\"\nrendition_index = 1\n",
       "rendition_index"},
      {"[[fog]]\nloss = 0\n", "count"},
      {"[[events]]\nat_s = 1\nkind = \"kill\"\n", "role"},
      {"[[events]]\nat_s = 1\nkind = \"kill\"\nrole = \"all\"\n", "role"},
      {"[[events]]\nat_s = 1\nkind = \"leave\"\ndrop = 0.1\n", "drop"},
      {"[[events]]\nat_s = 1\nkind = \"leave\"\nsite = 2\n", "site"},
      {"[[events]]\nat_s = 1\nkind = \"leave\"\nisp = 1\n", "isp"},
      {"[[events]]\nat_s = 1\nkind = \"edge_slow\"\nisp = 0\n", "fog nodes or players"},
      {"[[events]]\nat_s = 1\nkind = \"isp_congestion\"\nisp = 0\n", "to_isp"},
      {"[[events]]\nat_s = 1\nkind = \"isp_congestion\"\nisp = 0\nto_isp = 0\n", "another ISP"},
      {"[[events]]\nat_s = 1\nkind = \"fog_policer\"\nuplink_mbps = 0\n", "uplink_mbps"},
  };
  for (const auto& [suffix, key] : cases) {
    EXPECT_THAT([&text = suffix] { parse_with(text); },
                ThrowsMessage<config_file::ConfigError>(HasSubstr(key)))
        << suffix;
  }
}

TEST(ScenarioTest, RoundsTargetCountUpWithoutFloatingPointExcess) {
  EXPECT_EQ(get_target_count(0.07, 100), 7);
  EXPECT_EQ(get_target_count(0.3, 3), 1);
  EXPECT_EQ(get_target_count(0.051, 100), 6);
  EXPECT_EQ(get_target_count(0, 100), 1);
  EXPECT_EQ(get_target_count(0.5, 0), 0);
}

TEST(ScenarioTest, ScalesPopulationAndRatesButNotSites) {
  Scenario scenario = parse_with("[[fog]]\ncount = 4\n");
  apply_scale(scenario, 2.5);
  apply_bitrate_scale(scenario, 0.1);
  EXPECT_EQ(scenario.edges.site_count, 2);
  EXPECT_EQ(scenario.fog[0].count, 10);
  EXPECT_EQ(scenario.players[0].count, 25);
  EXPECT_DOUBLE_EQ(scenario.edges.total_mbps, 25);
  EXPECT_DOUBLE_EQ(scenario.stream.bitrate_kbps, 400);
  EXPECT_DOUBLE_EQ(scenario.fog[0].uplink_mbps.low, 3.6);
  EXPECT_DOUBLE_EQ(scenario.fog[0].queue_ms, 1000);
}

TEST(ScenarioTest, ScalesTheForecastTheLadderAndSlowDownlinks) {
  Scenario scenario = parse_with(R"([stream]
lower_renditions_kbps = [500, 2400]
expected_viewers = 100
[[events]]
at_s = 1
kind = "player_slow"
)");
  apply_scale(scenario, 0.25);
  apply_bitrate_scale(scenario, 0.5);
  EXPECT_EQ(scenario.stream.expected_viewers, 25);
  EXPECT_THAT(get_rendition_rates_kbps(scenario.stream), testing::ElementsAre(2000, 1200, 250));
  EXPECT_EQ(scenario.events.at(0).downlink_mbps, 1);
}

}  // namespace
}  // namespace fogrelay::scenario
