#include "transport/host_meter.h"

#include <gtest/gtest.h>

namespace fogrelay {
namespace {

TEST(HostMeterTest, OneLongPauseDoesNotLowerTheRateOfASenderWithACpuQuota) {
  constexpr double allowed_rate = 1e6;
  constexpr double quota_rate = 0.65 * allowed_rate;
  HostMeter meter{allowed_rate, 800ms};
  TimePoint now;
  for (int step = 0; step < 200; ++step)
    meter.add_busy_period(now += 20ms, 20ms, allowed_rate, quota_rate * 0.02);
  ASSERT_NEAR(meter.get_rate(), quota_rate, 1);
  meter.add_busy_period(now += 2s, 2s, allowed_rate, 0);
  EXPECT_NEAR(meter.get_rate(), quota_rate, 1);
}

}  // namespace
}  // namespace fogrelay
