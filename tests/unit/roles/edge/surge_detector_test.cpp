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
  detector.run_tick(now, {player_count});
  return detector.has_surge(now);
}

TEST(SurgeDetectorTest, LargeSiteHasSurgeBeforeItsInputQueues) {
  EXPECT_TRUE(detect_surge(40'000, 4000, 0us));
}

TEST(SurgeDetectorTest, SmallSiteHasSurgeOnlyWithQueuedInput) {
  EXPECT_FALSE(detect_surge(1000, 1000, 1ms));
  EXPECT_TRUE(detect_surge(1000, 1000, 50ms));
}

TEST(SurgeDetectorTest, BrieflyQueuedInputWithFewLossesIsNoSurge) {
  EXPECT_FALSE(detect_surge(40'000, 400, 100ms));
}

TEST(SurgeDetectorTest, LongInputDelayIsSurgeButNoShortageUntilTheInputHasDrained) {
  TimePoint now{100s};
  SurgeDetector detector{1};
  const auto run_with_delay = [&](Duration input_delay) {
    for (const TimePoint end_time = now + 2s; now < end_time; now += 25ms) {
      detector.add_input_delay(input_delay);
      detector.run_tick(now, {.player_count = 40'000, .backlog = 1s});
    }
  };
  for (const Duration input_delay : {500ms, 50ms}) {
    run_with_delay(input_delay);
    EXPECT_TRUE(detector.has_surge(now));
    EXPECT_FALSE(detector.lacks_capacity(now));
  }
  run_with_delay(0ms);
  EXPECT_FALSE(detector.has_surge(now));
}

TEST(SurgeDetectorTest, LimitOfOnePlayersLossFallsWithTheMeanLoss) {
  const auto find_smallest_excessive_loss = [](int losing_count) {
    const TimePoint now{100s};
    SurgeDetector detector{1};
    for (int index = 0; index < losing_count; ++index) detector.add_lost_stripes(1, index % 100);
    detector.run_tick(now, {40'000});
    std::uint32_t count = 0;
    while (count <= data_stripe_count && !detector.is_loss_excessive(now, count)) ++count;
    return count;
  };
  EXPECT_GT(find_smallest_excessive_loss(2000), data_stripe_count);
  EXPECT_GT(find_smallest_excessive_loss(20'000), 5);
  EXPECT_LT(find_smallest_excessive_loss(20'000), 10);
  EXPECT_EQ(find_smallest_excessive_loss(400'000), 3);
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
  detector.run_tick(now, {40'000});
  EXPECT_FALSE(detector.has_surge(now));
}

TEST(SurgeDetectorTest, SurgeEndsAfterTheLosses) {
  TimePoint now{100s};
  SurgeDetector detector{1};
  detector.run_tick(now, {40'000});
  for (int index = 0; index < 8000; ++index) detector.add_lost_stripes(1, index);
  for (; now < TimePoint{102s}; now += 25ms) {
    detector.run_tick(now, {40'000});
    ASSERT_TRUE(detector.has_surge(now));
  }
  for (; now < TimePoint{104s}; now += 25ms) detector.run_tick(now, {40'000});
  EXPECT_FALSE(detector.has_surge(now));
}

// A full site, whose reserve replaces 1.2 stripes for each player.
struct SiteInCut {
  static constexpr int player_count = 40'000;
  static constexpr ByteRate stripe_rate{25'000};

  // Each player loses `stripe_count` stripes within `duration`.
  void run_cut(double stripe_count, Duration duration, Duration backlog = 0us) {
    const double tick_count = to_seconds(duration) / to_seconds(25ms);
    for (const TimePoint end_time = now + duration; now < end_time; now += 25ms) {
      for (int index = 0; index < player_count * stripe_count / tick_count; ++index)
        detector.add_lost_stripes(1, index % 4 < large_node_quarter_count ? 0 : index);
      for (int index = 0; index < player_count / 100; ++index)
        detector.add_input_delay(backlog / 4);
      missing_count += stripe_count / tick_count;
      detector.run_tick(
          now, {.player_count = player_count,
                .playing_rate = stripe_rate * player_count * data_stripe_count,
                .lowerable_rate = stripe_rate * player_count * data_stripe_count * lowerable_share,
                .needed_rate = stripe_rate * player_count * (0.8 + missing_count),
                .capacity = stripe_rate * player_count * 2,
                .backlog = backlog});
      has_lacked_capacity |= detector.lacks_capacity(now);
    }
  }

  TimePoint now{100s};
  SurgeDetector detector{1};
  int large_node_quarter_count = 0;  // The part of the losses that one node causes.
  double lowerable_share = 1;
  double missing_count = 0;  // For each player.
  bool has_lacked_capacity = false;
};

TEST(SurgeDetectorTest, CutWithinTheReserveIsNoShortageEvenWithBacklog) {
  for (const Duration duration : {100ms, 2000ms}) {
    SiteInCut site;
    site.run_cut(1, duration, /*backlog=*/600ms);
    EXPECT_TRUE(site.detector.has_surge(site.now));
    site.run_cut(0, 2s, /*backlog=*/600ms);
    EXPECT_FALSE(site.has_lacked_capacity);
  }
}

TEST(SurgeDetectorTest, TrendRevealsShortageBeforeTheReserveIsUsedUp) {
  SiteInCut site;
  site.run_cut(1.2, 600ms, /*backlog=*/200ms);
  EXPECT_TRUE(site.has_lacked_capacity);
}

TEST(SurgeDetectorTest, ReportsOfOneLargeNodeAreNoTrend) {
  SiteInCut site;
  site.large_node_quarter_count = 2;
  site.run_cut(1.2, 600ms, /*backlog=*/200ms);
  EXPECT_FALSE(site.has_lacked_capacity);
}

TEST(SurgeDetectorTest, LossBeyondTheBandwidthIsShortageBeforeAnyBacklog) {
  SiteInCut site;
  site.run_cut(4, 100ms);
  EXPECT_TRUE(site.has_lacked_capacity);
}

TEST(SurgeDetectorTest, AudienceOnTheLowestRenditionIsNotRefusedAsAWhole) {
  SiteInCut site;
  site.lowerable_share = 0.1;
  site.run_cut(4, 100ms);
  EXPECT_FALSE(site.has_lacked_capacity);
}

TEST(SurgeDetectorTest, EdgeWithSpareCpuTimeRefusesOnlyALastingExcess) {
  SiteInCut site{.detector = SurgeDetector{1000}};
  site.run_cut(0, 100ms);
  site.run_cut(8, 400ms);
  EXPECT_FALSE(site.detector.has_surge(site.now));
  site.run_cut(0, 500ms);
  EXPECT_TRUE(site.has_lacked_capacity);
}

TEST(SurgeDetectorTest, ShortageEndsSoonAfterStalledSourcesReturn) {
  SiteInCut site;
  site.run_cut(15, 500ms, /*backlog=*/500ms);
  site.missing_count = 0;
  site.run_cut(0, 1s);
  EXPECT_FALSE(site.detector.lacks_capacity(site.now));
  site.run_cut(0, 2s);
  EXPECT_FALSE(site.detector.has_surge(site.now));
}

}  // namespace
}  // namespace fogrelay::edge
