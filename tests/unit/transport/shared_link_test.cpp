#include <gmock/gmock.h>

#include "support/bottleneck_link.h"
#include "transport/capacity_estimator.h"

namespace fogrelay::inline transport {
namespace {

// A sender that uses its whole limit while the stream has input.
struct SaturatedUplink {
  BottleneckLink link;
  Duration path_delay{};
  CapacityEstimator estimator{Bitrate::from_mbps(36), LinkKind::shared, link.now};
  bool has_input = true;

  // Returns the limit in Mbps.
  double run_link(double true_mbps, Duration duration) {
    link.mbps = true_mbps;
    for (const TimePoint end = link.now + duration; link.now < end;) {
      link.advance_time(estimator.is_paused() || !has_input ? Bitrate{}
                                                            : estimator.get_pacing_limit());
      estimator.record_progress(link.now, link.sent_byte_count, false);
      if (!estimator.start_probe_round() && link.now.time_since_epoch() % 100ms != 0us) continue;
      estimator.add_sample(0, {link.now, link.queue_delay + path_delay});
      estimator.update_estimate();
    }
    return to_mbps(estimator.get_capacity());
  }
};

TEST(SharedLinkTest, ConvergesJustBelowTheTrueUploadAndRecoversAfterwards) {
  for (const Duration max_queue_delay : {30ms, 100ms, 2000ms}) {
    SaturatedUplink uplink{.link = {.max_queue_delay = max_queue_delay}};
    EXPECT_DOUBLE_EQ(uplink.run_link(36, 10s), 36);
    EXPECT_THAT(uplink.run_link(14, 4s), testing::AllOf(testing::Gt(12), testing::Le(14)));
    EXPECT_DOUBLE_EQ(uplink.run_link(36, 60s), 36);
  }
}

TEST(SharedLinkTest, KeepsAReducedCapacityThroughABreak) {
  SaturatedUplink uplink;
  uplink.estimator.set_planned_load(Bitrate::from_mbps(12));
  ASSERT_LE(uplink.run_link(14, 4s), 14);
  uplink.has_input = false;
  EXPECT_LE(uplink.run_link(14, 15min), 14);
  uplink.has_input = true;
  EXPECT_LE(uplink.run_link(36, 1s), 14);
  EXPECT_DOUBLE_EQ(uplink.run_link(36, 60s), 36);
}

TEST(SharedLinkTest, KeepsItsLimitThroughADelaySpikeAndStillFindsAQueueBehindIt) {
  for (const Duration spike : {25ms, 120ms, 600ms}) {
    SaturatedUplink uplink{.path_delay = spike};
    EXPECT_DOUBLE_EQ(uplink.run_link(36, 12s), 36);
    EXPECT_GT(8e-6 * static_cast<double>(uplink.link.sent_byte_count), 0.97 * 36 * 12);
    EXPECT_LE(uplink.run_link(14, 2500ms), 14);
  }
}

TEST(SharedLinkTest, DrainsAQueueThatAnotherFlowNearlyFills) {
  for (const double other_utilization : {0.5, 0.7, 0.8}) {
    SaturatedUplink uplink{.link = {.max_queue_delay = 2s, .other_utilization = other_utilization}};
    uplink.run_link(36 / (1.2 - other_utilization), 3s);
    EXPECT_LT(uplink.link.queue_delay, 25ms) << other_utilization;
  }
}

TEST(SharedLinkTest, KeepsYieldingAfterAnotherFlowHasFilledADeepQueue) {
  for (const Duration max_queue_delay : {600ms, 1000ms, 2000ms}) {
    SaturatedUplink uplink{.link = {.max_queue_delay = max_queue_delay, .other_utilization = 1.2}};
    uplink.run_link(72, 1s);
    for (int step = 0; step < 150; ++step) {
      uplink.run_link(72, 100ms);
      ASSERT_TRUE(uplink.estimator.is_congested()) << max_queue_delay.count() << ", " << step;
    }
    EXPECT_LT(to_mbps(uplink.estimator.get_pacing_limit()), 0.2) << max_queue_delay.count();
  }
}

TEST(SharedLinkTest, StopsYieldingAfterADeepQueueOnAPathThatHadBecomeLonger) {
  SaturatedUplink uplink{.link = {.max_queue_delay = 2s}, .path_delay = 600ms};
  uplink.run_link(72, 2s);
  uplink.link.other_utilization = 1.2;
  uplink.run_link(72, 3s);
  ASSERT_TRUE(uplink.estimator.is_congested());
  uplink.link.other_utilization = 0;
  uplink.run_link(72, 4s);
  EXPECT_FALSE(uplink.estimator.is_congested());
}

// A sample from a deep queue is old, and the node's share of the link may have fallen since.
TEST(SharedLinkTest, SendsUnderAQuarterOfItsCapacityIntoADeepQueue) {
  SaturatedUplink uplink{.link = {.max_queue_delay = 2s}};
  for (int step = 0; step < 20 && !uplink.estimator.is_congested(); ++step)
    uplink.run_link(4, 100ms);
  ASSERT_GT(uplink.link.queue_delay, 1400ms);
  EXPECT_LT(to_mbps(uplink.estimator.get_pacing_limit()),
            to_mbps(uplink.estimator.get_capacity()) / 4);
}

TEST(SharedLinkTest, ConfirmsRapidGrowthButNotAStepWithoutATest) {
  for (const auto& [first_delay, is_queue] :
       {std::pair{400ms, true}, {30ms, false}, {900ms, false}}) {
    TimePoint now{1s};
    CapacityEstimator estimator{Bitrate::from_mbps(36), LinkKind::shared, now};
    for (const Duration delay : {first_delay, first_delay, 900ms, 900ms}) {
      now += 1s;
      estimator.record_progress(now, 0, false);
      estimator.add_sample(0, {now - 1s, delay});
      estimator.update_estimate();
    }
    EXPECT_EQ(estimator.is_congested(), is_queue) << first_delay.count();
  }
}

TEST(SharedLinkTest, KeepsItsEstimateThroughADelaySpikeThatFollowsAQueue) {
  for (const Duration spike : {30ms, 60ms, 120ms, 600ms}) {
    for (const Duration queue_duration : {900ms, 1500ms, 3000ms}) {
      SaturatedUplink uplink;
      const double initial_mbps = uplink.run_link(24, queue_duration);
      ASSERT_LT(initial_mbps, 36);
      uplink.path_delay = spike;
      EXPECT_GT(uplink.run_link(36, 4s), 0.85 * initial_mbps)
          << spike.count() << " after " << queue_duration.count();
    }
  }
}

TEST(SharedLinkTest, FullNodeFindsARecoveredLinkWithinTwoSeconds) {
  SaturatedUplink uplink;
  uplink.estimator.set_full(true);
  for (int fault_index = 0; fault_index < 5; ++fault_index) {
    EXPECT_LT(uplink.run_link(18, 2s), 20);
    EXPECT_DOUBLE_EQ(uplink.run_link(36, 2s), 36);
  }
}

TEST(SharedLinkTest, TrialsFindTheEndOfALongFaultAndNeverOvershoot) {
  SaturatedUplink uplink;
  uplink.estimator.set_full(true);
  uplink.run_link(18, 3s);
  for (int step = 0; step < 270; ++step) EXPECT_LT(uplink.run_link(18, 100ms), 18.5) << step;
  EXPECT_DOUBLE_EQ(uplink.run_link(36, 5s), 36);
}

TEST(SharedLinkTest, LinksThatFillTogetherDoNotCutTheirLimitsTogether) {
  std::vector<SaturatedUplink> uplinks(100);
  for (std::size_t index = 0; index < uplinks.size(); ++index) {
    uplinks[index].run_link(24 + 1e-3 * static_cast<double>(index), 60s);
  }
  std::vector<double> sums(60);
  for (double& sum : sums) {
    for (SaturatedUplink& uplink : uplinks) sum += uplink.run_link(uplink.link.mbps, 1s);
  }
  EXPECT_GT(std::ranges::min(sums), 0.95 * std::ranges::max(sums));
}

TEST(SharedLinkTest, KeepsALoadThatFitsAlthoughEachOfItsBurstsQueues) {
  TimePoint now{1s};
  CapacityEstimator estimator{Bitrate::from_mbps(36), LinkKind::shared, now};
  // Each burst takes 30 ms at 8 Mbps. The mean rate is 1.2 Mbps.
  for (std::uint64_t burst_index = 0; burst_index < 20; ++burst_index, now += 200ms) {
    estimator.record_progress(now, 30'000 * burst_index, false);
    const auto add_sample = [&](Duration offset, DelaySample sample) {
      estimator.record_progress(now + offset, 30'000 * (burst_index + 1), false);
      if (sample.queue_delay == 0us && !estimator.start_probe_round()) return;
      estimator.add_sample(0, sample);
      estimator.update_estimate();
    };
    add_sample(50ms, {now, 30ms});
    add_sample(50ms, {now + 50ms, 0ms});
    add_sample(100ms, {now + 100ms, 0ms});
  }
  EXPECT_THAT(to_mbps(estimator.get_capacity()), testing::AllOf(testing::Gt(7), testing::Lt(8)));
}

TEST(SharedLinkTest, YieldsToAShortQueueThatItsOwnTestDrains) {
  SaturatedUplink uplink{.link = {.max_queue_delay = 30ms}};
  while (!uplink.estimator.is_paused()) uplink.run_link(24, 1ms);
  uplink.has_input = false;  // The peak has ended.
  EXPECT_LT(uplink.run_link(24, 1s), 36);
}

TEST(SharedLinkTest, FailedTrialsQueueForUnder20Milliseconds) {
  SaturatedUplink uplink;
  uplink.estimator.set_full(true);
  uplink.run_link(18, 3s);
  Duration max_delay{};
  for (int step = 0; step < 3000; ++step) {
    uplink.run_link(18, 1ms);
    max_delay = std::max(max_delay, uplink.link.queue_delay);
  }
  EXPECT_THAT(max_delay, testing::AllOf(testing::Gt(5ms), testing::Lt(20ms)));
}

TEST(SharedLinkTest, ToleratesTheSerializationOfTwoDatagramsAtALowCap) {
  EXPECT_GT(CapacityEstimator(Bitrate::from_mbps(1), LinkKind::shared, {}).get_delay_threshold(),
            34ms);
  EXPECT_LE(CapacityEstimator(Bitrate::from_mbps(36), LinkKind::shared, {}).get_delay_threshold(),
            20ms);
}

}  // namespace
}  // namespace fogrelay::inline transport
