#include "roles/edge/capacity/surge_detector.h"

#include <gtest/gtest.h>

namespace fogrelay::edge {
namespace {

// Returns true if one tick with these reports starts a surge at an edge with a full site's cores.
bool detect_surge(int player_count, int losing_count, Duration input_delay, int node_count = 100) {
  const TimePoint now{100s};
  SurgeDetector detector{1};
  for (int index = 0; index < losing_count; ++index)
    detector.add_lost_stripes(1, index % node_count);
  detector.add_input_delay(input_delay);
  detector.run_tick(now, player_count);
  return detector.has_surge(now);
}

TEST(SurgeDetectorTest, LargeSiteHasSurgeBeforeItsInputQueues) {
  EXPECT_TRUE(detect_surge(40'000, 4000, 0us));
}

TEST(SurgeDetectorTest, SmallSiteHasSurgeOnlyWithQueuedInput) {
  EXPECT_FALSE(detect_surge(1000, 1000, 1ms));
  EXPECT_TRUE(detect_surge(1000, 1000, 50ms));
}

TEST(SurgeDetectorTest, QueuedInputWithFewLossesIsNoSurge) {
  EXPECT_FALSE(detect_surge(40'000, 400, 500ms));
}

TEST(SurgeDetectorTest, LossOfOneNodeIsNoSurge) {
  EXPECT_FALSE(detect_surge(1000, 400, 50ms, /*node_count=*/1));
  EXPECT_TRUE(detect_surge(1000, 400, 50ms, /*node_count=*/2));
}

TEST(SurgeDetectorTest, OnePlayerCannotReportMoreThanItsStripes) {
  const TimePoint now{100s};
  SurgeDetector detector{1};
  detector.add_lost_stripes(1'000'000, 1);
  detector.add_lost_stripes(1'000'000, 2);
  detector.run_tick(now, 40'000);
  EXPECT_FALSE(detector.has_surge(now));
}

TEST(SurgeDetectorTest, SurgeEndsAfterTheLosses) {
  TimePoint now{100s};
  SurgeDetector detector{1};
  detector.run_tick(now, 40'000);
  for (int index = 0; index < 8000; ++index) detector.add_lost_stripes(1, index);
  for (; now < TimePoint{102s}; now += 25ms) {
    detector.run_tick(now, 40'000);
    ASSERT_TRUE(detector.has_surge(now));
  }
  for (; now < TimePoint{104s}; now += 25ms) detector.run_tick(now, 40'000);
  EXPECT_FALSE(detector.has_surge(now));
}

}  // namespace
}  // namespace fogrelay::edge
