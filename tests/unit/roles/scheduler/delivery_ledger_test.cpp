#include "roles/scheduler/delivery_ledger.h"

#include <gmock/gmock.h>

namespace fogrelay::scheduler {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr std::uint64_t account_id = 5;
constexpr std::uint64_t node_id = 9;

class DeliveryLedgerTest : public testing::Test {
 protected:
  DeliveryLedger make_ledger(std::uint32_t site_id) {
    return {{1}, site_id, 5s, [this](std::uint64_t) { return isp_name; }};
  }
  // The node reports `slot_count` just before the player does.
  void report_bytes(Duration time, std::uint32_t byte_count, std::uint32_t receipt,
                    std::uint32_t slot_count = 100) {
    ledger.record_used_slots(TimePoint{time}, node_id, slot_count);
    ledger.handle_report(TimePoint{time}, time, account_id,
                         {{{.node_id = node_id, .byte_count = byte_count, .receipt = receipt}}});
    ledger.remove_expired(TimePoint{time});
  }
  // Reports as much as possible in each second from `start_time`, and returns the credited bytes.
  std::uint64_t overstate_bytes(Duration start_time, Duration duration, std::uint32_t slot_count) {
    for (Duration time = start_time; time <= start_time + duration; time += 1s) {
      report_bytes(time, UINT32_MAX, ledger.issue_receipt(0s, account_id, node_id), slot_count);
    }
    const std::vector<NodeDelivery> deliveries = ledger.take_deliveries();
    return deliveries.empty() ? 0 : deliveries[0].byte_count;
  }

  std::optional<std::string_view> isp_name = "North";
  DeliveryLedger ledger = make_ledger(0);
};

TEST_F(DeliveryLedgerTest, IgnoresTheReceiptOfAnotherAccountNodeOrScheduler) {
  for (const std::uint32_t receipt : {0U, ledger.issue_receipt(0s, account_id + 1, node_id),
                                      ledger.issue_receipt(0s, account_id, node_id + 1),
                                      make_ledger(1).issue_receipt(0s, account_id, node_id)}) {
    report_bytes(0s, 1000, receipt);
  }
  EXPECT_THAT(ledger.take_deliveries(), IsEmpty());
}

TEST_F(DeliveryLedgerTest, ReceiptOutlastsARestartAndTheNodesDeparture) {
  const std::uint32_t receipt = make_ledger(0).issue_receipt(0s, account_id, node_id);
  report_bytes(0s, 1000, receipt);
  report_bytes(5s, 200, receipt);
  EXPECT_THAT(ledger.take_deliveries(), ElementsAre(FieldsAre(node_id, "North", 1200)));
  EXPECT_THAT(ledger.take_deliveries(), IsEmpty());
  isp_name.reset();
  report_bytes(10s, 30, receipt, /*slot_count=*/0);
  EXPECT_THAT(ledger.take_deliveries(), ElementsAre(FieldsAre(node_id, "North", 30)));
}

TEST_F(DeliveryLedgerTest, ReceiptExpiresForGood) {
  const std::uint32_t receipt = ledger.issue_receipt(30min, account_id, node_id);
  for (Duration time = 30min; time < 100h; time += 1h) report_bytes(time, 1, receipt);
  EXPECT_EQ(ledger.take_deliveries().at(0).byte_count, 13);
}

TEST_F(DeliveryLedgerTest, OneAccountCreditsNoMoreThanItsRateLimit) {
  EXPECT_EQ(overstate_bytes(0s, 200s, 100), 210 * 25'000'000ULL / 8);
}

TEST_F(DeliveryLedgerTest, NodeEarnsNoMoreThanItsUsedSlotsCarry) {
  EXPECT_EQ(overstate_bytes(0s, 100s, 0), 0);
  EXPECT_EQ(overstate_bytes(200s, 100s, 2), 104 * 2'000'000 / 8);
  EXPECT_EQ(overstate_bytes(301s, 100s, 0), 0);
}

TEST_F(DeliveryLedgerTest, UnusedAllowanceDoesNotAccumulateButLastsThroughADrain) {
  ledger.record_used_slots(TimePoint{}, node_id, 1);
  for (Duration time = 1s; time < 100s; time += 1s) ledger.repeat_used_slots(TimePoint{time});
  EXPECT_EQ(overstate_bytes(100s, 5s, 0), 15 * 1'000'000 / 8);
}

}  // namespace
}  // namespace fogrelay::scheduler
