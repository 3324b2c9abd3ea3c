#include "testing/harness/host/cpu_quota.h"

#include <gtest/gtest.h>

namespace fogrelay::harness {
namespace {

constexpr Bitrate full_rate{8'000'000};  // One byte per microsecond.

TEST(CpuQuotaTest, RunsInTheFirstPartOfEachPeriod) {
  const CpuQuota quota(0.25, 100ms, 10ms, full_rate);
  EXPECT_EQ(quota.get_resume_time(TimePoint{0ms}), TimePoint{10ms});
  EXPECT_EQ(quota.get_resume_time(TimePoint{34ms}), TimePoint{34ms});
  EXPECT_EQ(quota.get_resume_time(TimePoint{35ms}), TimePoint{110ms});
}

TEST(CpuQuotaTest, StopsOnceItsSendingTakesTheRestOfTheTimeSlice) {
  CpuQuota quota(0.5, 100ms, 0ms, full_rate);
  quota.charge_send(TimePoint{20ms}, 29'000);
  EXPECT_EQ(quota.get_resume_time(TimePoint{20ms}), TimePoint{20ms});
  quota.charge_send(TimePoint{20ms}, 1000);
  EXPECT_EQ(quota.get_resume_time(TimePoint{20ms}), TimePoint{100ms});
}

TEST(CpuQuotaTest, BurstsOfAnySizeStayWithinTheShareOfTheRate) {
  for (const std::size_t burst_size : {1000, 40'000, 250'000}) {
    CpuQuota quota(0.5, 100ms, 0ms, full_rate);
    std::size_t sent_size = 0;
    for (TimePoint now; now < TimePoint{10s}; now = quota.get_resume_time(now)) {
      quota.charge_send(now, burst_size);
      sent_size += burst_size;
    }
    EXPECT_EQ(sent_size, 5'000'000) << burst_size;
  }
}

}  // namespace
}  // namespace fogrelay::harness
