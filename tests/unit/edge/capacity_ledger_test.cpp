#include "edge/capacity_ledger.h"

#include <gmock/gmock.h>

namespace fogrelay {
namespace {

// An edge that 500 leases fill.
class CapacityLedgerTest : public testing::Test {
 protected:
  CapacityLedgerTest() {
    ledger.set_capacity(620);
    ledger.update_commitment(commitment, {.fog_slots = 10'000, .lease_count = 500});
  }
  // Returns the leases whose capacity is held afterwards.
  double record_overdue_counts(std::initializer_list<int> counts) {
    for (const int count : counts) ledger.record_overdue_leases(now += 1s, count);
    return (ledger.get_committed() - 600) / 20;
  }

  Settings settings;
  CapacityLedger ledger{settings};
  Commitment commitment;
  TimePoint now;
};

TEST_F(CapacityLedgerTest, HoldsNothingForTheUsualSilentDepartures) {
  EXPECT_NEAR(record_overdue_counts({5, 12, 18, 22, 30, 25, 19, 33, 26, 24, 38}), 0, 1e-6);
}

TEST_F(CapacityLedgerTest, HoldsTheLeasesBeyondTheUsualOnes) {
  EXPECT_NEAR(record_overdue_counts({10, 10, 10, 10, 40, 60, 60, 10}), 50, 1e-6);
}

TEST_F(CapacityLedgerTest, HoldsNothingIfTheEdgeHadRoomBeforeTheOutage) {
  ledger.set_capacity(800);
  record_overdue_counts({0, 0, 0});
  ledger.set_capacity(620);
  EXPECT_NEAR(record_overdue_counts({0, 50, 50}), 0, 1e-6);
}

TEST_F(CapacityLedgerTest, CommitsAheadOfARisingRepairRate) {
  for (const double slot_count : {20, 20, 100, 200}) ledger.add_repair_sample(slot_count);
  EXPECT_GT(ledger.get_committed() - ledger.get_reserve(), 200);
}

TEST(SmallEdgeLedgerTest, HoldsOverdueLeasesIfItHasNoRoomForAnotherPlayer) {
  const Settings settings;
  CapacityLedger ledger{settings};
  Commitment commitment;
  ledger.set_capacity(150);
  ledger.update_commitment(commitment, {.direct_slots = 120, .lease_count = 50});
  const double committed_slots = ledger.get_committed();
  ASSERT_LT(committed_slots, 0.9 * ledger.get_admission_capacity());
  TimePoint now;
  for (const int count : {0, 0, 0, 0, 0, 0, 5}) ledger.record_overdue_leases(now += 1s, count);
  EXPECT_DOUBLE_EQ(ledger.get_committed(), committed_slots + 5 * 20);
}

}  // namespace
}  // namespace fogrelay
