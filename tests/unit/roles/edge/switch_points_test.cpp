#include "roles/edge/stream/switch_points.h"

#include <gtest/gtest.h>

namespace fogrelay::edge {
namespace {

constexpr SequenceNumber make_sequence(std::uint32_t index) {
  return SequenceNumber::from_parts(1, index);
}

// The keyframe of each second is the chunk `chunks_per_second` times that second.
SwitchPoints make_points(std::initializer_list<std::uint32_t> seconds,
                         std::uint32_t chunks_per_second, Duration lag = {}) {
  SwitchPoints points;
  for (const std::uint32_t second : seconds) {
    points.add_chunk(
        {.sequence = make_sequence(second * chunks_per_second), .switch_point = second},
        TimePoint{second * 1s + lag});
  }
  return points;
}

TEST(SwitchPointsTest, FindsTheFirstRecentKeyframeOfBothTracks) {
  const SwitchPoints high = make_points({1, 2, 4, 3}, 10);
  const SwitchPoints low = make_points({1, 3, 4, 5}, 4);
  const SwitchPosition third_second{make_sequence(30), make_sequence(12)};
  EXPECT_EQ(high.find_common_point(low, make_sequence(11), {}), third_second);
  EXPECT_EQ(high.find_common_point(low, make_sequence(30), {}), third_second);
  EXPECT_EQ(high.find_common_point(low, {}, TimePoint{1500ms}), third_second);
  EXPECT_EQ(high.find_common_point(low, make_sequence(41), {}), std::nullopt);
}

TEST(SwitchPointsTest, TrackThatReturnsWithOtherKeyframesIsUnalignedAfterThreeIntervals) {
  SwitchPoints high = make_points({1, 2}, 10);
  const SwitchPoints low = make_points({1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, 4);
  EXPECT_TRUE(low.is_aligned_with(high));
  for (const std::uint32_t second : {7, 8, 9, 10, 11}) {
    high.add_chunk({.sequence = make_sequence(second * 10)}, TimePoint{second * 1s});
    EXPECT_EQ(low.is_aligned_with(high), second <= 10) << second;
  }
  high.add_chunk({.sequence = make_sequence(120), .switch_point = 12}, TimePoint{12s});
  EXPECT_TRUE(low.is_aligned_with(high));
}

TEST(SwitchPointsTest, SuccessorOfAStoppedTrackRepeatsNoMomentOfASlowerEncoder) {
  const SwitchPoints stopped = make_points({1, 2}, 10);
  EXPECT_EQ(stopped.find_successor(make_points({1, 2}, 4, 300ms), {}), std::nullopt);
  EXPECT_EQ(stopped.find_successor(make_points({1, 2, 3}, 4, 300ms), {}),
            (SwitchPosition{make_sequence(21), make_sequence(12)}));
}

TEST(SwitchPointsTest, SuccessorOfAStoppedTrackRepeatsNoMomentInTheNextEpoch) {
  const SwitchPoints stopped = make_points({1, 2}, 10);
  SwitchPoints target = make_points({1}, 4);
  target.add_chunk({.sequence = SequenceNumber::from_parts(2, 3), .switch_point = 2},
                   TimePoint{2001ms});
  EXPECT_EQ(stopped.find_successor(target, {}, 4500ms), std::nullopt);
  const auto next_keyframe = SequenceNumber::from_parts(2, 7);
  target.add_chunk({.sequence = next_keyframe, .switch_point = 3}, TimePoint{3s});
  EXPECT_EQ(stopped.find_successor(target, {}, 4500ms),
            (SwitchPosition{make_sequence(21), next_keyframe}));
}

TEST(SwitchPointsTest, KeyframeOfARestartedEncoderIsNotThatOfItsEarlierRun) {
  const SwitchPoints stopped = make_points({1, 2, 3}, 10);
  const SwitchPoints restarted = make_points({1, 2}, 4, 20s);
  EXPECT_EQ(stopped.find_common_point(restarted, {}, {}, 1500ms), std::nullopt);
  EXPECT_EQ(stopped.find_successor(restarted, {}, 4500ms),
            (SwitchPosition{make_sequence(31), make_sequence(4)}));
}

TEST(SwitchPointsTest, DiscontinuityOfTheOldTrackIsNoSwitchPoint) {
  SwitchPoints resumed = make_points({1, 4}, 10);
  resumed.add_chunk({.sequence = make_sequence(30), .is_discontinuity = true, .switch_point = 3},
                    TimePoint{3s});
  EXPECT_EQ(resumed.find_common_point(make_points({1, 2, 3, 4}, 4), make_sequence(11), {}),
            (SwitchPosition{make_sequence(40), make_sequence(16)}));
}

}  // namespace
}  // namespace fogrelay::edge
