#include "roles/fog/substitute_queue.h"

#include <gmock/gmock.h>

#include <set>

#include "roles/fog/subscriber_table.h"

namespace fogrelay::fog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::uint8_t primary_index = 30;
constexpr std::uint8_t substitute_index = get_secondary_index(primary_index, 1);
constexpr TimePoint start_time{10s};

// The primary stripes of the chunks 100 to 109 have arrived 100 ms apart, until start_time.
class SubstituteQueueTest : public testing::Test {
 protected:
  void add_request(TimePoint now, std::size_t subscriber_index, std::uint64_t first_sequence,
                   std::uint64_t chunk_mask, std::uint8_t stripe_index = substitute_index) {
    queue.add_request(now, track, {track.id, stripe_index, {first_sequence}, chunk_mask},
                      {subscriber_index, primary_index}, fetch_requests);
  }

  void store_substitute(std::uint64_t sequence) {
    stored_sequences.insert(sequence);
    queue.record_arrival(
        {.sequence = {sequence}, .stripe_index = substitute_index, .track_id = track.id});
  }

  // Returns the sequence number and the subscriber of each stripe.
  std::vector<std::pair<std::uint64_t, std::size_t>> send_stripes(TimePoint now,
                                                                  Duration min_age = 0us) {
    std::vector<std::pair<std::uint64_t, std::size_t>> stripes;
    EXPECT_TRUE(queue.send_stripes(now, now - min_age, [&](const auto& job, std::size_t index) {
      stripes.emplace_back(job.sequence.value, index);
      return true;
    }));
    return stripes;
  }

  FeedTrack track{.id = {7}, .latest_sequence = {109}};
  std::set<std::uint64_t> stored_sequences;
  std::vector<SubstituteRequest> fetch_requests;
  SubstituteQueue queue{
      2s, [this](TrackId /*track_id*/, SequenceNumber sequence, std::uint8_t stripe_index) {
        const bool is_stored = stripe_index == primary_index
                                   ? sequence.value >= 100 && sequence.value <= 109
                                   : stored_sequences.contains(sequence.value);
        return is_stored
                   ? std::optional{start_time - (109 - static_cast<int>(sequence.value)) * 100ms}
                   : std::nullopt;
      }};
};

TEST_F(SubstituteQueueTest, FetchesUpToTheLatestChunkOnceForAllSubscribers) {
  add_request(start_time, 0, 104, 1);
  ASSERT_EQ(fetch_requests.size(), 1);
  EXPECT_EQ(fetch_requests[0].first_sequence.value, 104);
  EXPECT_EQ(fetch_requests[0].chunk_mask, 0b111111);
  fetch_requests.clear();
  add_request(start_time + 50ms, 1, 104, 0b1011);
  EXPECT_THAT(fetch_requests, IsEmpty());
  add_request(start_time + 700ms, 1, 109, 1);  // The first fetch has timed out.
  EXPECT_EQ(fetch_requests.size(), 1);
}

TEST_F(SubstituteQueueTest, RequestForAStoredStripePrefetchesTheLaterChunks) {
  store_substitute(104);
  add_request(start_time, 0, 104, 1);
  ASSERT_EQ(fetch_requests.size(), 1);
  EXPECT_EQ(fetch_requests[0].first_sequence.value, 105);
}

TEST_F(SubstituteQueueTest, SendsStoredStripesOldestFirstAndEachOnce) {
  add_request(start_time, 0, 106, 0b11);
  add_request(start_time, 1, 102, 0b10001);
  add_request(start_time, 1, 102, 1);
  EXPECT_THAT(send_stripes(start_time), IsEmpty());
  for (const std::uint64_t sequence : {107, 106, 102}) store_substitute(sequence);
  EXPECT_THAT(send_stripes(start_time, 500ms), ElementsAre(Pair(102, 1)));
  EXPECT_THAT(send_stripes(start_time), ElementsAre(Pair(106, 1), Pair(106, 0), Pair(107, 0)));
  EXPECT_THAT(send_stripes(start_time), IsEmpty());
}

TEST_F(SubstituteQueueTest, DiscardsChunksAfterTheirDeadline) {
  add_request(start_time, 0, 100, 1 | 1 << 9, primary_index);
  EXPECT_THAT(fetch_requests, IsEmpty());
  EXPECT_THAT(send_stripes(start_time + 1500ms), ElementsAre(Pair(109, 0)));
}

TEST(SubstituteRequestTest, DistantChunksCauseNoFetch) {
  SubstituteQueue queue{2s, [](auto&&...) { return std::optional<TimePoint>{}; }};
  const FeedTrack track{.latest_sequence = {100'000}};
  std::vector<SubstituteRequest> fetch_requests;
  for (const std::uint64_t sequence : {std::uint64_t{0}, std::uint64_t{200'000}, UINT64_MAX}) {
    queue.add_request(start_time, track, {track.id, substitute_index, {sequence}, UINT64_MAX},
                      {0, primary_index}, fetch_requests);
  }
  EXPECT_THAT(fetch_requests, IsEmpty());
}

TEST(SubstituteRequestTest, SubscriberGetsOnlyItsOwnTracksAndStripes) {
  Subscriber subscriber{.state = SubscriberState::active,
                        .stripe_index = primary_index,
                        .session_id = 2,
                        .track_id = {9},
                        .previous_session_id = 1,
                        .previous_track_id = TrackId{7}};
  EXPECT_EQ(subscriber.find_substitute_session({9}, substitute_index), 2);
  EXPECT_EQ(subscriber.find_substitute_session({7}, substitute_index), 1);
  EXPECT_EQ(subscriber.find_substitute_session({8}, substitute_index), std::nullopt);
  EXPECT_EQ(subscriber.find_substitute_session({7}, substitute_index + 1), std::nullopt);
  subscriber.state = SubscriberState::shed;
  EXPECT_EQ(subscriber.find_substitute_session({9}, substitute_index), std::nullopt);
}

}  // namespace
}  // namespace fogrelay::fog
