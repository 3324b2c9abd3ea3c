#include "roles/fog/peak_detector.h"

#include <gtest/gtest.h>

namespace fogrelay::fog {
namespace {

TEST(PeakDetectorTest, FindsEachKeyframeEarlyAndNoBurstBeforeIt) {
  constexpr int peak_burst_count = 5;
  PeakDetector detector;
  TimePoint now{100s};
  std::uint64_t sent_byte_count = 0;
  for (int keyframe_index = 0; keyframe_index < 10; ++keyframe_index) {
    for (int index = 0; index < 20; ++index) {
      now += index < peak_burst_count ? 38ms : 54ms;
      detector.add_burst(now, sent_byte_count += 33'600);
      if (keyframe_index < 3) continue;
      if (index == peak_burst_count - 2) {
        EXPECT_TRUE(detector.is_near_peak()) << keyframe_index;
      } else if (index >= 2 * peak_burst_count) {
        EXPECT_FALSE(detector.is_near_peak()) << keyframe_index << ", " << index;
      }
    }
  }
}

}  // namespace
}  // namespace fogrelay::fog
