#include "roles/scheduler/reputation.h"

#include <gtest/gtest.h>

namespace fogrelay::scheduler {
namespace {

TEST(ReputationTest, CountsLostStripesOfOwnNodesAndBoundsFalseReports) {
  const Settings settings;
  Random random{expand_test_seed(1)};
  FogPool pool{settings, random};
  Reputation reputation{pool, [](const auto&...) { return true; }};
  const TimePoint now{10s};
  constexpr std::uint64_t own_node_id = 7;
  pool.handle_heartbeat(now, 0, own_node_id, {.slot_count = 100}, true, false);

  reputation.handle_report(now, 1, {{{own_node_id, 90, 3}, {own_node_id + 1, 90, 50}}});
  EXPECT_EQ(reputation.get_expected_stripe_count(), 90);
  EXPECT_EQ(reputation.get_lost_stripe_count(), 3);

  reputation.handle_report(now, 2, {{{own_node_id, 1'000'000, 9'000'000}, {own_node_id, 0, 5}}});
  EXPECT_DOUBLE_EQ(reputation.get_expected_stripe_count(), 1090);
  EXPECT_DOUBLE_EQ(reputation.get_lost_stripe_count(), 1003);
}

}  // namespace
}  // namespace fogrelay::scheduler
