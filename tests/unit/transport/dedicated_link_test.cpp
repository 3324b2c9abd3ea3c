#include <gtest/gtest.h>

#include "support/bottleneck_link.h"
#include "transport/capacity_estimator.h"

namespace fogrelay::inline transport {
namespace {

struct DedicatedLinkTest : testing::Test {
  void run_link(double true_mbps, Duration duration) {
    link.mbps = true_mbps;
    for (const TimePoint end = link.now + duration; link.now < end;) {
      link.advance_time(estimator.is_paused() ? Bitrate{}
                                              : std::min(demand, estimator.get_pacing_limit()));
      estimator.record_progress(link.now, link.sent_byte_count, false);
      if (link.now.time_since_epoch() % 25ms != 0us) continue;
      for (; !probes.empty() && probes.begin()->first <= link.now; probes.erase(probes.begin())) {
        const auto [path_id, sample] = probes.begin()->second;
        estimator.add_sample(path_id, sample);
      }
      estimator.update_estimate();
      const bool is_round = estimator.start_probe_round();
      for (std::uint32_t path_id = 0; path_id < 3; ++path_id) {
        if (!is_round && link.now.time_since_epoch() / 25ms % 3 != path_id) continue;
        const DelaySample sample{
            link.now, link.queue_delay + path_delay + (path_id == 0 ? slow_path_delay : 0us)};
        probes.emplace(sample.get_dequeue_time() + (path_id == 1 ? slow_return_delay : 50ms),
                       std::pair{path_id, sample});
      }
      min_capacity = std::min(min_capacity, estimator.get_capacity());
    }
  }

  Bitrate cap = Bitrate::from_mbps(100);
  Bitrate demand = cap;
  Bitrate min_capacity = cap;
  Duration slow_path_delay{};
  Duration path_delay{};
  Duration slow_return_delay = 50ms;
  BottleneckLink link;
  CapacityEstimator estimator{cap, LinkKind::dedicated, link.now};
  std::multimap<TimePoint, std::pair<std::uint32_t, DelaySample>>
      probes;  // By the reply's arrival.
};

TEST_F(DedicatedLinkTest, FindsAReducedCapacityWithoutUndershoot) {
  run_link(100, 2s);
  run_link(30, 4s);
  EXPECT_LT(to_mbps(estimator.get_capacity()), 30);
  EXPECT_GT(to_mbps(min_capacity), 27);
  EXPECT_TRUE(estimator.is_congested());
  EXPECT_LT(link.queue_delay, 80ms);
}

TEST_F(DedicatedLinkTest, ASmallDelayStepAfterADrainedQueueKeepsTheCapacity) {
  run_link(100, 2s);
  run_link(80, 1s);
  demand = Bitrate::from_mbps(2);
  run_link(100, 1500ms);
  path_delay = 50ms;
  run_link(100, 4s);
  EXPECT_GT(to_mbps(min_capacity), 70);
}

TEST_F(DedicatedLinkTest, ASmallDelayStepRightAfterAQueueKeepsTheCapacity) {
  run_link(100, 2s);
  run_link(80, 1s);
  demand = Bitrate::from_mbps(2);
  path_delay = 50ms;
  run_link(100, 8s);
  EXPECT_GT(to_mbps(min_capacity), 70);
}

TEST_F(DedicatedLinkTest, RecoversWithinSecondsUnderLoad) {
  run_link(30, 4s);
  run_link(100, 500ms);
  EXPECT_FALSE(estimator.is_congested());
  run_link(100, 2500ms);
  EXPECT_EQ(estimator.get_capacity(), cap);
}

TEST_F(DedicatedLinkTest, SendsAtTheCapSoonAfterTheQueueIsGone) {
  run_link(30, 2s);
  run_link(100, 700ms);
  EXPECT_EQ(estimator.get_pacing_limit(), cap);
}

TEST_F(DedicatedLinkTest, RecoversAfterItsLoadHasLeft) {
  run_link(30, 4s);
  demand = Bitrate::from_mbps(1);
  run_link(100, 5s);
  EXPECT_EQ(estimator.get_capacity(), cap);
}

TEST_F(DedicatedLinkTest, KeepsAReducedCapacityOnlyWhileTheStreamIsQuiet) {
  estimator.set_planned_load(Bitrate::from_mbps(28));
  for (const double quiet_mbps : {0.1, 8.0}) {
    demand = cap;
    run_link(30, 4s);
    demand = Bitrate::from_mbps(quiet_mbps);
    run_link(30, 30s);
    EXPECT_NEAR(to_mbps(estimator.get_capacity()), 28.5, 1.5) << quiet_mbps;
  }
  demand = Bitrate::from_mbps(20);
  run_link(100, 6s);
  EXPECT_EQ(estimator.get_capacity(), cap);
}

TEST_F(DedicatedLinkTest, IgnoresADelaySpikeOnAllPaths) {
  run_link(100, 1s);
  path_delay = 150ms;
  run_link(100, 12s);
  EXPECT_EQ(min_capacity, cap);
}

TEST_F(DedicatedLinkTest, IgnoresADelaySpikeThatDiffersBetweenPaths) {
  run_link(100, 1s);
  path_delay = 200ms;
  slow_path_delay = -150ms;
  slow_return_delay = 250ms;
  run_link(100, 12s);
  EXPECT_EQ(min_capacity, cap);
}

TEST_F(DedicatedLinkTest, RecoversFromADelaySpikeThatFollowsAQueue) {
  run_link(60, 3s);
  path_delay = 200ms;
  run_link(100, 5s);
  EXPECT_EQ(estimator.get_capacity(), cap);
}

TEST_F(DedicatedLinkTest, IgnoresAQueueOnAThirdOfThePaths) {
  slow_path_delay = 150ms;
  run_link(100, 5s);
  EXPECT_EQ(min_capacity, cap);
}

}  // namespace
}  // namespace fogrelay::inline transport
