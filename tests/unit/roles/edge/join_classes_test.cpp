#include "roles/edge/players/join_classes.h"

#include <gtest/gtest.h>

namespace fogrelay::edge {
namespace {

TEST(JoinClassTest, FollowsFromPrivacyThenConnectionThenNatType) {
  PlayerUpdate update;
  EXPECT_EQ(get_join_class(update, Path{}), JoinClass::symmetric);
  update.nat_type = NatType::port_restricted;
  EXPECT_EQ(get_join_class(update, Path{}), JoinClass::port_restricted);
  for (const NatType nat_type : {NatType::open, NatType::cone}) {
    update.nat_type = nat_type;
    EXPECT_EQ(get_join_class(update, Path{}), JoinClass::cone);
  }
  EXPECT_EQ(get_join_class(update, Path{{.transport = Transport::tcp}}),
            JoinClass::fog_unreachable);
  update.is_edge_only = true;
  EXPECT_EQ(get_join_class(update, Path{{.transport = Transport::tcp}}), JoinClass::edge_only);
}

// An edge of 1,000 slots, whose fog nodes offer 10,000. Its players have taken 2,000 of those in
// the last second.
class JoinClassesTest : public testing::Test {
 protected:
  static constexpr ByteRate stripe_rate{25'000};
  static constexpr ByteRate stream_rate{500'000};

  JoinClassesTest() {
    ledger.set_stripe_rate({}, stripe_rate);
    ledger.set_capacity(stripe_rate * 1000);
    classes.measure_growth(now);
    set_usage(300, 2000);
    classes.record_search(now += 1s, JoinClass::cone, data_stripe_count);
    classes.measure_growth(now);
  }

  void set_usage(std::uint32_t direct_count, std::uint32_t fog_count) {
    const Usage usage{
        .stripe_counts = {.supply = 10'000, .direct = direct_count, .fog = fog_count}};
    ASSERT_TRUE(ledger.try_reserve(Demand::feed, {&reservation, 1}, {&usage, 1}));
  }

  // The free slots that a join needs beyond the whole stream.
  [[nodiscard]] double get_extra_slots(JoinClass join_class) const {
    return (classes.get_required_rate(now, join_class, stream_rate) - stream_rate) / stripe_rate;
  }

  TimePoint now{10s};
  Settings settings;
  Ledger ledger{settings};
  Reservation reservation;
  JoinClasses classes{ledger};
};

TEST_F(JoinClassesTest, ClassesWithoutFogNodesLeaveTheReserveOfTheIdleFogSlots) {
  EXPECT_EQ(get_extra_slots(JoinClass::cone), 0);
  for (const JoinClass join_class : {JoinClass::fog_unreachable, JoinClass::edge_only}) {
    EXPECT_NEAR(get_extra_slots(join_class),
                8000 * (settings.fog_loss_reserve + settings.repair_reserve), 1e-6);
  }
}

TEST_F(JoinClassesTest, RestrictsAClassOnlyWhileItsSearchesFail) {
  EXPECT_EQ(get_extra_slots(JoinClass::symmetric), 0);
  classes.record_search(now, JoinClass::symmetric, 0);
  EXPECT_GT(get_extra_slots(JoinClass::symmetric), 0);
  EXPECT_EQ(get_extra_slots(JoinClass::port_restricted), 0);
  for (int index = 0; index < 5; ++index) {
    classes.record_search(now += 1s, JoinClass::symmetric, data_stripe_count);
  }
  EXPECT_EQ(get_extra_slots(JoinClass::symmetric), 0);
}

TEST_F(JoinClassesTest, AveragesSearchesOverTimeAtAHighJoinRate) {
  const auto record_searches = [&](int search_count, std::uint32_t fog_stripe_count) {
    for (int index = 0; index < search_count; ++index)
      classes.record_search(now += 1ms, JoinClass::cone, fog_stripe_count);
  };
  record_searches(3000, data_stripe_count);
  record_searches(10, 0);
  EXPECT_FALSE(classes.is_expensive(JoinClass::cone));
  record_searches(300, 0);
  EXPECT_TRUE(classes.is_expensive(JoinClass::cone));
}

TEST_F(JoinClassesTest, RestrictsNoClassWhileDirectStripesTakeUnderAFifthOfTheEdge) {
  set_usage(199, 2000);
  EXPECT_EQ(get_extra_slots(JoinClass::fog_unreachable), 0);
}

TEST_F(JoinClassesTest, CountsEdgeOnlyPlayersBeforeTheyRequestTheirStripes) {
  ledger.update_usage(reservation, {.stripe_counts = {.edge_only = 199}});
  EXPECT_FALSE(classes.is_restricted(JoinClass::edge_only));
  ledger.update_usage(reservation, {.stripe_counts = {.edge_only = 200}});
  EXPECT_TRUE(classes.is_restricted(JoinClass::edge_only));
  EXPECT_FALSE(classes.is_restricted(JoinClass::cone));
}

TEST_F(JoinClassesTest, RestrictsNoClassOnceTheFogNodesAreFull) {
  set_usage(300, 10'000);
  classes.measure_growth(now += 1s);
  EXPECT_EQ(get_extra_slots(JoinClass::fog_unreachable), 0);
}

TEST_F(JoinClassesTest, RestrictsNoClassOnceTheAudienceStopsGrowing) {
  classes.measure_growth(now += 5s);
  EXPECT_EQ(get_extra_slots(JoinClass::fog_unreachable), 0);
}

TEST_F(JoinClassesTest, RequiresLessThanAStreamShortlyAfterASearchFoundExtraStripes) {
  classes.record_search(now, JoinClass::cone, data_stripe_count + 1);
  EXPECT_EQ(classes.get_required_rate(now, JoinClass::cone, stream_rate), stripe_rate * 2);
  EXPECT_EQ(get_extra_slots(JoinClass::symmetric), 0);
  now += 5s;
  EXPECT_EQ(get_extra_slots(JoinClass::cone), 0);
}

}  // namespace
}  // namespace fogrelay::edge
