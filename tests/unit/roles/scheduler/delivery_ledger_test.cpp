#include "roles/scheduler/delivery_ledger.h"

#include <gmock/gmock.h>

#include "wire/messages.h"

namespace fogrelay::scheduler {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr std::uint64_t account_id = 5;
constexpr std::uint64_t node_id = 9;
constexpr std::uint32_t match_tag = 3;
constexpr Duration receipt_period = 15s;

class DeliveryLedgerTest : public testing::Test {
 protected:
  DeliveryLedger make_ledger(std::uint32_t site_id = 0) {
    return {{{1}, site_id, receipt_period}, keys, TimePoint{time}};
  }
  Receipt sign_receipt(std::uint64_t serial, std::uint32_t byte_count = 1000,
                       std::uint64_t signed_node_id = node_id, std::uint32_t site_id = 0) const {
    Receipt receipt{key.id, serial, byte_count, match_tag};
    receipt.mac = compute_receipt_mac(key.key, receipt, signed_node_id, site_id);
    return receipt;
  }
  ReceiptStatus send_report(const ReceiptReport& report) {
    ledger->record_node(TimePoint{time}, node_id, "North");
    return ledger->handle_report(TimePoint{time}, time, node_id, report, 1200);
  }
  // Returns the bytes that are credited.
  std::uint64_t submit_receipt(const Receipt& receipt) {
    send_report({{receipt}});
    return take_byte_count();
  }
  std::uint64_t take_byte_count() {
    const std::vector<NodeDelivery> deliveries = ledger->take_deliveries();
    return deliveries.empty() ? 0 : deliveries.front().byte_count;
  }
  void rotate_keys() {
    const auto seed = static_cast<std::uint8_t>(2 * keys.get_newest_generation());
    keys = keys.stage_generation({3, seed}, {4, seed}).activate_generation().retire_generations();
  }
  void restart_ledger() {
    const Generation first_generation = ledger->get_first_generation();
    ledger.emplace(make_ledger());
    ledger->restore_generations(first_generation);
  }
  void run_for(Duration duration) {
    for (const Duration end_time = time + duration; time < end_time;)
      ledger->run_tick(TimePoint{time += 1s});
  }

  Duration time = 1000h;
  KeyRing keys = *make_key_ring({1}, {2});
  std::optional<DeliveryLedger> ledger = make_ledger();
  ReceiptKey key = make_ledger(1).issue_key(time, account_id);
};

TEST_F(DeliveryLedgerTest, CreditsEachSerialOnceInAnyOrder) {
  for (const std::uint64_t serial : {3, 1, 3, 2, 1}) send_report({{sign_receipt(serial)}});
  EXPECT_THAT(ledger->take_deliveries(), ElementsAre(FieldsAre(node_id, "North", 3000, match_tag)));
  EXPECT_THAT(send_report({}).stored_ranges, ElementsAre(FieldsAre(1, 3)));
}

TEST_F(DeliveryLedgerTest, IgnoresAnAlteredReceiptAndThatOfAnotherNodeOrSite) {
  std::vector receipts{sign_receipt(1, 1000, node_id + 1),
                       sign_receipt(2, 1000, node_id, 1),
                       sign_receipt(3),
                       sign_receipt(4),
                       sign_receipt(5),
                       sign_receipt(6)};
  ++receipts[2].byte_count;
  ++receipts[3].match_tag;
  ++receipts[4].key_id.back();
  ++receipts[5].serial;
  for (const Receipt& receipt : receipts) EXPECT_EQ(submit_receipt(receipt), 0);
}

TEST_F(DeliveryLedgerTest, ConfirmsOnlySyncedSerials) {
  ledger->restore_serials({});
  send_report({{sign_receipt(1)}});
  const UsedSerials synced_serials = ledger->copy_used_serials();
  EXPECT_THAT(send_report({{sign_receipt(2)}}).stored_ranges, IsEmpty());
  ledger->confirm_serials(synced_serials);
  EXPECT_THAT(send_report({}).stored_ranges, ElementsAre(FieldsAre(1, 1)));

  ledger.emplace(make_ledger());
  ledger->restore_serials(synced_serials);
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 0);
  EXPECT_EQ(submit_receipt(sign_receipt(2)), 1000);
}

TEST_F(DeliveryLedgerTest, DefersOnlyTheSerialsThatAnEarlierProcessMayHaveCredited) {
  const std::uint64_t serial = send_report({}).end_serial;
  ledger->defer_serials_before(time);
  EXPECT_EQ(submit_receipt(sign_receipt(serial - 1)), 0);
  EXPECT_EQ(submit_receipt(sign_receipt(serial)), 1000);
  ledger->defer_serials_before(0us);
  EXPECT_EQ(submit_receipt(sign_receipt(serial - 1)), 1000);
}

TEST_F(DeliveryLedgerTest, ConfirmsARepeatedReceiptAmongManyRanges) {
  for (std::uint64_t serial = 0; serial < 1000; serial += 2) send_report({{sign_receipt(serial)}});
  const ReceiptStatus status = send_report({{sign_receipt(100)}});
  EXPECT_THAT(status.stored_ranges, testing::IsSupersetOf({FieldsAre(100, 1), FieldsAre(998, 1)}));
  EXPECT_LE(encode_control_message(status).size(), 1200);
}

TEST_F(DeliveryLedgerTest, PlayerSubmitsOnlyASerialThatTheNodeHasOffered) {
  const std::uint64_t proof = compute_serial_proof(send_report({}).proof_key, 1);
  ledger->handle_final_receipts(
      TimePoint{time}, time,
      {{{node_id, proof, sign_receipt(1, 7)}, {node_id, proof, sign_receipt(2)}}});
  EXPECT_EQ(take_byte_count(), 7);
  EXPECT_EQ(submit_receipt(sign_receipt(1, 7)), 0);
  EXPECT_EQ(submit_receipt(sign_receipt(2)), 1000);
}

TEST_F(DeliveryLedgerTest, KeyExpiresBeforeItsSerialsAreForgotten) {
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 1000);
  run_for(receipt_key_lifetime);
  EXPECT_EQ(submit_receipt(sign_receipt(2)), 1000);
  run_for(1min);
  EXPECT_EQ(submit_receipt(sign_receipt(3)), 0);
  run_for(2h);
  EXPECT_THAT(ledger->copy_used_serials(), IsEmpty());
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 0);
}

TEST_F(DeliveryLedgerTest, AcceptsAKeyOfASchedulerWhoseClockIsAhead) {
  key = make_ledger(1).issue_key(time + 5min, account_id);
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 1000);
}

TEST_F(DeliveryLedgerTest, RotationEndsTheKeysOfARetiredGeneration) {
  rotate_keys();
  run_for(ReceiptKeys::retirement_delay);
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 1000);
  run_for(1s);
  EXPECT_EQ(submit_receipt(sign_receipt(2)), 0);
  key = ledger->issue_key(time, account_id);
  EXPECT_EQ(submit_receipt(sign_receipt(3)), 1000);
}

TEST_F(DeliveryLedgerTest, RotationDuringAPartitionOfTenMinutesInvalidatesNoReceipt) {
  rotate_keys();
  run_for(11min);
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 1000);
}

TEST_F(DeliveryLedgerTest, EachNodeSubmitsReceiptsWithARetiredKeyForTwoMinutes) {
  std::uint64_t serial = 0;
  for (int rotation_count = 0; rotation_count < 2; ++rotation_count) {
    run_for(1s);
    key = ledger->issue_key(time, account_id);
    rotate_keys();
    for (int elapsed_s = 0; elapsed_s < 180; ++elapsed_s, run_for(1s))
      ASSERT_EQ(submit_receipt(sign_receipt(++serial)), elapsed_s < 120 ? 1000 : 0) << elapsed_s;
  }
}

TEST_F(DeliveryLedgerTest, RestartKeepsTheKeysOfAJustRetiredGeneration) {
  rotate_keys();
  run_for(1s);
  ASSERT_EQ(submit_receipt(sign_receipt(1)), 1000);
  restart_ledger();
  EXPECT_EQ(submit_receipt(sign_receipt(2)), 1000);
}

TEST_F(DeliveryLedgerTest, AcceptsTheKeysOfGenerationsThatWereRetiredDuringAnOutage) {
  rotate_keys();
  rotate_keys();
  time += 8min;
  restart_ledger();
  run_for(ReceiptKeys::retirement_delay);
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 1000);
  run_for(1s);
  EXPECT_EQ(submit_receipt(sign_receipt(2)), 0);
}

TEST_F(DeliveryLedgerTest, RestartDoesNotRestoreTheKeysOfAnExpiredGeneration) {
  rotate_keys();
  run_for(ReceiptKeys::retirement_delay + 1s);
  restart_ledger();
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 0);
}

TEST_F(DeliveryLedgerTest, IgnoresAStoredGenerationThatTheKeyRingLacks) {
  ledger->restore_generations(7);
  EXPECT_EQ(ledger->get_first_generation(), 0);
  EXPECT_EQ(submit_receipt(sign_receipt(1)), 1000);
}

TEST_F(DeliveryLedgerTest, OneReceiptCreditsNoMoreThanAStripeCarries) {
  EXPECT_EQ(submit_receipt(sign_receipt(1, UINT32_MAX)), 40 * 125'000);
}

TEST_F(DeliveryLedgerTest, RevocationEndsCreditAfterTheOpenSerials) {
  run_for(2s);
  std::uint64_t serial = 0;
  for (const auto set_revoked :
       {&DeliveryLedger::set_revoked_nodes, &DeliveryLedger::set_revoked_accounts}) {
    (*ledger.*
     set_revoked)({set_revoked == &DeliveryLedger::set_revoked_nodes ? node_id : account_id});
    run_for(39s);
    EXPECT_EQ(submit_receipt(sign_receipt(++serial)), 1000);
    run_for(1s);
    EXPECT_EQ(submit_receipt(sign_receipt(++serial)), 0);
    (*ledger.*set_revoked)({});
    EXPECT_EQ(submit_receipt(sign_receipt(serial)), 0);
  }
}

TEST_F(DeliveryLedgerTest, ReceiptBeyondTheQuotaCountsOnceAGrantHasArrived) {
  ledger->get_quotas().set_site_count(300);
  const Receipt receipt = sign_receipt(1, 1'000'000);
  EXPECT_THAT(send_report({{receipt}}).stored_ranges, IsEmpty());
  EXPECT_EQ(take_byte_count(), 0);
  ledger->get_quotas().add_grant(ledger->get_quotas().take_requests(TimePoint{time}).at(0));
  EXPECT_EQ(submit_receipt(receipt), 1'000'000);
}

// The node has failed, and a player sends its last receipts only once.
TEST_F(DeliveryLedgerTest, FinalReceiptBeyondTheQuotaCountsOnceAGrantHasArrived) {
  ledger->get_quotas().set_site_count(300);
  const std::uint64_t proof = compute_serial_proof(send_report({}).proof_key, 1);
  ledger->handle_final_receipts(TimePoint{time}, time,
                                {{{node_id, proof, sign_receipt(1, 1'000'000)}}});
  run_for(2s);
  EXPECT_EQ(take_byte_count(), 0);
  ledger->get_quotas().add_grant(ledger->get_quotas().take_requests(TimePoint{time}).at(0));
  run_for(5s);
  EXPECT_EQ(take_byte_count(), 1'000'000);
}

// Offers `rate` to each of `used_count` of 300 schedulers for an hour, and repeats what they
// refuse. Every third grant is lost if `loses_grants`. Returns the credited rate.
double measure_credited_mbps(std::size_t used_count, Bitrate rate, bool loses_grants = false) {
  constexpr Duration duration = 1h;
  const auto receipt_size = static_cast<std::uint32_t>(rate.get_bytes_per_second());
  AccountQuotas home{receipt_period};
  std::vector schedulers(used_count, home);
  std::vector<int> backlogs(used_count);
  for (AccountQuotas& scheduler : schedulers) scheduler.set_site_count(300);
  double byte_count = 0;
  int grant_count = 0;
  for (TimePoint now{1s}; now <= TimePoint{duration}; now += 1s) {
    for (std::size_t index = 0; index < used_count; ++index) {
      AccountQuotas& scheduler = schedulers[index];
      for (++backlogs[index];
           backlogs[index] > 0 && scheduler.try_spend_bytes(now, account_id, receipt_size);
           --backlogs[index]) {
        byte_count += receipt_size;
      }
      for (const QuotaEntry& request : scheduler.take_requests(now)) {
        const QuotaEntry grant = home.grant_request(now, request);
        if (!loses_grants || ++grant_count % 3 != 0) scheduler.add_grant(grant);
      }
      scheduler.remove_expired(now);
    }
    home.remove_expired(now);
  }
  return byte_count * 8 / 1e6 / to_seconds(duration);
}

TEST(AccountQuotasTest, LimitsAnAccountAcrossAllSchedulers) {
  // The bucket and the overdraft add 2 minutes to the hour.
  EXPECT_THAT(measure_credited_mbps(300, Bitrate::from_mbps(4)),
              testing::AllOf(testing::Gt(24), testing::Le(25 * 62.0 / 60)));
}

TEST(AccountQuotasTest, CreditsAllBytesWithinTheLimit) {
  EXPECT_NEAR(measure_credited_mbps(1, Bitrate::from_mbps(22)), 22, 0.01);
  EXPECT_NEAR(measure_credited_mbps(6, Bitrate::from_mbps(2)), 12, 0.01);
  EXPECT_NEAR(measure_credited_mbps(1, Bitrate::from_mbps(9), /*loses_grants=*/true), 9, 0.01);
}

}  // namespace
}  // namespace fogrelay::scheduler
