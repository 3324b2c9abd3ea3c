#include "policy/lender_directory.h"

#include <gmock/gmock.h>

namespace fogrelay::inline policy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class LenderDirectoryTest : public testing::Test {
 protected:
  // The pool has 1,000 slots on 10 nodes, in group 1 of 3.
  void add_pool(std::uint32_t site_id, Duration rtt, std::uint32_t free_count,
                std::uint32_t lent_free_count = 0) {
    site_ids.push_back(site_id);
    directory.set_sites(site_ids);
    directory.update_pool(site_id,
                          {.slot_count = 1000,
                           .needed_count = 1000 - free_count,
                           .groups = {{}, {10, free_count, lent_free_count, 1000}, {}}},
                          rtt, now + 5s);
  }
  // The borrower's pool has 1,000 slots, and is full. Returns the slots by lender.
  std::vector<std::pair<std::uint32_t, int>> plan_loans() {
    std::vector<std::pair<std::uint32_t, int>> loans;
    for (const LenderDirectory::Loan& loan :
         directory.plan_loans(now, shortfall, {.slot_count = 1000, .needed_count = 1000})) {
      loans.emplace_back(loan.site_id, static_cast<int>(loan.slot_count));
    }
    return loans;
  }

  TimePoint now{10s};
  std::vector<std::uint32_t> site_ids;
  LenderDirectory directory;
  LenderDirectory::Shortfall shortfall{.last_group = 2, .slot_count = 100};
};

TEST_F(LenderDirectoryTest, TakesTheNearestSurplusBeforeANearerPoolThatItsOwnPlayersWillFill) {
  add_pool(1, 30ms, 900);
  add_pool(2, 20ms, 900);
  add_pool(3, 10ms, 300);
  EXPECT_THAT(plan_loans(), ElementsAre(Pair(2, 100)));
}

TEST_F(LenderDirectoryTest, DividesAShortfallThatExceedsOneLoanAmongFullSizeSites) {
  directory.set_sites({1, 2, 3, 4});
  for (const std::uint32_t site_id : {1, 2, 3, 4}) {  // 4,000 nodes with 100 free slots each.
    directory.update_pool(site_id,
                          {.slot_count = 600'000,
                           .needed_count = 200'000,
                           .groups = {{}, {4000, 400'000, 0, 600'000}, {}}},
                          site_id * 10ms, now + 5s);
  }
  shortfall.slot_count = shortfall.urgent_slot_count = 60'000;
  std::vector<double> node_counts;
  for (const LenderDirectory::Loan& loan :
       directory.plan_loans(now, shortfall, {.slot_count = 600'000, .needed_count = 600'000}))
    node_counts.push_back(loan.expected_node_count);
  EXPECT_THAT(node_counts, ElementsAre(256, 256, 88));
}

TEST_F(LenderDirectoryTest, CountsTheFreeSlotsOfLentNodesAgainstTheSurplus) {
  add_pool(1, 10ms, 900, 900);
  add_pool(2, 20ms, 900);
  EXPECT_THAT(plan_loans(), ElementsAre(Pair(2, 100)));
}

TEST_F(LenderDirectoryTest, TakesSlotsOfABusyPoolWithoutSurplusOnlyIfTheyAreUrgent) {
  add_pool(1, 10ms, 100, 100);
  EXPECT_THAT(plan_loans(), IsEmpty());
  shortfall.urgent_slot_count = 40;
  EXPECT_THAT(plan_loans(), ElementsAre(Pair(1, 40)));
}

TEST_F(LenderDirectoryTest, PoolsThatFillUpTogetherBorrowOnlyForAPlayerThatLacksNodes) {
  add_pool(1, 10ms, 120);
  shortfall.free_fraction = 0.1;
  EXPECT_FALSE(directory.has_lender(now, shortfall));
  shortfall.node_count = 3;
  EXPECT_TRUE(directory.has_lender(now, shortfall));
  EXPECT_EQ(directory.plan_loans(now, shortfall, {}).at(0).node_count, 3);
}

TEST_F(LenderDirectoryTest, SkipsPoolsWhoseNodesAreUnusableOrAlreadyBorrowed) {
  add_pool(1, 10ms, 900);
  add_pool(2, 20ms, 900);
  shortfall.first_group = 2;
  EXPECT_THAT(plan_loans(), IsEmpty());
  shortfall.first_group = 1;
  shortfall.borrowed_supplies[1] = {10, 900};
  EXPECT_THAT(plan_loans(), ElementsAre(Pair(2, 100)));
}

TEST_F(LenderDirectoryTest, LimitsTheRequestsToOnePoolAndForOneShortfall) {
  for (std::uint32_t site_id = 1; site_id <= 10; ++site_id) add_pool(site_id, site_id * 1ms, 900);
  shortfall.slot_count = 100'000;
  EXPECT_EQ(plan_loans().size(), LenderDirectory::max_loan_count);
  EXPECT_THAT(plan_loans(), ElementsAre(Pair(9, testing::_), Pair(10, testing::_)));
  now += LenderDirectory::min_request_interval;
  EXPECT_EQ(plan_loans().at(0).first, 1);
}

TEST_F(LenderDirectoryTest, IgnoresSilentAndRemovedPools) {
  add_pool(1, 10ms, 900);
  add_pool(2, 20ms, 900);
  directory.set_sites({2, 3});
  EXPECT_EQ(directory.count_silent_pools(now), 1);
  EXPECT_THAT(plan_loans(), ElementsAre(Pair(2, 100)));
  now += 5s;
  EXPECT_EQ(directory.count_silent_pools(now), 2);
  EXPECT_THAT(plan_loans(), IsEmpty());
}

}  // namespace
}  // namespace fogrelay::inline policy
