#include "roles/player/chunks/deadline_estimator.h"

#include <gtest/gtest.h>

#include "roles/player/chunks/stream_info.h"

namespace fogrelay::player {
namespace {

SequenceNumber make_sequence(std::uint32_t index) { return SequenceNumber::from_parts(1, index); }

// Chunk 100 has reached the origin at `start`.
struct DeadlineEstimatorTest : testing::Test {
  DeadlineEstimatorTest() {
    estimator.set_path(20ms, 50ms);
    estimator.add_bound(make_sequence(100), start);
  }
  [[nodiscard]] ChunkTiming make_timing(std::uint32_t index, Duration known) const {
    return {make_sequence(index), start + known, start + known};
  }
  [[nodiscard]] bool is_due(std::uint32_t index, Duration known, Duration now) const {
    return estimator.is_request_due(start + now, make_timing(index, known), start + now);
  }

  TimePoint start{10s};
  DeadlineEstimator estimator{2s};
};

TEST_F(DeadlineEstimatorTest, ARequestIsDueByTheAgeAndThePath) {
  struct Row {
    std::uint32_t index;
    Duration rtt, known, now;
    bool is_due;
  };
  const std::vector<Row> rows{
      {101, 20ms, 100ms, 1000ms, false},  {101, 20ms, 100ms, 1700ms, false},
      {101, 20ms, 100ms, 1800ms, false},  {101, 20ms, 100ms, 1840ms, true},
      {101, 20ms, 1100ms, 1840ms, true},  {120, 20ms, 1100ms, 1800ms, false},
      {120, 20ms, 1100ms, 1840ms, true},  {101, 200ms, 300ms, 1300ms, false},
      {101, 200ms, 300ms, 1450ms, false}, {101, 200ms, 300ms, 1500ms, true},
      {101, 600ms, 500ms, 1300ms, true}};
  for (const Row& row : rows) {
    estimator.set_path(row.rtt, 50ms);
    EXPECT_EQ(is_due(row.index, row.known, row.now), row.is_due) << "row " << &row - rows.data();
  }
  EXPECT_FALSE(estimator.has_expired(start + 2100ms, make_timing(101, 100ms)));
  EXPECT_TRUE(estimator.has_expired(start + 2700ms, make_timing(101, 100ms)));
}

TEST_F(DeadlineEstimatorTest, ABoundAppliesToLaterChunksOnly) {
  estimator.add_bound(make_sequence(110), start + 500ms);
  estimator.add_bound(make_sequence(120), start + 400ms);
  estimator.remove_before(make_sequence(105));
  EXPECT_EQ(estimator.get_min_origin_time(make_sequence(109)), start);
  EXPECT_EQ(estimator.get_min_origin_time(make_sequence(130)), start + 500ms);
  EXPECT_EQ(estimator.get_min_origin_time(SequenceNumber::from_parts(2, 0)), start + 500ms);
}

TEST_F(DeadlineEstimatorTest, AfterAPauseOfTheStreamAChunkFirstGetsTimeToArrive) {
  EXPECT_TRUE(estimator.may_have_expired(start + 3s, make_sequence(101)));
  EXPECT_TRUE(is_due(101, 3s, 3050ms));
  estimator.add_tentative_bound(make_sequence(101), start + 2500ms);
  EXPECT_FALSE(estimator.may_have_expired(start + 3s, make_sequence(101)));
  EXPECT_FALSE(is_due(101, 3s, 3050ms));
  EXPECT_TRUE(is_due(101, 3s, 3300ms));
}

TEST(StreamClockTest, TheCopiedClockDatesTheFirstAnnouncementOfATrack) {
  const Settings settings;
  StreamInfo previous{settings, {}};
  EdgeStatus status{.echoed_send_time = 99990ms,
                    .latest_sequence = SequenceNumber::from_parts(1, 0),
                    .stream_time = 10s,
                    .chunk_interval = 100ms};
  previous.handle_status(TimePoint{100010ms}, status, 20ms);
  StreamInfo stream{settings, {1}};
  stream.copy_clock(previous);
  status.echoed_send_time = 0us;
  status.stream_time = 11s;
  stream.handle_status(TimePoint{103s}, status, 20ms);  // Sent at 101 s.
  EXPECT_TRUE(stream.is_status_stale(TimePoint{103s}));
}

TEST(StreamClockTest, ReplyCorrectsTheClockOfADelayedAnnouncement) {
  const Settings settings;
  StreamInfo stream{settings, {}};
  EdgeStatus status;
  status.latest_sequence = SequenceNumber::from_parts(1, 0);
  status.chunk_interval = 100ms;
  status.stream_time = 10s;
  stream.handle_status(TimePoint{103s}, status, 20ms);  // Sent at 100 s.
  stream.add_verified_chunk(
      {.sequence = SequenceNumber::from_parts(1, 29), .origin_time = 12900ms});
  status.latest_sequence = SequenceNumber::from_parts(1, 40);
  status.stream_time = 14s;
  status.echoed_send_time = 103980ms;
  stream.handle_status(TimePoint{104020ms}, status, 40ms);
  EXPECT_EQ(stream.get_deadlines().get_min_origin_time(status.latest_sequence),
            TimePoint{103980ms});
}

}  // namespace
}  // namespace fogrelay::player
