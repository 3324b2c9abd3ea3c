#include "roles/player/repair/request_budget.h"

#include <gtest/gtest.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// Sends a datagram in every open tick for `duration`, and returns their count.
int send_in_each_batch(RequestBudget& budget, TimePoint& now, Duration duration) {
  int datagram_count = 0;
  for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
    budget.start_tick(now, /*may_back_off=*/true);
    if (!budget.is_batch_open()) continue;
    budget.record_request(now);
    ++datagram_count;
  }
  return datagram_count;
}

TEST(RequestBudgetTest, AllowsABurstOfTwoAndThenOneRequestPerInterval) {
  const Settings settings;
  RequestBudget budget{settings};
  const TimePoint now{10s};
  budget.record_request(now);
  EXPECT_TRUE(budget.has_token(now));
  budget.record_request(now);
  EXPECT_FALSE(budget.has_token(now + settings.repair_interval - 1us));
  EXPECT_TRUE(budget.has_token(now + settings.repair_interval));
}

TEST(RequestBudgetTest, PacedBudgetClosesTheBatchAfterItsFirstRequest) {
  const Settings settings;
  RequestBudget budget{settings};
  const TimePoint now{10s};
  const Duration interval = settings.playout_deadline / 10;
  budget.start_tick(now, /*may_back_off=*/true, RequestPacing::loss);
  ASSERT_TRUE(budget.is_batch_open());
  budget.record_request(now);
  budget.start_tick(now + interval - 1ms, /*may_back_off=*/true, RequestPacing::loss);
  EXPECT_FALSE(budget.is_batch_open());
  budget.start_tick(now + interval, /*may_back_off=*/true, RequestPacing::loss);
  EXPECT_TRUE(budget.is_batch_open());
}

TEST(RequestBudgetTest, BacksOffToATenthOfTheDeadlineAndRecovers) {
  const Settings settings{.repair_interval = 1s};
  RequestBudget budget{settings};
  TimePoint now{10s};
  (void)send_in_each_batch(budget, now, 2s);
  EXPECT_NEAR(send_in_each_batch(budget, now, 10s), 52, 2);
  EXPECT_LE(budget.get_backoff(now), settings.playout_deadline / 10);
  now += 5 * settings.repair_interval;
  budget.start_tick(now, /*may_back_off=*/true);
  EXPECT_TRUE(budget.has_token(now));
  EXPECT_EQ(budget.get_backoff(now), 0us);
}

TEST(RequestBudgetTest, DueRequestsBackOffOnlyIfAllowed) {
  const Settings settings;
  RequestBudget budget{settings};
  TimePoint now{10s};
  for (int index = 0; index < 10; ++index) budget.record_request(now);
  budget.start_tick(now, /*may_back_off=*/false);
  EXPECT_EQ(budget.get_backoff(now), 0us);
  now += 50ms;
  budget.start_tick(now, /*may_back_off=*/true);
  EXPECT_FALSE(budget.is_batch_open());
  EXPECT_EQ(budget.get_backoff(now), 150ms);
}

TEST(RequestBudgetTest, ZeroIntervalLimitsNothing) {
  const Settings settings{.repair_interval = 0us};
  RequestBudget budget{settings};
  TimePoint now{10s};
  EXPECT_EQ(send_in_each_batch(budget, now, 1s), 100);
  EXPECT_TRUE(budget.has_token(now));
}

// An edge-only player, whose every loss needs a request to an edge.
struct BatchedRepairTest : testing::Test {
  TestNode& add_playing_player(const Settings& settings) {
    TestNode& player = cluster.emplace(settings, 100, 0, 2).add_player(/*is_edge_only=*/true);
    cluster->run_for(6s);
    player.observe_message = [this](const ControlMessage& message) {
      request_count += find_repair_request(message) != nullptr ? 1 : 0;
    };
    return player;
  }
  static bool drop_stripe_of_every_third_chunk(const Address& /*source*/, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    return !packet || packet->header.is_repair || packet->header.stripe_index != 0 ||
           packet->header.sequence.value % 3 != 0;
  }

  std::optional<SmallCluster> cluster;
  int request_count = 0;
};

TEST_F(BatchedRepairTest, LossesOfSeveralChunksShareADatagramWithoutASkip) {
  TestNode& player = add_playing_player({.repair_interval = 1s});
  player.filter_datagram = drop_stripe_of_every_third_chunk;
  cluster->run_for(20s);
  EXPECT_LE(request_count, 25);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_LT(player.max_delay, 1200ms);
}

TEST_F(BatchedRepairTest, PeriodicUpdatesCarryRequests) {
  TestNode& player = add_playing_player({.repair_interval = 1s});
  player.filter_datagram = drop_stripe_of_every_third_chunk;
  int datagram_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* update = std::get_if<PlayerUpdate>(&message);
    request_count += update != nullptr && update->repair ? 1 : 0;
    datagram_count += update != nullptr || std::holds_alternative<RepairRequest>(message) ? 1 : 0;
  };
  cluster->run_for(20s);
  EXPECT_GE(request_count, 8);
  EXPECT_LE(datagram_count, 28);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_LT(player.max_delay, 1200ms);
}

TEST_F(BatchedRepairTest, DefaultIntervalBatchesLossesWithinHalfASecond) {
  TestNode& player = add_playing_player({});
  player.max_delay = {};
  player.filter_datagram = drop_stripe_of_every_third_chunk;
  cluster->run_for(20s);
  EXPECT_LE(request_count, 80);
  EXPECT_LT(player.max_delay, 500ms);
}

TEST_F(BatchedRepairTest, ZeroIntervalRequestsEachLossAtOnce) {
  TestNode& player = add_playing_player({.repair_interval = 0us});
  player.max_delay = {};
  player.filter_datagram = drop_stripe_of_every_third_chunk;
  cluster->run_for(20s);
  EXPECT_GT(request_count, 100);
  EXPECT_LT(player.max_delay, 400ms);
}

// Without a backoff, the player sends two edges over 30 datagrams a second.
TEST_F(BatchedRepairTest, PlayerBacksOffFromEdgesThatAnswerLate) {
  TestNode& player = add_playing_player({});
  for (TestNode* edge : cluster->get_edges()) edge->access_delay = 200ms;
  player.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    return !packet || (!packet->header.is_repair && packet->header.stripe_index != 0);
  };
  cluster->run_for(6s);
  request_count = 0;
  cluster->run_for(4s);
  EXPECT_GT(player.skipped_count, 0);
  EXPECT_LE(request_count, 4 * 25);
}

TEST(RequestBudgetTest, SurgeDoublesTheIntervalBetweenBatches) {
  const Settings settings;
  const TimePoint start{10s};
  for (const RequestPacing pacing : {RequestPacing::loss, RequestPacing::surge}) {
    RequestBudget budget{settings};
    budget.start_tick(start, /*may_back_off=*/true, pacing);
    budget.record_request(start);
    EXPECT_EQ(budget.get_backoff(start), pacing == RequestPacing::surge ? 400ms : 200ms);
  }
}

}  // namespace
}  // namespace fogrelay::player
