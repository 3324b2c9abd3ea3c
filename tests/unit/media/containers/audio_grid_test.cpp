#include "media/containers/audio/audio_grid.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <utility>

namespace fogrelay::containers {
namespace {

// Counts the repeated and omitted times among 10,000 frames, after the first 4 s.
int count_corrections(const std::function<std::int64_t(std::int64_t)>& get_pts) {
  AudioGrid grid;
  std::int64_t last_pts = 0;
  int count = 0;
  for (std::int64_t index = 0; index < 10'200; ++index) {
    const std::int64_t input_pts = get_pts(index);
    const std::int64_t pts = grid.add_frame({.pts = input_pts});
    EXPECT_LE(std::abs(pts - input_pts), max_audio_jitter + 960);
    count += pts - std::exchange(last_pts, pts) != 1920 && index >= 200 ? 1 : 0;
  }
  return count;
}

TEST(AudioGridTest, CorrectsOnlyWholeFramesOfDrift) {
  for (const std::int64_t step : {1919, 1921}) {
    EXPECT_EQ(count_corrections([&](std::int64_t index) { return index * step; }), 5);
  }
}

TEST(AudioGridTest, IgnoresRoundingAndMostJitterAtEveryPhase) {
  std::mt19937 random(1);
  int jitter_correction_count = 0;
  for (std::int64_t phase = 0; phase < 1920; phase += 64) {
    EXPECT_EQ(
        count_corrections([&](std::int64_t index) { return phase + (index * 1920 / 90 * 90); }), 0);
    jitter_correction_count += count_corrections(
        [&](std::int64_t index) { return phase + (index * 1920) + (random() % 1800); });
  }
  EXPECT_LT(jitter_correction_count, 30);  // In 107 minutes.
}

}  // namespace
}  // namespace fogrelay::containers
