#include "roles/edge/capacity/ledger.h"

#include <gmock/gmock.h>

#include <random>

namespace fogrelay::edge {
namespace {

constexpr TrackId high_track{1};
constexpr TrackId low_track{2};

// An edge that can send 1,000 stripes of the high track, and keeps no reserve for repairs.
class LedgerTest : public testing::Test {
 protected:
  LedgerTest() {
    ledger.set_stripe_rate(high_track, {1000});
    ledger.set_stripe_rate(low_track, {250});
    ledger.set_capacity({1'000'000});
    ledger.set_conditions(now, {});
  }

  bool try_reserve(Demand demand, Reservation& reservation, const Usage& usage) {
    return ledger.try_reserve(demand, {&reservation, 1}, {&usage, 1});
  }
  // In stripes of the high track.
  [[nodiscard]] double count_free_stripes(Demand demand) const {
    return ledger.get_budget(demand).rate.bytes_per_second / 1000;
  }

  TimePoint now{100s};
  Settings settings{.repair_reserve = 0};
  Ledger ledger{settings};
  Reservation first;
  Reservation second;
};

TEST_F(LedgerTest, GivesEachDemandWhatTheReservationsLeave) {
  using enum Demand;
  struct Case {
    const char* name;
    Usage usage;
    Usage entitlement;
    Demand demand;
    double free_count;
  };
  const Usage full{high_track, 1, {.feed = 100, .direct = 100, .fog = 10'000, .playing = 10'100}};
  const Usage joining{high_track, 1, {.unfilled = 200, .playing = 200}};
  const Usage starved{high_track, 1, {.unfilled = 5, .owed = 5, .playing = 20}, Shortfall::refused};
  const Usage shed{high_track, 1, {.unfilled = 5, .owed = 5, .playing = 20}, Shortfall::withdrawn};
  const Usage lowered{low_track, 1, {.direct = 400, .playing = 400}};
  const Usage lowered_on_fog{low_track, 1, {.supply = 8000, .fog = 400, .playing = 400}};
  const Usage raised{high_track, 1, {.direct = 400, .playing = 400}};
  const Usage paused{high_track, 1, {.playing = 200, .paused = 200}};
  const Usage high{high_track, 1, {.entitled = 400}};
  const Usage low{low_track, 1, {.entitled = 400}};
  for (const Case& row : std::initializer_list<Case>{
           {"a feed takes the reserve", full, {}, feed, 797},
           {"a grant does too", full, {}, urgent_grant, 797},
           {"a restoration leaves a quarter of it", full, {}, restore, 655},
           {"a join leaves all of it", full, {}, join, 280},
           {"a join leaves what earlier joins may need", joining, {}, join, 780},
           {"a grant does not", joining, {}, urgent_grant, 997},
           {"a join leaves a refused player a further stream", starved, {}, join, 955},
           {"a withdrawal stops joins", shed, {}, join, 0},
           {"a withdrawal stops successors", shed, {}, successor_join, 0},
           {"a withdrawal does not stop grants", shed, {}, urgent_grant, 997},
           {"an entitlement outlives a switch down", lowered, high, join, 580},
           {"a restoration may take it", lowered, high, restore, 880},
           {"idle fog slots hold it, with their reserve", lowered_on_fog, high, join, 960},
           {"a paused player keeps its room", paused, {}, join, 780},
           {"a raise counts until it is revoked", raised, low, join, 580},
       }) {
    ASSERT_TRUE(try_reserve(feed, first, row.usage)) << row.name;
    ledger.update_usage(second, row.entitlement);
    EXPECT_NEAR(count_free_stripes(row.demand), row.free_count, 1e-6) << row.name;
    first = {};
  }
}

TEST_F(LedgerTest, NeverReservesMoreThanItsCapacityInAnyOrderOfRequests) {
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  std::vector<Reservation> reservations(100);
  int refusal_count = 0;
  for (int step = 0; step < 10'000; ++step) {
    Reservation& reservation = reservations[random() % reservations.size()];
    const Usage usage{random() % 4 == 0 ? low_track : high_track,
                      1 + static_cast<double>(random() % 3) / 100,
                      {.direct = static_cast<std::uint32_t>(random() % 41)}};
    const ByteRate previous_load = ledger.get_load();
    if (!try_reserve(step % 2 == 0 ? Demand::feed : Demand::urgent_grant, reservation, usage)) {
      ++refusal_count;
      ASSERT_EQ(ledger.get_load(), previous_load);
    }
    ASSERT_LE(ledger.get_load(), ledger.get_capacity());
  }
  EXPECT_GT(refusal_count, 0);
  reservations.clear();
  EXPECT_NEAR(ledger.get_load().bytes_per_second, 0, 1e-3);
}

TEST_F(LedgerTest, AbortsIfEgressGrowsWithoutAReservation) {
  EXPECT_DEATH(ledger.update_usage(first, {high_track, 1, {.direct = 1}}), "only try_reserve");
}

TEST_F(LedgerTest, AcceptsADecreaseBeyondItsCapacity) {
  ASSERT_TRUE(try_reserve(Demand::urgent_grant, first, {high_track, 1, {.direct = 900}}));
  ledger.set_capacity({500'000});
  EXPECT_TRUE(try_reserve(Demand::urgent_grant, first, {high_track, 1, {.direct = 800}}));
  EXPECT_FALSE(try_reserve(Demand::urgent_grant, first, {high_track, 1, {.direct = 801}}));
}

TEST_F(LedgerTest, CountsAMovedReservationOnceAndAtThePresentRateOfItsTrack) {
  ASSERT_TRUE(try_reserve(Demand::feed, first, {low_track, 1.25, {.direct = 20}}));
  second = std::move(first);
  first = {};
  EXPECT_EQ(ledger.get_load(), ByteRate{6250});
  ledger.set_stripe_rate(low_track, {500});
  EXPECT_EQ(ledger.get_load(), ByteRate{12'500});
  second = {};
  EXPECT_EQ(ledger.get_load(), ByteRate{});
}

TEST_F(LedgerTest, KeepsAReleasedGrantFromJoinsUntilAnotherEdgeCouldHaveReportedIt) {
  ASSERT_TRUE(try_reserve(Demand::urgent_grant, first, {high_track, 1, {.direct = 20}}));
  ledger.update_usage(first, {});
  EXPECT_NEAR(count_free_stripes(Demand::join), 960, 1e-6);
  ledger.set_conditions(now + 20s, {});
  EXPECT_NEAR(count_free_stripes(Demand::join), 980, 0.01);
}

TEST_F(LedgerTest, PassesALeaversRateToOneSuccessorUnlessTheReserveHasLongBeenShort) {
  ledger.update_usage(first, {high_track, 1, {.fog = 30'000, .playing = 30'000}});
  ledger.add_successor_rate({30'000});
  ledger.update_usage(second, {high_track, 1, {.playing = 20}});
  EXPECT_EQ(ledger.get_successor_rate(), ByteRate{10'000});
  ledger.set_conditions(now + 61s, {});
  EXPECT_EQ(ledger.get_successor_rate(), ByteRate{});
}

TEST_F(LedgerTest, AFullEdgeStaysFullWhileARenditionIsStopped) {
  ledger.update_usage(second, {high_track, 1, {.entitled = 980}});
  ASSERT_TRUE(try_reserve(Demand::feed, first, {high_track, 1, {.direct = 980, .playing = 980}}));
  ledger.set_conditions(now += 1s, {});
  // The players have found fog nodes for the low track, whose supply is overstated.
  first = {};
  ledger.update_usage(first, {low_track, 1, {.supply = 50'000, .fog = 980, .playing = 980}});
  ledger.set_conditions(now += 8s, {});
  EXPECT_EQ(count_free_stripes(Demand::join), 0);
  ledger.set_conditions(now += max_cut_duration, {});
  EXPECT_GT(count_free_stripes(Demand::join), 0);
}

TEST_F(LedgerTest, ExcessRepairsTakeOnlyTheRemainderAndCommitNothing) {
  ASSERT_TRUE(try_reserve(Demand::urgent_grant, first, {high_track, 1, {.direct = 750}}));
  double sent_size = 0;
  for (const TimePoint end_time = now + 10s; now < end_time; now += 25ms) {
    ledger.set_conditions(now, {});
    while (ledger.try_reserve_excess_repair(now, 1000)) sent_size += 1000;
  }
  EXPECT_NEAR(sent_size / 10, 100'000, 2000);
  EXPECT_NEAR(count_free_stripes(Demand::join), 230, 1e-6);
}

TEST_F(LedgerTest, CommitsAheadOfARisingRepairRate) {
  for (const double rate : {20, 20, 100, 200}) ledger.add_repair_sample({rate});
  EXPECT_GT(ledger.get_committed() - ledger.get_reserve(), ByteRate{200});
}

TEST_F(LedgerTest, WaivesTheRepairReserveByTheUtilizationOfTheWholeFog) {
  settings.repair_reserve = Settings{}.repair_reserve;
  ledger.update_usage(first, {.stripe_counts = {.supply = 24}});
  ledger.update_usage(
      second, {.stripe_counts = {.fog = 20, .revocable = 2, .playing = 20, .redundant = 20}});
  ledger.set_client_shares(0.25, 0.25);
  EXPECT_GT(ledger.get_committed(), ledger.get_reserve());
  ledger.set_client_shares(0.25, 0.22);
  EXPECT_EQ(ledger.get_committed(), ledger.get_reserve());
}

TEST_F(LedgerTest, PlayersThatHaveAllLeftKeepTheReserveForFewFogNodes) {
  ledger.set_fog_population(6, 0, 0);  // A cut takes a whole node.
  ledger.update_usage(first, {high_track, 1, {.supply = 4000}});
  ledger.update_usage(second, {high_track, 1, {.fog = 3000, .playing = 3000, .entitled = 3000}});
  const double free_count =
      count_free_stripes(Demand::restart) - ledger.get_reserve() / ByteRate{1000};
  ledger.update_usage(second, {high_track, 1, {.held_fog = 3000}});
  EXPECT_LE(count_free_stripes(Demand::restart), free_count);
}

TEST_F(LedgerTest, LastIdleSlotsCoverOnlyTheEntitlementsOfPlayersThatReachEveryNode) {
  Reservation supply;
  ledger.update_usage(supply, {high_track, 1, {.supply = 1000}});
  ledger.update_usage(second, {high_track, 1, {.entitled = 920}});
  const auto get_entitlement_reserve = [&](JoinClass join_class) {
    ledger.update_usage(first, {.track_id = high_track,
                                .stripe_counts = {.fog = 900, .playing = 900},
                                .join_class = join_class});
    return (ledger.get_claimed_rate() - ledger.get_committed()).bytes_per_second / 1000;
  };
  EXPECT_NEAR(get_entitlement_reserve(JoinClass::port_restricted), 20, 0.01);
  EXPECT_LT(get_entitlement_reserve(JoinClass::cone), 5);
}

TEST_F(LedgerTest, SwitchesDisplaceNoRevocableStripesWhileTheSupplyCarriesBoth) {
  const auto get_reserve_after_switch = [&](std::uint32_t slot_count) {
    const StripeUsage<std::uint32_t> counts{.fog = 6000, .revocable = 600, .playing = 6000};
    ledger.update_usage(second, {high_track, 1, {.supply = slot_count}});
    ledger.update_usage(first, {low_track, 1, counts});
    ledger.update_usage(first, {high_track, 1, counts});
    return ledger.get_reserve().bytes_per_second / 1000;
  };
  ledger.set_fog_population(40, 1, 1);
  EXPECT_NEAR(get_reserve_after_switch(10'000), 6000 * settings.fog_loss_reserve, 100);
  EXPECT_GT(get_reserve_after_switch(6600), 6000 * settings.fog_loss_reserve + 200);
}

TEST_F(LedgerTest, CountsTheLeasesThatWereLastRenewedBeforeATime) {
  const auto renew_lease = [&](Reservation& reservation, TimePoint time) {
    ledger.update_usage(reservation, {.stripe_counts = {.playing = 20}, .renewal_time = time});
  };
  renew_lease(first, now);
  renew_lease(second, now + 2s);
  EXPECT_EQ(ledger.count_silent_leases(now + 1s), 1);
  EXPECT_EQ(ledger.count_silent_leases(now + 3s), 2);
  renew_lease(first, now + 4s);
  second = {};
  EXPECT_EQ(ledger.count_silent_leases(now + 3s), 0);
}

}  // namespace
}  // namespace fogrelay::edge
