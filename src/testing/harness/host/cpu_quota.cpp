#include "testing/harness/host/cpu_quota.h"

#include <algorithm>

namespace fogrelay::harness {

CpuQuota::CpuQuota(double run_fraction, Duration period, Duration phase, Bitrate full_rate)
    : period_(period),
      slice_(std::max<Duration>(scale_duration(period, run_fraction), 1us)),
      first_period_start_(phase % period - period),
      microseconds_per_byte_(
          full_rate.bits_per_second == 0 ? 0 : 1e6 / full_rate.get_bytes_per_second()) {}

TimePoint CpuQuota::get_resume_time(TimePoint now) const {
  std::int64_t index = get_period_index(now);
  if (now >= get_period_start(index) + slice_) ++index;
  index = std::max(index, static_cast<std::int64_t>(busy_until_us_) / slice_.count());
  return std::max(now, get_period_start(index));
}

void CpuQuota::charge_send(TimePoint now, std::size_t wire_size) {
  const std::int64_t index = get_period_index(now);
  const Duration cpu_time = index * slice_ + std::min(now - get_period_start(index), slice_);
  busy_until_us_ = std::max(busy_until_us_, static_cast<double>(cpu_time.count())) +
                   static_cast<double>(wire_size) * microseconds_per_byte_;
}

std::int64_t CpuQuota::get_period_index(TimePoint now) const {
  return (now - first_period_start_) / period_;
}

TimePoint CpuQuota::get_period_start(std::int64_t index) const {
  return first_period_start_ + index * period_;
}

}  // namespace fogrelay::harness
