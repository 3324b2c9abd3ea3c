#include "roles/scheduler/delivery_ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "wire/credentials.h"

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
    return {{{1}, {2}, site_id, 5s}, revoked_nodes, TimePoint{}};
  }
  // The node reports `slot_count` just before the player does.
  void report_bytes(Duration time, std::uint32_t byte_count, std::uint32_t receipt,
                    std::uint32_t slot_count = 100) {
    ledger.record_used_slots(TimePoint{time}, node_id, slot_count, isp_name);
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

  std::string_view isp_name = "North";
  std::set<std::uint64_t> revoked_nodes;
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
  EXPECT_THAT(ledger.take_deliveries(),
              ElementsAre(FieldsAre(node_id, "North", 1200, std::nullopt, std::nullopt)));
  EXPECT_THAT(ledger.take_deliveries(), IsEmpty());
  isp_name = {};
  report_bytes(10s, 30, receipt, /*slot_count=*/0);
  EXPECT_THAT(ledger.take_deliveries(),
              ElementsAre(FieldsAre(node_id, "North", 30, std::nullopt, std::nullopt)));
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
  ledger.record_used_slots(TimePoint{}, node_id, 1, isp_name);
  for (Duration time = 1s; time < 100s; time += 1s) ledger.repeat_used_slots(TimePoint{time});
  EXPECT_EQ(overstate_bytes(100s, 5s, 0), 15 * 1'000'000 / 8);
}

TEST_F(DeliveryLedgerTest, OpenBugReceiptIsValidAfterARollbackToTheFirstRelease) {
  // The receipt that a scheduler of bb1ba53 expects.
  const Key128 key = truncate_key(derive_key({1}, "receipt", {to_big_endian(std::uint32_t{0})}));
  std::array<std::uint8_t, 16> message{};
  write_big_endian(message.data(), account_id);
  write_big_endian(&message[8], node_id);
  const std::uint64_t expected = compute_short_mac(key, message) % ((1 << 28) - 1) + 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ledger.issue_receipt(0s, account_id, node_id), expected),
                          "issue_receipt");
}

class CreditRequestTest : public DeliveryLedgerTest {
 protected:
  CreditReply request_credit(Duration time, std::uint32_t serial, std::uint32_t byte_count,
                             Duration age = {}) {
    ledger.record_used_slots(TimePoint{time}, node_id, 1, isp_name);
    ledger.remove_expired(TimePoint{time});
    return ledger.handle_request(TimePoint{time}, time, account_id,
                                 {1, serial, age, "main", {{node_id, receipt, byte_count}}});
  }

  std::uint32_t receipt = make_ledger(1).issue_cluster_receipt(0s, account_id, node_id);
};

TEST_F(CreditRequestTest, CountsARepeatedOrOvertakenRequestOnce) {
  request_credit(60s, 1, 100);
  request_credit(61s, 1, 100, 1s);
  request_credit(65s, 2, 20);
  request_credit(65s, 1, 100, 2s);
  request_credit(600s, 2, 20, 535s);
  request_credit(600s, 3, 3, 30s);  // Its earlier transmissions were lost.
  EXPECT_THAT(ledger.take_deliveries(),
              ElementsAre(FieldsAre(node_id, "North", 120, "main", std::nullopt),
                          FieldsAre(node_id, "North", 3, "main", TimePoint{570s})));
}

TEST_F(CreditRequestTest, DoesNotCountWhatThePreviousProcessMayHaveCounted) {
  EXPECT_THAT(request_credit(20s, 7, 100, 25s), FieldsAre(7, IsEmpty()));
  EXPECT_THAT(ledger.take_deliveries(), IsEmpty());
}

TEST_F(CreditRequestTest, CountsTheRepetitionOfTheSecondRequestAfterAStart) {
  request_credit(1s, 7, 100, 50s);
  request_credit(3s, 8, 1000, 1s);
  request_credit(4s, 7, 100, 53s);
  EXPECT_THAT(ledger.take_deliveries(),
              ElementsAre(FieldsAre(node_id, "North", 1000, "main", TimePoint{2s})));
}

// At the end of a match, a player sends its last request without awaiting the previous reply.
TEST_F(CreditRequestTest, CountsNeitherOfTwoRequestsFromBeforeTheStart) {
  request_credit(20s, 7, 100, 50s);
  EXPECT_THAT(request_credit(21s, 8, 1000, 26s), FieldsAre(8, IsEmpty()));
  EXPECT_THAT(ledger.take_deliveries(), IsEmpty());
}

TEST_F(CreditRequestTest, ReturnsTheBytesBeyondTheAllowanceInEachReply) {
  for (const Duration age : {0s, 1s}) {
    EXPECT_THAT(request_credit(60s + age, 1, 600'000, age).entries,
                ElementsAre(FieldsAre(node_id, receipt, 100'000)));
  }
  EXPECT_EQ(ledger.take_deliveries().at(0).byte_count, 500'000);
}

TEST_F(CreditRequestTest, RevokedNodeEarnsOnlyItsEarlierAllowance) {
  revoked_nodes = {node_id};
  EXPECT_THAT(request_credit(60s, 1, 600'000).entries, IsEmpty());
  EXPECT_EQ(ledger.take_deliveries().at(0).byte_count, 500'000);
}

TEST_F(CreditRequestTest, NeitherCountsNorReturnsTheBytesOfAWrongReceipt) {
  std::uint32_t serial = 1;
  for (const std::uint32_t wrong_receipt :
       {ledger.issue_receipt(0s, account_id, node_id),
        ledger.issue_cluster_receipt(0s, account_id + 1, node_id),
        ledger.issue_cluster_receipt(0s, account_id, node_id + 1)}) {
    receipt = wrong_receipt;
    EXPECT_THAT(request_credit(60s, ++serial, 100).entries, IsEmpty());
  }
  EXPECT_THAT(ledger.take_deliveries(), IsEmpty());
}

TEST_F(CreditRequestTest, RenewsTheReceiptOnlyWhileTheSubscriptionDelivers) {
  std::uint32_t serial = 0;
  for (Duration time = 30min; time < 100h; time += 1h) {
    for (const CreditEntry& entry : request_credit(time, ++serial, 1).entries)
      receipt = entry.receipt;
  }
  request_credit(114h, ++serial, 1);
  EXPECT_EQ(ledger.take_deliveries().at(0).byte_count, 100);
}

TEST_F(CreditRequestTest, AcceptsAReceiptOfASchedulerWhoseClockIsAhead) {
  receipt = ledger.issue_cluster_receipt(1h, account_id, node_id);
  request_credit(1h - 1s, 1, 100);
  EXPECT_EQ(ledger.take_deliveries().at(0).byte_count, 100);
}

}  // namespace
}  // namespace fogrelay::scheduler
