// A paced sender with an intact link, on a host that deschedules it or has too slow a CPU.
#include <gmock/gmock.h>

#include <deque>
#include <functional>

#include "support/bottleneck_link.h"
#include "support/recording_network.h"
#include "transport/capacity_estimator.h"
#include "transport/paced_network.h"

namespace fogrelay::inline transport {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

using Schedule = std::function<bool(Duration elapsed)>;  // True while the sender runs.

bool run_always(Duration /*elapsed*/) { return true; }
Schedule make_quota(double run_fraction, Duration period) {
  return [=](Duration elapsed) { return elapsed % period < scale_duration(period, run_fraction); };
}

// Its load follows the estimate, as a node's does. Rates are in Mbps.
struct LoadedSender {
  static constexpr double cap_mbps = 40;
  static constexpr std::size_t stripe_size = 1000;
  static constexpr Duration step = 500us;
  static constexpr Duration chunk_interval = 53ms;

  // Returns the mean rate that was sent. The CPU sends at most `cpu_mbps` while the sender runs.
  double run_sender(Duration duration, const Schedule& is_running, double cpu_mbps = 1000) {
    const std::uint64_t initial_count = paced.get_sent_byte_count();
    const auto get_step_size = [](double mbps) { return mbps / 8e-6 * to_seconds(step); };
    for (Duration elapsed{}; elapsed < duration; elapsed += step, now += step) {
      if (now.time_since_epoch() % chunk_interval == 0us)
        queued_size += get_step_size(get_capacity_mbps()) * (chunk_interval / step);
      if (!is_running(elapsed)) continue;
      paced.advance_time(now, has_backlog);
      estimator.record_progress(now, paced.get_sent_byte_count(), has_backlog);
      sent_counts.emplace_back(now, paced.get_sent_byte_count());
      while (now - sent_counts.front().first > 1s) sent_counts.pop_front();
      cpu_budget = std::min<double>(cpu_budget, stripe_size) + get_step_size(cpu_mbps);
      for (; std::min(queued_size, cpu_budget) >= stripe_size && paced.can_send(stripe_size);
           queued_size -= stripe_size, cpu_budget -= stripe_size) {
        paced.send_in_background(stripe_size, [](Network& /*network*/) {});
      }
      has_backlog = queued_size >= stripe_size;
      max_second_size =
          std::max(max_second_size, paced.get_sent_byte_count() - sent_counts.front().second);
      min_capacity_mbps = std::min(min_capacity_mbps, get_capacity_mbps());
    }
    EXPECT_LE(8e-6 * static_cast<double>(max_second_size), 1.01 * cap_mbps);
    return 8e-6 * static_cast<double>(paced.get_sent_byte_count() - initial_count) /
           to_seconds(duration);
  }
  [[nodiscard]] double get_capacity_mbps() const { return to_mbps(estimator.get_capacity()); }

  TimePoint now{5s};
  RecordingNetwork network;
  PacedNetwork paced{network, Bitrate::from_mbps(cap_mbps), now};
  CapacityEstimator estimator{Bitrate::from_mbps(cap_mbps), LinkKind::dedicated, now};
  double queued_size = 0;
  double cpu_budget = 0;
  bool has_backlog = false;
  double min_capacity_mbps = cap_mbps;
  std::deque<std::pair<TimePoint, std::uint64_t>> sent_counts;
  std::uint64_t max_second_size = 0;
};

TEST(SlowHostTest, MakesUpForDescheduledTimeIfTheCpuIsFastEnough) {
  for (const Duration period : {20ms, 50ms, 100ms}) {
    LoadedSender sender;
    EXPECT_GT(sender.run_sender(20s, make_quota(0.5, period)), 0.97 * LoadedSender::cap_mbps)
        << period.count();
  }
}

TEST(SlowHostTest, FindsTheDeliveredRateDrainsItsQueueAndRecovers) {
  struct Case {
    double run_fraction;
    Duration period;
    double cpu_mbps;
    Duration detection_timeout = 3s;  // A small shortfall takes longer to build a backlog.
  };
  for (const auto& [run_fraction, period, cpu_mbps, detection_timeout] : {Case{0.5, 100ms, 40},
                                                                          {0.2, 100ms, 40},
                                                                          {0.5, 30ms, 40},
                                                                          {0.8, 250ms, 40, 5s},
                                                                          {1, 1s, 25}}) {
    SCOPED_TRACE(testing::Message() << run_fraction << " of " << period.count() << " us");
    const double true_mbps = run_fraction * cpu_mbps;
    LoadedSender sender;
    sender.run_sender(detection_timeout, make_quota(run_fraction, period), cpu_mbps);
    EXPECT_TRUE(sender.estimator.is_saturated());
    EXPECT_THAT(sender.get_capacity_mbps(), AllOf(Ge(0.85 * true_mbps), Le(true_mbps)));
    sender.queued_size = 0;  // The node has withdrawn the excess.
    sender.run_sender(30s, make_quota(run_fraction, period), cpu_mbps);
    EXPECT_THAT(sender.get_capacity_mbps(), AllOf(Ge(0.85 * true_mbps), Le(1.1 * true_mbps)));
    EXPECT_LT(8e-6 * sender.queued_size / true_mbps, 0.5);
    sender.run_sender(4s, run_always);
    EXPECT_EQ(sender.get_capacity_mbps(), LoadedSender::cap_mbps);
    EXPECT_FALSE(sender.estimator.is_saturated());
  }
}

TEST(SlowHostTest, DetectsAShortfallOf20PercentWithinThreeSeconds) {
  LoadedSender sender;
  sender.run_sender(3s, make_quota(0.8, 250ms), 40);
  EXPECT_TRUE(sender.estimator.is_saturated());
  EXPECT_EQ(sender.min_capacity_mbps, LoadedSender::cap_mbps);
  sender.run_sender(1s, run_always);
  EXPECT_FALSE(sender.estimator.is_saturated());
}

TEST(SlowHostTest, ReturnsToItsCapAsSoonAsItsBacklogLeavesOnTime) {
  LoadedSender sender;
  sender.run_sender(2s, make_quota(0.3, 100ms), 40);
  ASSERT_LT(sender.get_capacity_mbps(), 13);
  sender.run_sender(450ms, run_always);
  EXPECT_EQ(sender.get_capacity_mbps(), LoadedSender::cap_mbps);
}

TEST(SlowHostTest, KeepsItsCapacityThroughThreePauses) {
  for (const Duration pause_duration : {60ms, 300ms, 700ms, 5000ms}) {
    LoadedSender sender;
    sender.queued_size = 100'000;
    for (int pause_index = 0; pause_index < 3; ++pause_index) {
      sender.run_sender(pause_duration + 600ms, [&](Duration elapsed) { return elapsed < 600ms; });
    }
    sender.run_sender(5s, run_always);
    EXPECT_EQ(sender.min_capacity_mbps, LoadedSender::cap_mbps) << pause_duration.count();
  }
}

}  // namespace
}  // namespace fogrelay::inline transport
