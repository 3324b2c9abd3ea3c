#include "media/cmaf_ingest/period_tracker.h"

#include <gtest/gtest.h>

namespace fogrelay::cmaf_ingest {
namespace {

// It lists `segment_count` segments of 2 s.
Period make_period(Duration start, std::uint64_t segment_count) {
  return {.start = start, .videos = {{.runs = {{.duration = 2, .count = segment_count}}}}};
}

// journal/bugs/live-period-taken-for-prepared.md
TEST(PreparedPeriodDetectorTest, PeriodThatGrowsAfterItsPredecessorIsLive) {
  PreparedPeriodDetector detector;
  detector.add_periods({make_period(0s, 10)}, 20s);
  detector.add_periods({make_period(0s, 10), make_period(30s, 1)}, 22s);
  ASSERT_TRUE(detector.is_prepared(make_period(30s, 1)));
  detector.add_periods({make_period(0s, 10), make_period(30s, 2)}, 24s);
  EXPECT_FALSE(detector.is_prepared(make_period(30s, 2)));
  EXPECT_EQ(detector.get_lead(), 10s);
}

TEST(PreparedPeriodDetectorTest, PeriodThatGrowsBesideALivePredecessorStaysPrepared) {
  PreparedPeriodDetector detector;
  detector.add_periods({make_period(0s, 10)}, 20s);
  for (const std::uint64_t count : {1, 2, 3}) {
    detector.add_periods({make_period(0s, 10 + count), make_period(40s, count)}, 20s + 2s * count);
    EXPECT_TRUE(detector.is_prepared(make_period(40s, count)));
  }
}

}  // namespace
}  // namespace fogrelay::cmaf_ingest
