#include "policy/stream_evidence.h"

#include <gtest/gtest.h>

#include "policy/stream_counter.h"

namespace fogrelay::inline policy {
namespace {

// Two players of one account with a limit of one stream. All clocks are equal.
class StreamEvidenceTest : public testing::Test {
 protected:
  // Returns true if the stream must end. An `admission_time` of zero stands for an unknown one.
  bool report_update(std::uint64_t player_id, Duration admission_time, Duration send_time,
                     Duration edge_delay = {}, Duration scheduler_delay = {}) {
    const TimePoint edge_time{send_time + edge_delay};
    evidence.at(player_id).add_update(
        edge_time, {.send_time = send_time,
                    .session_age = admission_time == 0s ? 0s : send_time - admission_time});
    const std::optional<RunningStream> stream = evidence.at(player_id).take_claim(
        edge_time, {.viewer_id = 7, .player_id = player_id, .max_stream_count = 1}, 50ms);
    const StreamReport report{{stream.value().make_claim(edge_time)}, edge_time.time_since_epoch()};
    return !counter.handle_report(edge_time + scheduler_delay, report).claims.empty();
  }

  std::array<StreamEvidence, 2> evidence;
  StreamCounter counter;
};

TEST_F(StreamEvidenceTest, UpdateThatWaitedForTheEdgeProvesNoOverlap) {
  EXPECT_FALSE(report_update(0, 1s, 100s));
  EXPECT_FALSE(report_update(1, 104s, 105s));
  EXPECT_FALSE(report_update(0, 1s, 102s, 18s));
  EXPECT_FALSE(report_update(1, 104s, 121s));
}

TEST_F(StreamEvidenceTest, ReportThatWaitedForTheSchedulerProvesNoOverlap) {
  EXPECT_FALSE(report_update(1, 100s, 101s));
  EXPECT_FALSE(report_update(0, 1s, 105s, 0s, 10s));
  EXPECT_FALSE(report_update(1, 100s, 116s));
}

TEST_F(StreamEvidenceTest, StartsRankTheStreamsWhateverTheOrderOfTheirClaims) {
  EXPECT_FALSE(report_update(1, 50s, 100s));
  EXPECT_FALSE(report_update(0, 1s, 101s));
  EXPECT_TRUE(report_update(1, 50s, 104s));
}

TEST_F(StreamEvidenceTest, StreamThatStatesNoAgeStartsAtItsFirstUpdate) {
  for (Duration time = 100s; time < 140s; time += 4s) {
    EXPECT_FALSE(report_update(1, 50s, time));
    EXPECT_EQ(report_update(0, 0s, time + 1s), time >= 112s);
  }
}

TEST_F(StreamEvidenceTest, StoppedClockDoesNotHideAStream) {
  for (Duration delay = 0s; delay < 40s; delay += 3s) {
    EXPECT_FALSE(report_update(0, 1s, 100s + delay));
    EXPECT_EQ(report_update(1, 99s, 100s, delay), delay >= 18s);
  }
}

TEST_F(StreamEvidenceTest, ClaimsRepairsAsStripesPerChunkAndOmitsASilentSession) {
  evidence[0].set_direct_count(TimePoint{0s}, 5);
  evidence[0].add_repair(TimePoint{1s}, 600);
  EXPECT_EQ(evidence[0].take_claim(TimePoint{3s}, {}, 50ms).value().claim.stripe_count, 15);
  EXPECT_EQ(evidence[0].take_claim(TimePoint{6s}, {}, 50ms).value().claim.stripe_count, 5);
  evidence[0].set_direct_count(TimePoint{6s}, 0);
  EXPECT_FALSE(evidence[0].take_claim(TimePoint{9s}, {}, 50ms));
}

TEST_F(StreamEvidenceTest, ClaimsDirectStripesThatWereReleasedJustBeforeTheClaim) {
  evidence[0].add_update(TimePoint{1s}, {});
  evidence[0].set_direct_count(TimePoint{1s}, 20);
  evidence[0].set_direct_count(TimePoint{3700ms}, 0);
  EXPECT_EQ(evidence[0].take_claim(TimePoint{4s}, {}, 50ms).value().claim.stripe_count, 18);
}

}  // namespace
}  // namespace fogrelay::inline policy
