#include "roles/player/repair/arrival_tracker.h"

#include <gtest/gtest.h>

namespace fogrelay::player {
namespace {

constexpr Duration interval = 50ms;
constexpr Duration usual_lag = 40ms;

// The source has delivered the chunks up to 400 regularly.
struct ArrivalTrackerTest : testing::Test {
  ArrivalTrackerTest() {
    for (std::uint32_t index = 1; index <= 400; ++index) add_arrival(index);
    (void)tracker.take_counts();
  }
  void add_arrival(std::uint32_t index, bool omits_next = false) {
    now += interval;
    tracker.add_arrival(
        now, {.sequence = SequenceNumber::from_parts(1, index), .omits_next = omits_next},
        now - usual_lag, interval);
  }
  // Both times count from the last arrival.
  [[nodiscard]] StripeState get_state(std::uint32_t index, Duration reference,
                                      Duration time) const {
    return tracker.get_state(now + time, SequenceNumber::from_parts(1, index), now + reference,
                             interval);
  }

  TimePoint now{1s};
  ArrivalTracker tracker;
};

TEST_F(ArrivalTrackerTest, AStripeIsLateOnlyBehindItsSiblingsAndItsTurn) {
  EXPECT_EQ(get_state(401, 10ms, 60ms), StripeState::expected);
  EXPECT_EQ(get_state(401, 10ms, 80ms), StripeState::late);
  // All sources were silent for 600 ms.
  EXPECT_EQ(get_state(401, 600ms, 645ms), StripeState::expected);
  EXPECT_EQ(get_state(401, 600ms, 670ms), StripeState::late);
  // Idle siblings are ten chunks ahead.
  EXPECT_EQ(get_state(410, 0ms, 500ms), StripeState::expected);
  EXPECT_EQ(get_state(410, 0ms, 530ms), StripeState::late);
  tracker.extend_backlog(interval);
  EXPECT_EQ(get_state(410, 0ms, 530ms), StripeState::expected);
}

TEST_F(ArrivalTrackerTest, TellsALossFromReorderingAndFromAnOutage) {
  add_arrival(402);
  EXPECT_EQ(get_state(401, -90ms, 5ms), StripeState::expected);
  EXPECT_EQ(get_state(401, -90ms, 10ms), StripeState::lost);
  add_arrival(410);
  EXPECT_EQ(get_state(403, -90ms, 10ms), StripeState::lost_in_outage);
  EXPECT_EQ(get_state(401, -90ms, 10ms), StripeState::lost);
  EXPECT_EQ(tracker.take_counts().lost_count, 8);
}

TEST_F(ArrivalTrackerTest, OnlyThePermittedShareOfOmissionsIsNoLoss) {
  for (std::uint32_t index = 401; index < 500; index += 2) add_arrival(index, true);
  EXPECT_EQ(get_state(500, 1s, 0ms), StripeState::omitted);
  EXPECT_EQ(tracker.take_counts().lost_count, 49 - 4);
}

}  // namespace
}  // namespace fogrelay::player
