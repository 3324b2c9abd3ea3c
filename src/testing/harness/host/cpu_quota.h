// When a node under a cpu_limit runs. It runs in the first part of each period, its time slice.
// Sending takes CPU time too, so a burst after a stop cannot make up for that stop.
#pragma once

#include "base/units.h"

namespace fogrelay::harness {

class CpuQuota {
 public:
  // A period begins at `phase`. With all of its CPU time the node could send at `full_rate`; a rate
  // of zero makes sending free.
  CpuQuota(double run_fraction, Duration period, Duration phase, Bitrate full_rate);

  // The first time from `now` on at which the node runs.
  [[nodiscard]] TimePoint get_resume_time(TimePoint now) const;
  // Once what the node has sent takes the rest of its time slice, the node stops. Any excess is
  // taken from its next time slices.
  void charge_send(TimePoint now, std::size_t wire_size);

 private:
  [[nodiscard]] std::int64_t get_period_index(TimePoint now) const;
  [[nodiscard]] TimePoint get_period_start(std::int64_t index) const;

  Duration period_;
  Duration slice_;
  TimePoint first_period_start_;
  double microseconds_per_byte_;
  double busy_until_us_ = 0;  // On a clock that advances only during time slices.
};

}  // namespace fogrelay::harness
