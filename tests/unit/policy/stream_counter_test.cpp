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
    if (!stream->stop_time &&
        !counter.handle_report(time, {stream_limit, {stream->claim}}).claims.empty()) {
      stream->stop_time = time;
    }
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

}  // namespace
}  // namespace fogrelay::inline policy
