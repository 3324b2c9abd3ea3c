#include "roles/origin/input_shaper.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace fogrelay::origin {
namespace {

constexpr Duration frame_interval = 20ms;
constexpr std::size_t packet_size = 188;
constexpr std::size_t frame_packet_count = 50;
constexpr double declared_rate = frame_packet_count * packet_size * 50;

// The parameter is Settings::shape_input.
class InputShaperTest : public testing::TestWithParam<bool> {
 protected:
  // The encoder sends its overdue frames at `speed` times real time; 0 is a stall.
  void run_encoder(Duration duration, double speed = 1000) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      while (speed > 0 && frame_time <= now && send_time < now + 1ms) {
        send_frame();
        send_time = std::max(send_time, now) + scale_duration(frame_interval, 1 / speed);
      }
      if (shaper.get_next_timeout() <= now) shaper.handle_timeout(now);
      ASSERT_GT(shaper.get_next_timeout(), now);
      link_backlog = std::max(0.0, link_backlog - 0.001 * (1 + backlog_drain_ratio));
    }
  }

  void send_frame() {
    const Bytes frame(static_cast<std::size_t>(frame_packet_count * rate_ratio) * packet_size);
    shaper.add_input(now,
                     {.bytes = frame,
                      .is_random_access = frame_time.time_since_epoch() % 2s == 0s,
                      .offset = std::exchange(input_offset, input_offset + frame.size()),
                      .media_time = MediaTime{} + (frame_time.time_since_epoch() + clock_offset)});
    frame_time += frame_interval;
  }

  // Each byte is either released or late, in the order of the input.
  void record_output(const InputData& input) {
    EXPECT_EQ(std::exchange(output_offset, input.offset + input.bytes.size()), input.offset);
  }

  void record_release(TimePoint arrival_time, const InputData& input) {
    record_output(input);
    EXPECT_EQ(input.bytes.size() % packet_size, 0U);
    EXPECT_EQ(input.is_discontinuity, input.offset != released_offset);
    EXPECT_TRUE(!input.is_discontinuity || input.is_random_access);
    released_offset = input.offset + input.bytes.size();
    discontinuity_count += input.is_discontinuity ? 1 : 0;
    delay = now - arrival_time;
    max_delay = std::max(max_delay, delay);
    link_backlog += static_cast<double>(input.bytes.size()) / declared_rate;
    max_link_backlog = std::max(max_link_backlog, link_backlog);
    max_total_backlog = std::max(max_total_backlog, link_backlog + to_seconds(delay));
  }

  [[nodiscard]] double get_discarded_seconds() const {
    return static_cast<double>(shaper.get_discarded_size()) / declared_rate / rate_ratio;
  }

  Settings settings{.shape_input = GetParam()};
  InputShaper shaper{
      settings,
      {.mean_rate = Bitrate::from_bytes_per_second(declared_rate), .buffer_size = 350'000},
      packet_size,
      [this](TimePoint time, const InputData& input) { record_release(time, input); },
      [this](TimePoint, const InputData& input) { record_output(input); }};
  TimePoint now;
  TimePoint frame_time;
  TimePoint send_time;
  Duration clock_offset{};  // Of the encoder's timestamps.
  double rate_ratio = 1;
  std::uint64_t output_offset = 0;
  std::uint64_t input_offset = 0;
  std::uint64_t released_offset = 0;
  int discontinuity_count = 0;
  Duration delay{};
  Duration max_delay{};
  // In seconds, at a link after the shaper that runs at the drain rate.
  double link_backlog = 0;
  double max_link_backlog = 0;
  double max_total_backlog = 0;
};

TEST_P(InputShaperTest, QueuesAPeakOnlyIfShapingIsOn) {
  run_encoder(3s);
  EXPECT_EQ(max_delay, 0us);
  for (const double ratio : {1.3, 0.7, 1.0}) {
    rate_ratio = ratio;
    run_encoder(2s);
  }
  EXPECT_NEAR(to_seconds(max_delay), GetParam() ? 0.57 : 0, 0.02);
  EXPECT_NEAR(max_link_backlog, GetParam() ? 0.05 : 0.54, 0.02);
  EXPECT_EQ(delay, 0us);
  EXPECT_EQ(discontinuity_count, 0);
}

TEST_P(InputShaperTest, ShortStallLosesNothingAndItsBacklogDrains) {
  for (const Duration stall_duration : {400ms, 950ms}) {
    run_encoder(3s);
    run_encoder(stall_duration, 0);
    run_encoder(10ms);
    EXPECT_GT(shaper.get_backlog(), stall_duration - 20ms);
    run_encoder(25s);
    EXPECT_LE(shaper.get_backlog(), frame_interval + 1ms);
    EXPECT_EQ(released_offset, input_offset);
    EXPECT_EQ(discontinuity_count, 0);
  }
}

TEST_P(InputShaperTest, PeakAfterAShortStallIsDiscardedOnlyBeyondTheCombinedLimit) {
  for (const auto& [stall_duration, expected_count] : {std::pair{600ms, 0}, {950ms, 1}}) {
    run_encoder(30s);
    run_encoder(stall_duration, 0);
    run_encoder(100ms);
    for (const double ratio : {1.3, 0.7, 1.0}) {
      rate_ratio = ratio;
      run_encoder(2s);
    }
    EXPECT_EQ(discontinuity_count, expected_count);
    EXPECT_LE(max_total_backlog, 1.26);
  }
}

TEST_P(InputShaperTest, LongStallResumesAtAKeyframeWithASmallBacklog) {
  int stall_count = 0;
  for (const double speed : {1000.0, 6.0, 2.5}) {
    for (const Duration stall_duration : {1300ms, 3000ms, 3650ms, 9100ms}) {
      run_encoder(3s);
      const double previous_seconds = get_discarded_seconds();
      run_encoder(stall_duration, 0);
      run_encoder(12s, speed);
      EXPECT_EQ(discontinuity_count, ++stall_count);
      EXPECT_LE(get_discarded_seconds() - previous_seconds,
                to_seconds(stall_duration) * speed / (speed - 1) + 2);
      EXPECT_LT(max_link_backlog, 0.25);
      EXPECT_LT(delay, 200ms);
    }
  }
}

TEST_P(InputShaperTest, SlowCatchUpStaysWithinTheBudget) {
  run_encoder(3s);
  run_encoder(3s, 0);
  run_encoder(30s, 1.25);
  EXPECT_GT(discontinuity_count, 0);
  EXPECT_LE(max_total_backlog, 1.05);
}

TEST_P(InputShaperTest, StallThatBeganBeforeARestartIsDiscarded) {
  run_encoder(7300ms, 0);
  shaper.resume_stream(TimePoint{}, MediaTime{});
  run_encoder(5s);
  EXPECT_EQ(discontinuity_count, 1);
  EXPECT_LT(get_discarded_seconds(), 8.1);
  EXPECT_LT(max_link_backlog, 0.25);
}

TEST_P(InputShaperTest, StallOfThreeSecondsThatBeganBeforeARestartIsDiscarded) {
  run_encoder(3s, 0);
  shaper.resume_stream(TimePoint{}, MediaTime{});
  run_encoder(5s);
  EXPECT_EQ(discontinuity_count, 1);
  EXPECT_LT(max_link_backlog, 0.25);
}

TEST_P(InputShaperTest, LiveInputLongAfterAPauseIsNotDiscarded) {
  run_encoder(3s);
  run_encoder(2s, 0);
  shaper.handle_pause(now, 1500ms);
  run_encoder(3500ms, 0);
  frame_time = now;
  run_encoder(3s);
  EXPECT_EQ(shaper.get_discarded_size(), 0U);
}

TEST_P(InputShaperTest, LiveInputAfterARestartIsNotDiscarded) {
  shaper.resume_stream(TimePoint{}, MediaTime{});
  run_encoder(5s);
  EXPECT_EQ(shaper.get_discarded_size(), 0U);
  EXPECT_FALSE(shaper.is_recovering());
}

TEST_P(InputShaperTest, InputAboveItsDeclaredRateResumesAfterARestart) {
  rate_ratio = 2;
  shaper.resume_stream(TimePoint{}, MediaTime{});
  run_encoder(5s);
  const std::uint64_t discarded_size = shaper.get_discarded_size();
  run_encoder(20s);
  EXPECT_EQ(shaper.get_discarded_size(), discarded_size);
  EXPECT_EQ(delay, 0us);
}

TEST_P(InputShaperTest, LiveInputAfterAnOutageIsNotDiscarded) {
  for (const double ratio : {1.0, 2.0}) {
    rate_ratio = ratio;
    run_encoder(15s);
    run_encoder(5500ms, 0);
    frame_time += 5500ms;
    run_encoder(10s);
    EXPECT_EQ(shaper.get_discarded_size(), 0U);
    EXPECT_EQ(delay, 0us);
  }
}

TEST_P(InputShaperTest, InputThatWaitedThroughALongPauseIsNotReleased) {
  run_encoder(3s);
  const std::uint64_t offset = released_offset;
  run_encoder(5500ms, 0);
  shaper.handle_pause(now, 5500ms);
  for (int index = 0; index < 15; ++index) send_frame();  // The socket dropped the rest.
  EXPECT_EQ(released_offset, offset);
  frame_time = now;
  run_encoder(2s);
  EXPECT_EQ(released_offset, input_offset);
}

TEST_P(InputShaperTest, StreamAboveItsDeclaredRatePasses) {
  run_encoder(3s);
  rate_ratio = 2;
  run_encoder(20s);
  EXPECT_EQ(released_offset, input_offset);
  EXPECT_EQ(discontinuity_count, 0);
  EXPECT_LE(max_delay, get_backlog_budget(settings));
  EXPECT_EQ(delay, 0us);
}

TEST_P(InputShaperTest, SenderOfWholeSegmentsIsNotDiscarded) {
  for (int index = 0; index < 10; ++index) {
    run_encoder(1950ms, 0);
    run_encoder(50ms);
  }
  EXPECT_EQ(released_offset, input_offset);
  EXPECT_EQ(discontinuity_count, 0);
}

TEST_P(InputShaperTest, SenderOfOneSecondSegmentsWithJitterIsNotDiscarded) {
  const auto send_segments = [this](Duration jitter) {
    for (int index = 0; index < 10; ++index) {
      rate_ratio = index % 2 == 0 ? 1.1 : 0.9;  // The mean is the declared rate.
      run_encoder(1s + (index % 2 == 0 ? jitter : -jitter), 0);
      for (int frame_index = 0; frame_index < 1s / frame_interval; ++frame_index) send_frame();
    }
  };
  send_segments(0ms);
  ASSERT_EQ(shaper.get_discarded_size(), 0U);
  send_segments(1ms);
  EXPECT_EQ(shaper.get_discarded_size(), 0U);
}

TEST_P(InputShaperTest, SenderOfIrregularSegmentsWithPausesIsNotDiscarded) {
  Random random{expand_test_seed(1)};
  for (int index = 0; index < 60; ++index) {
    const Duration pause = index % 10 == 9 ? 16s : 0s;
    run_encoder(1s + scale_duration(5s, random.generate_fraction()) + pause, 0);
    frame_time += pause;
    clock_offset -= pause;
    while (frame_time <= now) run_encoder(1ms, 20);
  }
  EXPECT_EQ(shaper.get_discarded_size(), 0U);
}

TEST_P(InputShaperTest, SenderThatChangesToSegmentsIsAcceptedAfterTheFirst) {
  run_encoder(4s);
  for (int index = 0; index < 10; ++index) {
    run_encoder(1980ms, 0);
    run_encoder(20ms);
  }
  EXPECT_LE(get_discarded_seconds(), 2);
}

TEST_P(InputShaperTest, EncoderWhoseClockStopsOrJumpsIsNotDiscarded) {
  for (const double ratio : {1.0, 2.0}) {
    rate_ratio = ratio;
    for (const Duration jump : {-5s, -3600s, 3600s, -2s}) {
      run_encoder(5s);
      run_encoder(5s, 0);
      frame_time += 5s;
      clock_offset += jump;
      run_encoder(5s);
      EXPECT_EQ(shaper.get_discarded_size(), 0U);
      EXPECT_FALSE(shaper.is_recovering());
    }
  }
}

TEST_P(InputShaperTest, LongStallJustAfterAShortOneIsDiscarded) {
  run_encoder(3s);
  run_encoder(900ms, 0);
  run_encoder(400ms);
  run_encoder(3s, 0);
  run_encoder(5s);
  EXPECT_EQ(discontinuity_count, 1);
  EXPECT_LE(max_total_backlog, 1);
}

TEST_P(InputShaperTest, StallResumesAtTheFirstLiveKeyframeAtAnyRate) {
  for (const double ratio : {0.5, 1.0, 3.0}) {
    rate_ratio = ratio;
    run_encoder(12'100ms);
    const double previous_seconds = get_discarded_seconds();
    run_encoder(6s, 0);
    run_encoder(1900ms);
    EXPECT_NEAR(get_discarded_seconds() - previous_seconds, 5.8, 0.15) << ratio;
  }
}

INSTANTIATE_TEST_SUITE_P(Variants, InputShaperTest, testing::Bool());

}  // namespace
}  // namespace fogrelay::origin
