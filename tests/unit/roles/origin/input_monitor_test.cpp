#include "roles/origin/input_monitor.h"

#include <gtest/gtest.h>

namespace fogrelay::origin {
namespace {

TEST(InputMonitorTest, InputCountsAtOneFrameASecondButNotWithoutVideo) {
  const OriginConfig config;
  const TrackConfig track;
  InputMonitor monitor(config, track, {});
  const Bytes packet(188);
  for (Duration time = 0s; time < 6s; time += 100ms) {
    const bool has_video = time <= 3s && time % 1s == 0s;
    monitor.add_input(TimePoint{time}, {.bytes = packet, .has_video = has_video});
    EXPECT_EQ(monitor.has_input(TimePoint{time}), time < 4200ms) << time.count();
  }
}

TEST(InputMonitorTest, FirstSecondsAboveTheDeclaredRateRaiseOnlyTheEarlyAlarm) {
  const TrackConfig track{.contract = {.mean_rate = Bitrate::from_bytes_per_second(100'000),
                                       .peak_rate = Bitrate::from_bytes_per_second(200'000)}};
  OriginConfig config;
  config.cluster = std::make_shared<ClusterInfo>();
  for (const std::size_t size : {10'000, 13'000}) {
    InputMonitor monitor(config, track, {});
    // The encoder starts 40 s after the origin.
    for (Duration time = 50ms; time < 50s; time += 100ms) {
      const Bytes bytes(size);
      if (time > 40s) monitor.add_input(TimePoint{time}, {.bytes = bytes});
      monitor.update_rates(TimePoint{time});
    }
    EXPECT_EQ(monitor.get_input_metrics().has_alarm, 0);
    EXPECT_EQ(monitor.get_input_metrics().has_early_alarm, size > 10'000 ? 1 : 0);
  }
}

// The ingest passes a burst at once, and the rest of each segment at the declared rate.
TEST(InputMonitorTest, CmafSegmentsOfSixSecondsRaiseNoAlarmAndShowTheirRate) {
  constexpr double declared_rate = 160'000;
  const TrackConfig track{.contract = {Bitrate::from_bytes_per_second(declared_rate)}};
  OriginConfig config;
  config.cluster = std::make_shared<ClusterInfo>();
  config.cmaf_stream_names = {track.stream_name};
  InputMonitor monitor(config, track, {});
  for (Duration time = 50ms; time < 60s; time += 100ms) {
    const bool is_start = time % 6s < 100ms;
    const Bytes bytes(is_start ? 112'000 : time % 6s < 3900ms ? 16'000 : 0);
    monitor.add_input(TimePoint{time}, {.bytes = bytes, .is_random_access = is_start});
    monitor.update_rates(TimePoint{time});
    ASSERT_EQ(monitor.get_input_metrics().has_alarm, 0) << time.count();
    ASSERT_EQ(monitor.get_input_metrics().has_early_alarm, 0) << time.count();
    if (time < 13s) continue;
    ASSERT_NEAR(monitor.get_input_metrics().rate, 120'000, 20'000) << time.count();
  }
}

TEST(InputMonitorTest, CmafSegmentsNeedTheirOwnRateWhateverIsDeclared) {
  const TrackConfig track{.contract = {Bitrate::from_bytes_per_second(1'000'000)}};
  OriginConfig config;
  config.cluster = std::make_shared<ClusterInfo>();
  config.cmaf_stream_names = {track.stream_name};
  InputMonitor monitor(config, track, {});
  for (Duration time = 0s; time < 40s; time += 100ms) {
    const Bytes bytes(time % 6s < 1500ms ? 100'000 : 0);
    monitor.add_input(TimePoint{time}, {.bytes = bytes, .is_random_access = time % 6s == 0s});
    monitor.update_rates(TimePoint{time});
  }
  EXPECT_NEAR(monitor.get_input_metrics().required_rate, 250'000, 10'000);
}

}  // namespace
}  // namespace fogrelay::origin
