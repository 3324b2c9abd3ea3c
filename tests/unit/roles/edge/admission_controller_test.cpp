#include "roles/edge/admission_controller.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"

namespace fogrelay::edge {
namespace {

class AdmissionControllerTest : public testing::Test {
 protected:
  AdmissionControllerTest() {
    context.is_unavailable = false;
    context.tracks.add_track({});
    context.ledger.set_stripe_rate({}, {25'000});
    context.ledger.set_capacity(capacity);
    for (int index = 0; index < 20; ++index) run_tick(250ms);
  }

  BudgetReason run_tick(Duration elapsed) {
    controller.run_tick(now += elapsed, capacity, false);
    return context.ledger.get_budget(Demand::join).reason;
  }
  [[nodiscard]] CapacityBalance get_balance() const {
    OriginPoll poll;
    controller.prepare_poll(poll);
    return poll.balance.value();
  }

  static constexpr ByteRate capacity{10'000'000};
  TimePoint now{100s};
  RecordingNetwork network;
  IdleListener listener;
  EdgeContext context{make_edge_config(), network, listener, now};
  ClientIdentity identity{context.config.keys, context.random};
  CatalogStore catalog;
  StreamIndex index;
  PlayerService players{context, catalog, index};
  FeedService feeds{context};
  AdmissionController controller{context, identity, players, feeds, now};
};

TEST_F(AdmissionControllerTest, StopsJoinsOnlyWhileTheShortfallsExceedTheSpareRates) {
  controller.handle_status(now, {.balance = CapacityBalance{{900}, {1000}}});
  EXPECT_EQ(run_tick(25ms), BudgetReason::capacity);
  controller.handle_status(now, {.balance = CapacityBalance{{1100}, {1000}}});
  controller.handle_status(now, {});  // Of an origin that some edge does not reach.
  EXPECT_EQ(run_tick(25ms), BudgetReason::shortage);
  controller.handle_status(now += 1s, {});
  EXPECT_EQ(run_tick(25ms), BudgetReason::capacity);
}

TEST_F(AdmissionControllerTest, ResumesJoinsOnlyWithAStatusThatFollowsTheShortageBy500Ms) {
  const OriginStatus covered_status{.balance = CapacityBalance{{900}, {1000}}};
  controller.handle_status(now, {.balance = CapacityBalance{{1100}, {1000}}});
  controller.handle_status(now += 400ms, covered_status);
  EXPECT_EQ(run_tick(125ms), BudgetReason::shortage);
  controller.handle_status(now, covered_status);
  EXPECT_EQ(run_tick(25ms), BudgetReason::capacity);
}

TEST_F(AdmissionControllerTest, IdleEgressCoversTheSkipsOfAnOverloadedEdgeButNoLoweredPlayer) {
  const auto get_reason = [&](const CapacityBalance& sum) {
    controller.handle_status(now += 1s, {.balance = sum});
    return run_tick(25ms);
  };
  CapacityBalance sum{
      .shortfall_rate = {900}, .spare_rate = {100}, .skipping_rate = {800}, .idle_rate = {900}};
  EXPECT_EQ(get_reason(sum), BudgetReason::capacity);
  sum.idle_rate = {899};
  EXPECT_EQ(get_reason(sum), BudgetReason::shortage);
  sum.idle_rate = {5000};
  sum.skipping_rate = {799};
  EXPECT_EQ(get_reason(sum), BudgetReason::shortage);
}

TEST_F(AdmissionControllerTest, StopsJoinsIfTheOriginsFallSilentDuringACoveredShortfall) {
  controller.handle_status(now, {.balance = CapacityBalance{{900}, {1000}}});
  EXPECT_EQ(run_tick(125ms), BudgetReason::capacity);
  EXPECT_EQ(run_tick(50ms), BudgetReason::shortage);
  EXPECT_EQ(run_tick(500ms), BudgetReason::shortage);
  controller.handle_status(now, {.balance = CapacityBalance{{900}, {1000}}});
  EXPECT_EQ(run_tick(25ms), BudgetReason::capacity);
}

TEST_F(AdmissionControllerTest, EdgeWithAFullLedgerReportsItsIdleEgress) {
  Reservation supply;
  context.ledger.update_usage(supply, {.stripe_counts = {.unfilled = 400}});
  std::ignore = run_tick(250ms);
  EXPECT_EQ(get_balance().spare_rate, Bitrate{});
  EXPECT_GT(get_balance().idle_rate, Bitrate::from_mbps(70));
}

TEST_F(AdmissionControllerTest, ReportsAStreamForAStarvedPlayerAndGoesOnAdmitting) {
  EXPECT_EQ(get_balance().shortfall_rate, Bitrate{});
  Reservation supply;
  context.ledger.update_usage(
      supply,
      {.stripe_counts = {.playing = 20}, .shortfall = Shortfall::refused, .renewal_time = now});
  EXPECT_EQ(run_tick(25ms), BudgetReason::capacity);
  EXPECT_EQ(get_balance().shortfall_rate, Bitrate::from_mbps(4));
  EXPECT_GT(get_balance().spare_rate, Bitrate::from_mbps(60));
}

TEST_F(AdmissionControllerTest, SaturatedEdgeWithSilentPlayersIsOverloadedAndHasNoSpareRate) {
  Reservation supply;
  context.ledger.update_usage(supply, {.stripe_counts = {.playing = 20}, .renewal_time = now - 5s});
  EXPECT_EQ(run_tick(25ms), BudgetReason::capacity);
  controller.record_saturation(now);
  EXPECT_EQ(run_tick(25ms), BudgetReason::shortage);
  EXPECT_EQ(context.overload_start_time, now);
  EXPECT_GE(get_balance().shortfall_rate, Bitrate::from_mbps(4));
  EXPECT_EQ(get_balance().skipping_rate, get_balance().shortfall_rate);
  EXPECT_EQ(get_balance().spare_rate, Bitrate{});
  EXPECT_EQ(get_balance().idle_rate, Bitrate{});
}

}  // namespace
}  // namespace fogrelay::edge
