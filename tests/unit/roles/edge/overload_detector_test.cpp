#include "roles/edge/capacity/overload_detector.h"

#include <gmock/gmock.h>

namespace fogrelay::edge {
namespace {

constexpr TimePoint start_time{100s};

void relay_report(TimePoint now, const OverloadDetector& sender, OverloadDetector& receiver) {
  HeadroomReport report;
  sender.fill_report(now, report);
  receiver.merge_report(now, report);
}

TEST(OverloadDetectorTest, CombinesObservationsOfDifferentEdgesAcrossRelays) {
  OverloadDetector saturated;
  OverloadDetector skipping;
  OverloadDetector idle;
  saturated.record_saturation(start_time);
  skipping.record_skips(start_time, 1, 100);
  EXPECT_FALSE(saturated.is_overloaded(start_time));
  EXPECT_FALSE(skipping.is_overloaded(start_time));
  relay_report(start_time + 500ms, saturated, skipping);
  relay_report(start_time + 1s, skipping, idle);
  EXPECT_TRUE(idle.is_overloaded(start_time + 1s));
}

TEST(OverloadDetectorTest, UsesButDoesNotRelayTheHistoryOfAnOrigin) {
  OverloadHistory origin_history;
  origin_history.merge_ages(start_time, OverloadAges{.skip_age = 0us});
  OverloadDetector detector;
  detector.record_suspicion(start_time);
  EXPECT_FALSE(detector.is_overloaded(start_time, origin_history));
  origin_history.merge_ages(start_time, OverloadAges{.saturation_age = 0us});
  EXPECT_TRUE(detector.is_overloaded(start_time, origin_history));
  EXPECT_FALSE(detector.get_history().get_ages(start_time));
  EXPECT_FALSE(detector.is_overloaded(start_time + 2s, origin_history));
}

TEST(OverloadDetectorTest, IgnoresASmallShareOfSkippingPlayers) {
  OverloadDetector detector;
  detector.record_saturation(start_time);
  detector.record_skips(start_time, 4, 1000);
  EXPECT_FALSE(detector.is_overloaded(start_time));
}

TEST(OverloadDetectorTest, ImpairedPlayersCountOnlyWithALastingSaturation) {
  OverloadDetector skipping;
  OverloadDetector saturated;
  OverloadDetector idle;
  skipping.record_skips(start_time, 20, 1000, 18);
  saturated.record_burst(start_time);
  saturated.record_suspicion(start_time);
  for (const OverloadDetector* sender : {&skipping, &saturated})
    relay_report(start_time, *sender, idle);
  EXPECT_FALSE(idle.is_overloaded(start_time));
  saturated.record_saturation(start_time);
  relay_report(start_time, saturated, idle);
  EXPECT_TRUE(idle.is_overloaded(start_time));
}

TEST(OverloadDetectorTest, OtherSkipsCountWithABurstToo) {
  OverloadDetector detector;
  detector.record_skips(start_time, 20, 1000, 14);
  detector.record_burst(start_time);
  EXPECT_TRUE(detector.is_overloaded(start_time));
}

TEST(OverloadDetectorTest, ObservationsExpireInACycleOfDelayedRelays) {
  OverloadDetector detector;
  detector.record_saturation(start_time);
  detector.record_skips(start_time, 1, 100);
  TimePoint now = start_time;
  for (int relay_count = 0; relay_count < 20; ++relay_count) {
    HeadroomReport report;
    detector.fill_report(now, report);
    now += 500ms;
    OverloadDetector receiver;
    receiver.merge_report(now, report);
    detector = receiver;
  }
  EXPECT_FALSE(detector.is_overloaded(now));
}

}  // namespace
}  // namespace fogrelay::edge
