#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "protocol/paced_network.h"
#include "protocol/uplink_estimator.h"
#include "support/recording_network.h"

namespace fogrelay {
namespace {

TEST(PacedNetworkTest, StaysWithinTheCapOverAnySecondAndUsesNearlyAllOfIt) {
  for (const double mbps : {0.5, 3.6, 36.0}) {
    const double rate = mbps * 1e6 / 8;
    RecordingNetwork network;
    TimePoint now{1s};
    PacedNetwork paced{network, Bitrate::from_mbps(mbps), now};
    std::mt19937 generator{1};
    const Address destination = Address::from_ipv4(1, 1);
    std::deque<std::pair<TimePoint, std::uint64_t>> history;
    const Bytes stripe(1372, 0x80);
    const Bytes control(100, 0x14);
    for (; now < TimePoint{11s}; now += Duration{generator() % 3000}) {
      history.emplace_back(now, paced.get_sent_byte_count());
      while (now - history.front().first > 1s) history.pop_front();
      paced.advance_time(now);
      while (paced.can_send(1400)) paced.send(destination, stripe, {});
      for (auto count = generator() % 500 == 0 ? 200 : 0; count > 0; --count) {
        paced.send(destination, control, {});
      }
      network.take_datagrams();
      ASSERT_LE(paced.get_sent_byte_count() - history.front().second, rate * 1.01) << mbps;
    }
    EXPECT_GE(paced.get_sent_byte_count(), 10 * rate * (mbps < 1 ? 0.95 : 0.999)) << mbps;
  }
}

TEST(PacedNetworkTest, ChargesALateBatchWhenItLeaves) {
  RecordingNetwork network;
  const TimePoint start{1s};
  PacedNetwork paced{network, Bitrate::from_mbps(36), start};
  const Bytes stripe(1372, 0x80);
  while (paced.can_send(1400)) paced.send(Address::from_ipv4(1, 1), stripe, {});
  network.flush_time = start + 50ms;
  paced.advance_time(network.flush_time);
  paced.account_for_flush();
  EXPECT_FALSE(paced.can_send(1400));
  paced.advance_time(network.flush_time + 1ms);
  paced.account_for_flush();
  EXPECT_TRUE(paced.can_send(1400));
}

TEST(UplinkEstimatorTest, FindsTheTrueUploadBehindAQueueAndRecoversAfterwards) {
  TimePoint now{1s};
  UplinkEstimator estimator{Bitrate::from_mbps(36), 20ms, now};
  double sent_byte_count = 0;
  double queue_seconds = 0;
  const auto run_link = [&](double true_mbps, int step_count) {
    for (int step = 0; step < step_count; ++step) {
      const double rate = estimator.get_limit().get_bytes_per_second();
      sent_byte_count += rate / 10;
      queue_seconds = std::clamp(queue_seconds + (rate * 8e-6 / true_mbps - 1) / 10, 0.0, 0.1);
      estimator.add_measurement(now += 100ms, from_seconds(queue_seconds),
                                static_cast<std::uint64_t>(sent_byte_count));
    }
    return estimator.get_limit().get_bytes_per_second() * 8e-6;
  };
  EXPECT_DOUBLE_EQ(run_link(36, 100), 36);
  EXPECT_THAT(run_link(14, 30), testing::AllOf(testing::Gt(8), testing::Le(14)));
  EXPECT_DOUBLE_EQ(run_link(36, 600), 36);
}

TEST(UplinkEstimatorTest, ReachesTheSendRateWithoutWaitingBetweenIneffectiveDecreases) {
  TimePoint now{1s};
  UplinkEstimator estimator{Bitrate::from_mbps(36), 20ms, now};
  std::uint64_t sent_byte_count = 0;  // 5 Mbps.
  for (int step = 0; step < 44; ++step) {
    estimator.add_measurement(now += 80ms, step < 40 ? 0ms : 50ms, sent_byte_count += 50'000);
  }
  EXPECT_LT(estimator.get_limit(), Bitrate::from_mbps(5));
  EXPECT_GT(estimator.get_limit(), Bitrate::from_mbps(4));
}

}  // namespace
}  // namespace fogrelay
