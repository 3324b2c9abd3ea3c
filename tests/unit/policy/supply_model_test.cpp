#include "policy/supply_model.h"

#include <gmock/gmock.h>

namespace fogrelay::inline policy {
namespace {

Supply make_national_supply() {
  return {.bitrate_kbps = 4000,
          .edge_gbps = 4800,
          .fog_count = 1'200'000,
          .fog_uplink_mbps = 36,
          .peak_ratio = 1,
          .viewer_count = 12'000'000};
}

std::uint64_t get_capacity(const Supply& supply) { return predict_audience(supply).capacity_count; }

TEST(SupplyModelTest, StaysBelowThePhysicalBound) {
  EXPECT_THAT(get_capacity(make_national_supply()),
              testing::AllOf(testing::Gt(10'600'000), testing::Lt(11'403'000)));
}

TEST(SupplyModelTest, EachRequiredValueJustClosesTheGap) {
  for (const auto member :
       {&Supply::fog_count, &Supply::fog_uplink_mbps, &Supply::edge_gbps, &Supply::bitrate_kbps}) {
    Supply supply = make_national_supply();
    const double value = find_required_value(supply, member).value_or(0);
    const double direction = member == &Supply::bitrate_kbps ? -1 : 1;
    supply.*member = value * (1 + direction * 1e-6);
    EXPECT_GE(get_capacity(supply), 12'000'000);
    supply.*member = value * (1 - direction * 1e-3);
    EXPECT_LT(get_capacity(supply), 12'000'000);
  }
}

TEST(SupplyModelTest, NoAmountOfFogReplacesAMissingReserve) {
  Supply supply = make_national_supply();
  supply.viewer_count = 30'000'000;
  EXPECT_EQ(find_required_value(supply, &Supply::fog_count), std::nullopt);
}

TEST(SupplyModelTest, CarriesNobodyIfFeedsExceedTheEdges) {
  Supply supply = make_national_supply();
  supply.edge_gbps = 100;
  EXPECT_EQ(get_capacity(supply), 0);
}

TEST(SupplyModelTest, ABufferLetsAPeakyStreamBePlannedAtItsMeanRate) {
  Supply supply = make_national_supply();
  supply.peak_ratio = 1.25;
  EXPECT_LT(get_capacity(supply), 10'000'000);
  supply.buffer = 600ms;
  EXPECT_EQ(get_capacity(supply), get_capacity(make_national_supply()));
}

TEST(SupplyModelTest, SymmetricViewersUseOnlyNodesThatAreEasyToReach) {
  Supply supply = make_national_supply();
  supply.fog_classes = {{0.25}, {.share = 0.75, .reachability = Reachability::port_restricted}};
  supply.viewer_classes = {{0.8}, {.share = 0.2, .reachability = Reachability::symmetric}};
  EXPECT_NEAR(get_capacity(supply), get_capacity(make_national_supply()), 1);
  supply.viewer_classes = {{.reachability = Reachability::symmetric}};
  // A quarter of the fog carries 2.6 million, and the edges 1 million.
  EXPECT_NEAR(get_capacity(supply), 3'550'000, 100'000);
}

TEST(SupplyModelTest, UnequalNodesNeedALargerReserveWithoutExtraStripes) {
  Supply supply{.bitrate_kbps = 4000, .edge_gbps = 0.4, .fog_count = 300, .fog_uplink_mbps = 30};
  supply.settings.max_extra_stripes = 0;
  const auto equal_capacity = static_cast<double>(get_capacity(supply));
  supply.fog_classes = {{0.5, 0.6}, {0.5, 1.4}};
  EXPECT_LT(get_capacity(supply), 0.9 * equal_capacity);
}

TEST(SupplyModelTest, SmallPoolsNeedSeveralFeedsForEachNode) {
  Supply supply{.bitrate_kbps = 4000, .edge_gbps = 1, .fog_count = 40, .fog_uplink_mbps = 36};
  const ByteRate single_feeds = predict_audience(supply).edge_budget.feed;
  supply.site_count = 4;
  EXPECT_DOUBLE_EQ(predict_audience(supply).edge_budget.feed / single_feeds, 3);
}

TEST(SupplyModelTest, ANodesWidthFollowsTheSizeOfItsOwnPool) {
  Supply supply{.bitrate_kbps = 4000,
                .edge_gbps = 1,
                .fog_count = 50,
                .fog_uplink_mbps = 36,
                .site_count = 2};
  const ByteRate single_feeds = predict_audience(supply).edge_budget.feed;
  supply.fog_classes = {{.share = 0.4, .pool_ratio = 0.8}, {.share = 0.6, .pool_ratio = 1.2}};
  EXPECT_DOUBLE_EQ(predict_audience(supply).edge_budget.feed / single_feeds, (2 * 20 + 30) / 50.0);
}

TEST(SupplyModelTest, TheNodesThatSymmetricViewersReachHoldAWholeStream) {
  Supply supply{.bitrate_kbps = 4000, .edge_gbps = 1, .fog_count = 40, .fog_uplink_mbps = 36};
  supply.fog_classes = {{0.25}, {.share = 0.75, .reachability = Reachability::port_restricted}};
  supply.viewer_count = 1000;
  const ByteRate single_feeds = predict_audience(supply).edge_budget.feed;
  supply.viewer_classes = {{0.9}, {.share = 0.1, .reachability = Reachability::symmetric}};
  EXPECT_DOUBLE_EQ(predict_audience(supply).edge_budget.feed / single_feeds, (20 + 30) / 40.0);
}

TEST(SupplyModelTest, FewEasyViewersFillSymmetricNodesOnlyInALargePool) {
  const auto get_capacity_ratio = [](std::uint32_t site_count) {
    Supply supply = make_national_supply();
    supply.site_count = site_count;
    const auto open_capacity = static_cast<double>(get_capacity(supply));
    supply.fog_classes = {{0.9}, {.share = 0.1, .reachability = Reachability::symmetric}};
    supply.viewer_classes = {{0.2}, {.share = 0.8, .reachability = Reachability::port_restricted}};
    return static_cast<double>(get_capacity(supply)) / open_capacity;
  };
  EXPECT_NEAR(get_capacity_ratio(300), 1, 1e-6);
  // In pools of 40 nodes, 2 million early viewers take 4 of their stripes from them, and 0.4
  // million late ones take all. That leaves the slots of 0.24 million idle.
  EXPECT_NEAR(get_capacity_ratio(30'000), 0.978, 0.005);
}

TEST(SupplyModelTest, ASlowUplinkLosesTheBurstThatExceeds10Milliseconds) {
  Supply supply = make_national_supply();
  supply.fog_uplink_mbps = 0.43;  // Two slots without the pacer's margin.
  const std::uint64_t capacity = get_capacity(supply);
  supply.fog_uplink_mbps = 0.3;
  EXPECT_EQ(capacity, get_capacity(supply));
}

TEST(SupplyModelTest, HeldSessionsCountAtTwoStandardDeviationsAboveTheirMean) {
  Supply supply{.bitrate_kbps = 4000, .edge_gbps = 1.6, .fog_count = 400, .fog_uplink_mbps = 36};
  const auto expected_count = static_cast<double>(get_capacity(supply)) - (100 + 2 * 10);
  supply.viewer_classes.front().silent_leave_rate =
      100 / expected_count / to_seconds(get_hold_duration(supply.settings));
  EXPECT_NEAR(get_capacity(supply), expected_count, 1);
}

TEST(SupplyModelTest, ExtraStripesReplaceRepairsUntilJoinsDisplaceThem) {
  const auto get_repair_ratio = [](double viewer_count) {
    Supply supply = make_national_supply();
    supply.drop_rate = 0.02;
    supply.viewer_count = viewer_count;
    const EdgeBudget budget = predict_audience(supply).edge_budget;
    return budget.repair / budget.fog_load;
  };
  // The fog has the slots of 10.44 million viewers.
  EXPECT_NEAR(get_repair_ratio(9'000'000), Settings{}.repair_reserve, 1e-6);
  EXPECT_NEAR(get_repair_ratio(10'440'000), 0.024, 1e-6);
}

TEST(SupplyModelTest, EdgeOnlyViewersBeyondTheirShareOfTheEdgesWait) {
  Supply supply = make_national_supply();
  supply.viewer_count = 2'000'000;
  supply.viewer_classes = {{0.5}, {0.5, ViewerPath::edge_only}};
  EXPECT_NEAR(predict_audience(supply).carried_count, 1e6 + 0.4 * 4800e6 / 4125, 5000);
  EXPECT_EQ(find_required_value(supply, &Supply::fog_count), std::nullopt);
}

TEST(SupplyModelTest, EdgeOnlyViewersLeaveTheReserveThatAFullFogNeeds) {
  Supply supply = make_national_supply();
  supply.viewer_classes = {{0.9}, {0.1, ViewerPath::edge_only}};
  supply.settings.max_edge_only_fraction = 1;
  // If they were admitted in their turn, the edges would be full at 7 million.
  EXPECT_GT(get_capacity(supply), 10'800'000);
}

TEST(SupplyModelTest, ViewersWhoAskOnceItIsFullCostNothing) {
  Supply supply = make_national_supply();
  supply.viewer_count = 24'000'000;
  supply.viewer_classes = {{.share = 0.5, .join_end = 0.5},
                           {.share = 0.5, .path = ViewerPath::tcp, .join_start = 0.5}};
  EXPECT_NEAR(get_capacity(supply), get_capacity(make_national_supply()), 1);
}

}  // namespace
}  // namespace fogrelay::inline policy
