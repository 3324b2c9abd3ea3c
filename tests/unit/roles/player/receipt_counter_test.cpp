// The receipts of one subscription, from the player through its fog node to the ledger.
#include "roles/player/fog/receipt_counter.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "roles/fog/receipt_collector.h"
#include "roles/scheduler/delivery_ledger.h"

namespace fogrelay::player {
namespace {

constexpr std::uint64_t node_id = 9;
constexpr std::uint64_t subscription_id = 1;
constexpr Duration step = 500ms;

// Each message is lost, delayed or repeated at random, and the scheduler crashes now and then.
class ReceiptPathTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  ReceiptPathTest() { restart_scheduler(); }

  void restart_scheduler() {
    ledger.emplace(scheduler::LedgerConfig{.receipt_period = 15s}, keys, now);
    ledger->restore_serials(stored_serials);
    if (loses_disks) ledger->require_copies(++process_id);
  }
  void sync_scheduler() {
    for (const auto& delivery : ledger->take_deliveries())
      stored_counts[delivery.match_tag] += delivery.byte_count;
    ledger->confirm_serials(stored_serials = ledger->copy_used_serials());
  }
  void transmit_message(const std::function<void()>& deliver) {
    if (!has_faults) messages.emplace(now, deliver);
    while (has_faults && random.generate_fraction() < 0.5)
      messages.emplace(now + scale_duration(3s, random.generate_fraction()), deliver);
  }
  void send_update(bool is_leaving) {
    const SubscriptionUpdate update{.is_leaving = is_leaving,
                                    .receipt = counter.take_due_receipt(now, is_leaving),
                                    .needs_receipt_serial = counter.needs_serial()};
    transmit_message([this, update, packet_counter = ++sent_counter] {
      if (packet_counter <= received_counter) return;  // As SubscriberTable does.
      received_counter = packet_counter;
      if (const auto offer = collector.handle_update(now, subscription_id, update))
        transmit_message([this, offer] { std::ignore = counter.handle_offer(*offer); });
    });
  }
  void send_report(TimePoint /*now*/, std::uint32_t site_id, const ReceiptReport& report) {
    transmit_message([=, this] {
      ledger->record_node(now, node_id, {});
      const ReceiptStatus status =
          ledger->handle_report(now, now.time_since_epoch(), node_id, report, 1200);
      transmit_message([=, this] { collector.handle_status(now, site_id, status); });
    });
  }
  void run_step() {
    now += step;
    collector.run_tick(now, 0, 1200);
    while (!messages.empty() && messages.begin()->first <= now)
      messages.extract(messages.begin()).mapped()();
    if (now.time_since_epoch() % 4s == 0s) sync_scheduler();
    if (loses_disks && now.time_since_epoch() % 10s == 0s) {
      ledger->confirm_copy(copied_serials = stored_serials);
      copied_counts = stored_counts;
    }
    if (!has_faults || random.generate_fraction() >= 0.02) return;
    if (loses_disks) {
      stored_serials = copied_serials;
      stored_counts = copied_counts;
    }
    restart_scheduler();
  }
  void deliver_stripes(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; run_step()) {
      const auto byte_count = static_cast<std::uint32_t>(1 + 20'000 * random.generate_fraction());
      counter.add_bytes(byte_count);
      delivered_counts[signer.match_tag] += byte_count;
      send_update(false);
    }
  }
  void expect_exact_credit() {
    signer.key = ledger->issue_key(now.time_since_epoch(), 5);
    for (signer.match_tag = 1; signer.match_tag <= 3; ++signer.match_tag) deliver_stripes(2min);
    has_faults = false;
    deliver_stripes(5s);
    send_update(true);
    for (const TimePoint end_time = now + 3min; now < end_time;) run_step();
    EXPECT_EQ(stored_counts, delivered_counts);
    EXPECT_EQ(collector.count_unconfirmed_receipts(), 0);
  }

  TimePoint now{1h};
  Random random{expand_test_seed(GetParam())};
  bool has_faults = true;
  bool loses_disks = false;  // With each crash. The copy at the next site remains.
  std::uint32_t process_id = 0;
  scheduler::UsedSerials copied_serials;
  std::map<std::uint32_t, std::uint64_t> copied_counts;
  std::multimap<TimePoint, std::function<void()>> messages;
  KeyRing keys = *make_key_ring({1});
  std::optional<scheduler::DeliveryLedger> ledger;
  scheduler::UsedSerials stored_serials;
  std::map<std::uint32_t, std::uint64_t> stored_counts;  // These two are by match tag.
  std::map<std::uint32_t, std::uint64_t> delivered_counts;
  fog::ReceiptCollector collector{{}, std::bind_front(&ReceiptPathTest::send_report, this)};
  ReceiptSigner signer{.min_interval = 2500ms};
  ReceiptCounter counter{signer, node_id};
  int sent_counter = 0;
  int received_counter = 0;
};

TEST_P(ReceiptPathTest, CreditEqualsTheDeliveredBytesOfEachMatch) { expect_exact_credit(); }

TEST_P(ReceiptPathTest, LostDisksNeitherLoseNorDoubleCredit) {
  loses_disks = true;
  restart_scheduler();
  expect_exact_credit();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReceiptPathTest, testing::Range<std::uint64_t>(0, 40));

}  // namespace
}  // namespace fogrelay::player
