#include "roles/edge/stream/stream_meter.h"

#include <gtest/gtest.h>

namespace fogrelay::edge {
namespace {

struct StreamMeterTest : testing::Test {
  // Returns true if the stream ever counted as above its declared rate.
  bool run_stream(double mbps, Duration duration) {
    constexpr std::size_t size = 25'000;
    header.declared_mean_rate = Bitrate::from_mbps(4);
    header.planning_rate =
        get_planning_rate(settings, {header.declared_mean_rate, Bitrate::from_mbps(5)});
    bool was_above = false;
    for (const Duration end = header.origin_time + duration; header.origin_time < end;) {
      header.sequence = header.sequence.get_next();
      header.origin_time += from_seconds(8e-6 * size / mbps);
      meter.add_chunk(header, size + chunk_overhead);
      was_above |= meter.is_above_declared_rate();
    }
    return was_above;
  }

  Settings settings;
  StreamMeter meter{settings};
  ChunkHeader header{.sequence = SequenceNumber::from_parts(1, 0)};
};

TEST_F(StreamMeterTest, ADeclaredPeakIsWithinTheDeclaredRateForTenSeconds) {
  EXPECT_FALSE(run_stream(4, 3s));
  EXPECT_FALSE(run_stream(5, 10s));
  EXPECT_FALSE(run_stream(5, 2s));  // The backlog of a keyframe on top of that peak.
  EXPECT_TRUE(run_stream(5, 2s));
}

TEST_F(StreamMeterTest, FallsBackSoonAfterAPeakAndLaterAfterEachFurtherOne) {
  for (const Duration window : {2s, 4s, 8s}) {
    ASSERT_TRUE(run_stream(8, 12s));
    run_stream(4.5, window - 500ms);
    EXPECT_TRUE(meter.is_above_declared_rate());
    run_stream(4.5, 1s);
    EXPECT_FALSE(run_stream(4.5, 5s));
  }
}

TEST_F(StreamMeterTest, TheBurstAfterAnInputStallIsNoHigherRate) {
  run_stream(4, 12s);
  header.origin_time += 8s;
  EXPECT_FALSE(run_stream(320, 100ms));
  EXPECT_FALSE(run_stream(4, 10s));
  EXPECT_TRUE(run_stream(8, 5s));
}

TEST_F(StreamMeterTest, AnInputStallDoesNotHideAHigherRate) {
  run_stream(4, 12s);
  header.origin_time += 60s;
  EXPECT_TRUE(run_stream(8, 6s));
}

TEST_F(StreamMeterTest, KeepsAMeasuredRateAcrossAnEpochChange) {
  ASSERT_TRUE(run_stream(6, 15s));
  header.sequence = SequenceNumber::from_parts(2, 0);
  header.origin_time = 0s;
  EXPECT_TRUE(run_stream(6, 100ms));
}

TEST_F(StreamMeterTest, ADeclaredPeakIsWithinTheDeclaredRateAlsoAfterAnExcess) {
  ASSERT_TRUE(run_stream(8, 12s));
  run_stream(4.5, 2100ms);
  EXPECT_FALSE(run_stream(5, 11s));
}

TEST_F(StreamMeterTest, AShortPeakDoesNotCountLongAfterItsEnd) {
  run_stream(4, 100ms);
  const double planning_mbps = 8e-6 * header.planning_rate.get_bytes_per_second();
  ASSERT_FALSE(run_stream(1.6 * planning_mbps, 2s));
  run_stream(0.999 * planning_mbps, 11s);
  EXPECT_FALSE(run_stream(1.1 * planning_mbps, 1800ms));
}

}  // namespace
}  // namespace fogrelay::edge
