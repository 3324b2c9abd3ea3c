// A line carries the stream once: from fogrelay or from the CDN.
#include "media/cmaf_gateway/subscription_policy.h"

#include <gmock/gmock.h>

namespace fogrelay::cmaf_gateway {
namespace {

constexpr DownlinkUse narrow_downlink{Bitrate::from_mbps(6), Bitrate::from_mbps(4.3)};

class SubscriptionPolicyTest : public testing::Test {
 protected:
  // The stream has 4 Mbps. Returns early, with the elapsed time, once is_suspended() changes.
  Duration run_for(Duration duration, double cdn_mbps, double served_mbps = 0) {
    constexpr Duration step = 100ms;
    const auto get_size = [](double mbps) { return static_cast<std::uint64_t>(mbps * 12'500); };
    const bool was_suspended = policy.is_suspended();
    const TimePoint start_time = now;
    while (now - start_time < duration && policy.is_suspended() == was_suspended) {
      now += step;
      traffic.played_size += was_suspended || !has_chunks ? 0 : get_size(4);
      traffic.cdn_size += get_size(cdn_mbps);
      traffic.served_size += get_size(served_mbps);
      policy.update_state(now, traffic, was_suspended ? DownlinkUse{} : downlink);
    }
    return now - start_time;
  }

  TimePoint now{100s};
  bool has_chunks = true;
  ClientTraffic traffic;
  DownlinkUse downlink;
  SubscriptionPolicy policy;
};

TEST_F(SubscriptionPolicyTest, WideLineKeepsTheStreamDuringAJoinAndAnOutage) {
  EXPECT_EQ(run_for(8s, 20), 8s);
  EXPECT_EQ(run_for(60s, 0, 4), 60s);
  has_chunks = false;
  EXPECT_EQ(run_for(15min, 4), 15min);
  has_chunks = true;
  EXPECT_EQ(run_for(8s, 4), 8s);
  EXPECT_EQ(policy.get_cdn_rate_limit(), Bitrate{});
}

TEST_F(SubscriptionPolicyTest, NarrowLineKeepsTheStreamBesideAudioFromTheCdn) {
  downlink = narrow_downlink;
  EXPECT_EQ(run_for(5min, 0.2, 4), 5min);
}

TEST_F(SubscriptionPolicyTest, NarrowLineReturnsOnceTheClientHasCaughtUp) {
  downlink = narrow_downlink;
  EXPECT_LT(run_for(5s, 3), 1s);
  EXPECT_EQ(policy.get_cdn_rate_limit(), Bitrate{});
  EXPECT_EQ(run_for(40s, 5.7), 40s);
  traffic.is_downloading = true;
  EXPECT_EQ(run_for(5s, 3), 5s) << "a download that is slow for a while";
  traffic.is_downloading = false;
  EXPECT_LT(run_for(5s, 4), 1s);
  // The client's last segments from the CDN get only the spare rate.
  EXPECT_EQ(run_for(10s, 1.4), 10s);
  EXPECT_THAT(policy.get_cdn_rate_limit(), testing::AllOf(testing::Gt(Bitrate::from_mbps(0.9)),
                                                          testing::Lt(Bitrate::from_mbps(1.7))));
  EXPECT_EQ(run_for(60s, 0, 4), 60s);
  EXPECT_EQ(policy.get_cdn_rate_limit(), Bitrate{});
}

TEST_F(SubscriptionPolicyTest, StarvedDownloadOfASegmentSuspendsTheStream) {
  downlink = narrow_downlink;
  run_for(1s, 0.2);
  traffic.announced_cdn_size += 1'000'000;
  EXPECT_EQ(run_for(1s, 0.2), 100ms);
}

TEST_F(SubscriptionPolicyTest, OutageDuringAReturnRemovesTheLimit) {
  downlink = narrow_downlink;
  run_for(5s, 3);
  run_for(5s, 4);
  run_for(2s, 1);
  ASSERT_NE(policy.get_cdn_rate_limit(), Bitrate{});
  has_chunks = false;
  run_for(2s, 1);
  EXPECT_EQ(policy.get_cdn_rate_limit(), Bitrate{});
}

TEST_F(SubscriptionPolicyTest, UnusedRenditionIsRetriedAtGrowingIntervals) {
  for (const Duration expected : {30s, 60s, 120s, 240s, 300s, 300s}) {
    EXPECT_LT(run_for(1h, 6), 31s);
    EXPECT_EQ(run_for(1h, 6), expected);
  }
}

TEST_F(SubscriptionPolicyTest, RedirectedClientEndsTheStreamUntilItsNextRequest) {
  EXPECT_EQ(run_for(1min, 0), 1min);
  traffic.has_client_left = true;
  ++traffic.request_count;
  EXPECT_THAT(run_for(1min, 0), testing::AllOf(testing::Ge(20s), testing::Lt(21s)));
  EXPECT_EQ(run_for(1h, 0), 1h);
  ++traffic.request_count;
  EXPECT_EQ(run_for(1s, 0), 100ms);
}

}  // namespace
}  // namespace fogrelay::cmaf_gateway
