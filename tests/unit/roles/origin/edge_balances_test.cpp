#include "roles/origin/edge_balances.h"

#include <gtest/gtest.h>

namespace fogrelay::origin {
namespace {

constexpr TimePoint start_time{100s};

void add_report(EdgeBalances& balances, std::uint32_t site_id, CapacityBalance balance) {
  balances.add_report(start_time, Address::from_ipv4(site_id, 9000), balance);
}

TEST(EdgeBalancesTest, SumsTheLatestReportOfEachEdge) {
  EdgeBalances balances;
  for (std::uint32_t id = 0; id < 1000; ++id) add_report(balances, id, {.spare_rate = {10}});
  EXPECT_FALSE(balances.get_sum(start_time));
  add_report(balances, 7, {.shortfall_rate = {300}});
  const CapacityBalance sum = balances.get_sum(start_time + 100ms).value();
  EXPECT_EQ(sum.shortfall_rate, Bitrate{300});
  EXPECT_EQ(sum.spare_rate, Bitrate{9990});
}

TEST(EdgeBalancesTest, SpareRateOfAnEdgeWithoutAnIdleRateCountsAsIdle) {
  EdgeBalances balances;
  add_report(balances, 1, {.shortfall_rate = {300}, .skipping_rate = {200}});
  add_report(balances, 2, {.spare_rate = {10}, .idle_rate = {500}});
  add_report(balances, 3, {.spare_rate = {20}});  // Of release 0.4.0.
  const CapacityBalance sum = balances.get_sum(start_time).value();
  EXPECT_EQ(sum.skipping_rate, Bitrate{200});
  EXPECT_EQ(sum.idle_rate, Bitrate{520});
  EXPECT_EQ(balances.get_sum(start_time + 2s).value().idle_rate, Bitrate{});
}

TEST(EdgeBalancesTest, ShortfallOfASilentEdgeOutlastsItsSpareRate) {
  EdgeBalances balances;
  add_report(balances, 1, {{300}, {500}});
  EXPECT_EQ(balances.get_sum(start_time + 2s).value().spare_rate, Bitrate{});
  EXPECT_FALSE(balances.get_sum(start_time + 4s));
}

TEST(EdgeBalancesTest, ExcessiveReportsCannotWrapTheSum) {
  EdgeBalances balances;
  add_report(balances, 1, {.shortfall_rate = {UINT64_MAX}});
  add_report(balances, 2, {.shortfall_rate = {1}});
  EXPECT_GT(balances.get_sum(start_time).value().shortfall_rate, Bitrate{1});
}

}  // namespace
}  // namespace fogrelay::origin
