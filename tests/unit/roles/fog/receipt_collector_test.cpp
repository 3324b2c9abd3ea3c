#include "roles/fog/receipt_collector.h"

#include <gtest/gtest.h>

namespace fogrelay::fog {
namespace {

constexpr std::uint32_t site_id = 2;
constexpr std::uint64_t subscription_id = 9;
constexpr std::size_t max_message_size = 1200;

// One subscription, whose first offer was made at start_time.
class ReceiptDeferralTest : public testing::Test {
 protected:
  void SetUp() override {
    collector.run_tick(start_time, site_id, max_message_size);
    collector.handle_status(start_time, site_id, {.end_serial = 1});
    const std::optional<ReceiptOffer> offer =
        collector.handle_update(start_time, subscription_id, {});
    ASSERT_TRUE(offer);
    update.receipt = Receipt{.serial = offer->serial, .byte_count = 1000};
    ASSERT_FALSE(has_offer(0us));
  }
  bool has_offer(Duration elapsed) {
    return collector.handle_update(start_time + elapsed, subscription_id, update).has_value();
  }
  void close_receipt() {
    update.is_leaving = true;
    ASSERT_FALSE(has_offer(0us));
  }
  std::size_t count_reported_receipts(Duration elapsed) {
    collector.run_tick(start_time + elapsed, site_id, max_message_size);
    return reported_count;
  }

  Settings settings;
  Duration period = get_receipt_period(settings);
  TimePoint start_time{100s};
  SubscriptionUpdate update;
  std::size_t reported_count = 0;
  ReceiptCollector collector{settings,
                             [this](TimePoint, std::uint32_t, const ReceiptReport& report) {
                               reported_count += report.receipts.size();
                             }};
};

TEST_F(ReceiptDeferralTest, OfferFollowsAfterOnePeriodWithoutABacklog) {
  EXPECT_FALSE(has_offer(period - 1us));
  EXPECT_TRUE(has_offer(period));
}

TEST_F(ReceiptDeferralTest, StoredReceiptIsForgottenOnceItsSiteIsRemoved) {
  close_receipt();
  const std::uint64_t serial = update.receipt.value().serial;
  collector.handle_status(start_time, site_id,
                          {.stored_ranges = {{serial, 1}}, .first_uncopied_serial = serial});
  collector.retain_sites({{.id = site_id}});
  EXPECT_EQ(collector.count_unconfirmed_receipts(), 1);
  collector.retain_sites({{.id = site_id + 1}});
  collector.handle_status(start_time, site_id, {.process_id = 2});
  EXPECT_EQ(count_reported_receipts(period), 0);
}

TEST_F(ReceiptDeferralTest, BacklogDefersAnOfferByAtMostOnePeriod) {
  collector.set_backlog(true);
  EXPECT_FALSE(has_offer(2 * period - 1us));
  EXPECT_TRUE(has_offer(2 * period));
}

TEST_F(ReceiptDeferralTest, BacklogDefersNoOfferThatThePlayerRequests) {
  collector.set_backlog(true);
  update.needs_receipt_serial = true;
  EXPECT_TRUE(has_offer(1s));
}

TEST_F(ReceiptDeferralTest, BacklogDefersAReportByAtMostOnePeriod) {
  close_receipt();
  collector.set_backlog(true);
  EXPECT_EQ(count_reported_receipts(period - 1us), 0);
  EXPECT_EQ(count_reported_receipts(period), 1);
}

TEST_F(ReceiptDeferralTest, EndOfTheBacklogEndsTheDeferral) {
  close_receipt();
  collector.set_backlog(true);
  EXPECT_EQ(count_reported_receipts(1s), 0);
  collector.set_backlog(false);
  EXPECT_EQ(count_reported_receipts(1s), 1);
}

TEST_F(ReceiptDeferralTest, ReceiptIsRepeatedSoonAfterAnOutageOfUpToTenMinutes) {
  for (Duration outage_duration = 1min; outage_duration <= 10min; outage_duration += 15s) {
    TimePoint now = start_time;
    std::optional<ReceiptReport> report;
    ReceiptCollector node{
        settings, [&](TimePoint, std::uint32_t, const ReceiptReport& sent) { report = sent; }};
    node.restore_receipts(now, {{site_id, {.serial = 1, .byte_count = 1}}});
    for (; now < start_time + outage_duration; now += 333ms)
      node.run_tick(now, {}, max_message_size);
    for (; now < start_time + outage_duration + 10s; now += 333ms) {
      report.reset();
      node.run_tick(now, {}, max_message_size);
      if (report && !report->receipts.empty()) break;
      if (report) node.handle_status(now, site_id, {.end_serial = 2});
    }
    EXPECT_TRUE(report && !report->receipts.empty()) << to_seconds(outage_duration);
  }
}

TEST_F(ReceiptDeferralTest, SuccessorSubmitsAnOpenReceiptAfterItsPlayerCould) {
  ReceiptCollector successor{settings, [&](TimePoint, std::uint32_t, const ReceiptReport& report) {
                               reported_count += report.receipts.size();
                             }};
  successor.restore_receipts(start_time, collector.list_receipts(start_time));
  successor.run_tick(start_time + period - 1s, {}, max_message_size);
  EXPECT_EQ(reported_count, 0);
  successor.run_tick(start_time + period, {}, max_message_size);
  EXPECT_EQ(reported_count, 1);
}

TEST_F(ReceiptDeferralTest, FlushSendsDeferredReceipts) {
  close_receipt();
  collector.set_backlog(true);
  collector.flush_receipts(start_time + 1s);
  EXPECT_EQ(reported_count, 1);
}

}  // namespace
}  // namespace fogrelay::fog
