#include "roles/edge/capacity/overload_detector.h"

#include <gtest/gtest.h>

namespace fogrelay::edge {
namespace {

class OverloadDetectorTest : public testing::Test {
 protected:
  static constexpr ByteRate capacity{4000};

  // Returns true if the edge is overloaded at the end.
  bool run_for(Duration duration, double utilization, const SkipCounts& counts) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 250ms;
      sent_byte_count += static_cast<std::uint64_t>(1000 * utilization);
      detector.add_egress_sample(now, sent_byte_count, capacity);
      detector.record_skips(now, counts);
    }
    return detector.get_overload_start_time().has_value();
  }

  TimePoint now{100s};
  std::uint64_t sent_byte_count = 0;
  OverloadDetector detector;
};

TEST_F(OverloadDetectorTest, NeedsBothSkipsAndASaturation) {
  EXPECT_FALSE(run_for(5s, 1.0, {1000, 5}));
  EXPECT_FALSE(run_for(5s, 0.85, {1000, 0}));
  EXPECT_FALSE(run_for(5s, 0.85, {1000, 500}));
  EXPECT_TRUE(run_for(1s, 0.95, {1000, 6}));
}

TEST_F(OverloadDetectorTest, ImpairedPlayersCountOnlyWithALastingSaturation) {
  const SkipCounts counts{1000, 20, 20};
  run_for(2s, 0.5, counts);
  EXPECT_FALSE(run_for(1500ms, 1.0, counts));
  EXPECT_TRUE(run_for(1s, 1.0, counts));
  EXPECT_FALSE(run_for(3s, 1.0, {1000, 10, 10}));
}

TEST_F(OverloadDetectorTest, KeepsTheStartOfAnOverloadAcrossShortInterruptions) {
  ASSERT_TRUE(run_for(3s, 1.0, {100, 5}));
  const std::optional<TimePoint> start_time = detector.get_overload_start_time();
  run_for(1500ms, 1.0, {100, 0});
  run_for(1s, 1.0, {100, 5});
  EXPECT_EQ(detector.get_overload_start_time(), start_time);
  EXPECT_FALSE(run_for(3s, 0.5, {100, 5}));
}

TEST_F(OverloadDetectorTest, IdleRateEndsAtTheSaturation) {
  run_for(2s, 0.5, {});
  EXPECT_DOUBLE_EQ(detector.get_idle_rate().bytes_per_second, 1600);
  run_for(2s, 1.0, {});
  EXPECT_DOUBLE_EQ(detector.get_idle_rate().bytes_per_second, 0);
}

}  // namespace
}  // namespace fogrelay::edge
