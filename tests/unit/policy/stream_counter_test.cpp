#include "policy/stream_counter.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "policy/stream_evidence.h"

namespace fogrelay::inline policy {
namespace {

constexpr std::uint32_t stream_limit = 2;

struct Stream {
  StreamClaim claim;
  TimePoint start_time;
  TimePoint end_time{120s};
  std::optional<TimePoint> stop_time;
};

StreamVerdict submit_claim(StreamCounter& counter, TimePoint now, const StreamClaim& claim) {
  const StreamReport reply = counter.handle_report(now, {{claim}, now.time_since_epoch()});
  return reply.claims.empty() ? StreamVerdict::none : reply.claims.front().verdict;
}

// Returns how many of `claims`, which repeat in each interval, have no verdict after `duration`.
std::size_t count_remaining_sessions(std::vector<StreamClaim> claims, Duration duration) {
  StreamCounter counter;
  for (TimePoint now; now < TimePoint{duration}; now += stream_claim_interval) {
    std::erase_if(claims, [&](const StreamClaim& claim) {
      return submit_claim(counter, now, claim) != StreamVerdict::none;
    });
  }
  return claims.size();
}

// Each claim follows a player's jittered updates, and waits for up to 1 s in its edge's batch.
void run_streams(std::vector<Stream>& streams, double loss_ratio, Random& random) {
  std::multimap<TimePoint, Stream*> arrivals;
  for (Stream& stream : streams) {
    TimePoint claim_time = infinite_past;
    for (TimePoint time = stream.start_time; time < stream.end_time;
         time += random.add_jitter(2s)) {
      if (time - claim_time < stream_claim_interval) continue;
      claim_time = time;
      if (random.generate_fraction() < loss_ratio) continue;
      arrivals.emplace(time + from_seconds(random.generate_fraction()), &stream);
    }
  }
  StreamCounter counter;
  for (const auto& [time, stream] : arrivals) {
    stream->claim.max_stream_count = stream_limit;
    if (!stream->stop_time && submit_claim(counter, time, stream->claim) != StreamVerdict::none)
      stream->stop_time = time;
  }
}

// Odd accounts start a third stream. Even ones replace their second, with an overlap of up to 6 s.
TEST(StreamCounterTest, StopsEveryExcessStreamAndNoOtherAlsoIfClaimsAreLost) {
  for (const double loss_ratio : {0.0, 0.05}) {
    Random random{expand_test_seed(1)};
    std::vector<Stream> streams;
    for (std::uint64_t id = 0; id < 4000; ++id) {
      const TimePoint end_time{id % 2 == 1 ? 120s
                                           : 60s + from_seconds(6 * random.generate_fraction())};
      streams.insert(streams.end(), {{{id, 1}, TimePoint{0s}},
                                     {{id, 2}, TimePoint{30s}, end_time},
                                     {{id, 3}, TimePoint{60s}}});
    }
    run_streams(streams, loss_ratio, random);
    std::vector<double> durations;
    for (const Stream& stream : streams) {
      ASSERT_EQ(stream.stop_time.has_value(),
                stream.claim.viewer_id % 2 == 1 && stream.claim.player_id == 3);
      if (stream.stop_time) durations.push_back(to_seconds(*stream.stop_time - stream.start_time));
    }
    std::ranges::sort(durations);
    EXPECT_LT(durations.back(), loss_ratio == 0 ? 22 : 40);
    std::cout << "loss " << loss_ratio << ": median " << durations[durations.size() / 2]
              << " s, maximum " << durations.back() << " s\n";
  }
}

TEST(StreamCounterTest, ThrottlesALeaseToTwoStreamsOnAverageAndNeverAtItsHomeEdge) {
  constexpr Duration duration = 10h;
  for (const std::size_t edge_count : {2, 3, 8, 300}) {
    StreamCounter counter;
    std::vector<TimePoint> throttle_end_times(edge_count);
    Duration stream_duration{};
    for (TimePoint now; now < TimePoint{duration}; now += stream_claim_interval) {
      for (std::size_t index = 0; index < edge_count; ++index) {
        if (now < throttle_end_times[index]) continue;
        stream_duration += stream_claim_interval;
        const StreamReport reply = counter.handle_report(
            now,
            {{{.stripe_count = data_stripe_count, .is_home = index == 0}}, now.time_since_epoch()});
        if (reply.claims.empty()) continue;
        ASSERT_GT(index, 0);
        ASSERT_GT(edge_count, 2);
        ASSERT_EQ(reply.claims[0].verdict, StreamVerdict::excess_stripes);
        throttle_end_times[index] = now + stream_claim_interval + reply.claims[0].throttle_ms * 1ms;
      }
      counter.remove_expired(now);
    }
    EXPECT_NEAR(to_seconds(stream_duration) / to_seconds(duration), 2, 0.1) << edge_count;
  }
}

TEST(StreamCounterTest, SilenceRestoresTheAllowanceOnlyAtItsRate) {
  StreamCounter counter;
  const StreamClaim claim{.stripe_count = 40 * data_stripe_count};  // The whole burst.
  EXPECT_EQ(submit_claim(counter, {}, claim), StreamVerdict::none);
  counter.remove_expired(TimePoint{40s});
  EXPECT_EQ(submit_claim(counter, TimePoint{40s}, claim), StreamVerdict::excess_stripes);
}

TEST(StreamCounterTest, OneLeaseKeepsOneHomeEdge) {
  const StreamClaim home_session{.is_home = true};
  EXPECT_EQ(count_remaining_sessions(std::vector(4, home_session), 16s), 4);
  EXPECT_EQ(count_remaining_sessions(std::vector(4, home_session), 2min), 1);
}

TEST(StreamCounterTest, LimitsTheNumberOfShortStreamsUnlessTheAccountIsUnlimited) {
  for (const std::uint32_t limit : {0U, 4U}) {
    StreamCounter counter;
    for (std::uint64_t id = 0; id < 1000; ++id) {
      ASSERT_EQ(submit_claim(counter, {}, {.player_id = id, .max_stream_count = limit}),
                limit > 0 && id >= 32 ? StreamVerdict::too_many_starts : StreamVerdict::none);
    }
    counter.remove_expired(TimePoint{31s});
    EXPECT_EQ(submit_claim(counter, TimePoint{31s}, {.player_id = 1000, .max_stream_count = limit}),
              StreamVerdict::none);
  }
}

// The claim of a home edge, for a stream that began at `start_time` and has just sent an update.
bool is_stopped(StreamCounter& counter, Duration time, std::uint64_t player_id,
                Duration start_time) {
  counter.remove_expired(TimePoint{time});
  return submit_claim(counter, TimePoint{time},
                      {.player_id = player_id,
                       .start_age_ms = static_cast<std::uint32_t>((time - start_time) / 1ms),
                       .is_home = true,
                       .max_stream_count = 1}) == StreamVerdict::too_many_streams;
}

TEST(StreamCounterTest, StopsTheLaterOfTwoStreamsThatTakeTurnsAtTheEdges) {
  for (const Duration interval : {Duration{10s}, Duration{20s}, Duration{280s}}) {
    for (const std::uint64_t first_id : {0, 1}) {
      StreamCounter counter;
      EXPECT_FALSE(is_stopped(counter, 2s, 0, 0s));
      EXPECT_FALSE(is_stopped(counter, 2s, 1, 1s));
      EXPECT_FALSE(is_stopped(counter, 2s + interval, first_id, first_id * 1s));
      if (first_id == 1) {
        EXPECT_FALSE(is_stopped(counter, 2s + 2 * interval, 0, 0s));
      }
      EXPECT_TRUE(is_stopped(counter, 2s + (2 + first_id) * interval, 1, 1s));
    }
  }
}

TEST(StreamCounterTest, StreamThatEndedDuringTheOutageOfALaterOneDoesNotStopIt) {
  for (const Duration first_interval : {3s, 20s}) {
    StreamCounter counter;
    EXPECT_FALSE(is_stopped(counter, 2s, 1, 1s));
    for (Duration time = 2s; time < 60s; time += first_interval)
      EXPECT_FALSE(is_stopped(counter, time, 0, 0s));
    // The new admission has its own start for 6 s, and then the stream regains its rank.
    for (Duration time = 101s; time < 130s; time += 3s)
      EXPECT_FALSE(is_stopped(counter, time, 1, time <= 106s ? 100s : 1s));
  }
}

TEST(StreamCounterTest, SuspensionBeyondTheGracePeriodStartsANewStream) {
  for (const Duration suspension : {16s, 25s, 200s}) {
    StreamCounter counter;
    const Duration resume_time = 10s + suspension;
    EXPECT_FALSE(is_stopped(counter, 10s, 0, 0s));
    for (Duration time = 12s; time < resume_time + 20s; time += 3s) {
      EXPECT_FALSE(is_stopped(counter, time, 1, 11s));
      if (time < resume_time) continue;
      EXPECT_EQ(is_stopped(counter, time, 0, resume_time), time > resume_time + 8s);
    }
  }
}

}  // namespace
}  // namespace fogrelay::inline policy
