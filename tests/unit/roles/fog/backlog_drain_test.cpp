#include "roles/fog/backlog_drain.h"

#include <gtest/gtest.h>

namespace fogrelay::fog {
namespace {

class BacklogDrainTest : public testing::Test {
 protected:
  static constexpr Duration chunk_interval = 50ms;

  // Returns true if the drain was active for any stripe.
  bool send_stripes(Duration duration, Duration queue_delay) {
    bool was_active = false;
    for (const TimePoint end_time = now + duration; now < end_time; now += chunk_interval) {
      drain.add_queue_delay(now, queue_delay, chunk_interval);
      was_active |= drain.is_active();
    }
    return was_active;
  }

  TimePoint now{10s};
  Settings settings;
  BacklogDrain drain{settings};
};

TEST_F(BacklogDrainTest, RepeatedPeaksThatDrainByThemselvesCauseNoOmission) {
  for (int peak_index = 0; peak_index < 3; ++peak_index) {
    EXPECT_FALSE(send_stripes(4s, 650ms));
    EXPECT_FALSE(send_stripes(chunk_interval, 0us));
  }
}

TEST_F(BacklogDrainTest, StandingBacklogIsDrainedUntilItIsShort) {
  EXPECT_FALSE(send_stripes(BacklogDrain::min_standing_duration, 400ms));
  EXPECT_TRUE(send_stripes(chunk_interval, 400ms));
  EXPECT_FALSE(send_stripes(1s, 150ms));
}

TEST_F(BacklogDrainTest, BacklogBeyondTheStreamsLimitIsDrainedAtOnce) {
  EXPECT_TRUE(send_stripes(chunk_interval, get_stream_backlog_limit(settings) + 1ms));
}

}  // namespace
}  // namespace fogrelay::fog
