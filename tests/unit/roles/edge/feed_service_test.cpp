#include "roles/edge/egress/feed_service.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"

namespace fogrelay::edge {
namespace {

// Two fog nodes of 100 slots each have sent one update.
class FeedSupplyTest : public testing::Test {
 protected:
  static constexpr ByteRate stripe_rate{25'000};

  FeedSupplyTest() {
    context.index = &index;
    context.ledger.set_conditions(now, {});
    context.ledger.set_stripe_rate({}, stripe_rate);
    context.ledger.set_capacity(stripe_rate * 1000);
    for (const PeerIndex peer : {0U, 1U}) {
      open_viewer_channel(now, context, network, peer);
      send_update(peer);
    }
  }

  void send_update(PeerIndex peer) {
    FeedUpdate update{.send_time = now.time_since_epoch(), .stripe_indices = {7}};
    update.slot_count = 100;
    feeds.handle_update(now, peer, update);
  }
  [[nodiscard]] double count_supplied_slots() {
    feeds.release_silent_supply(now);
    return context.ledger.get_rates().supply / context.get_stripe_rate({}, 0);
  }

  TimePoint now{100s};
  RecordingNetwork network;
  IdleListener listener;
  StreamIndex index;
  EdgeContext context{make_edge_config(), network, listener, now};
  FeedService feeds{context};
};

TEST_F(FeedSupplyTest, OmitsASilentNodeUntilItsNextUpdateAndKeepsItsFeed) {
  now += 1s;
  send_update(0);
  EXPECT_DOUBLE_EQ(count_supplied_slots(), 200);
  now += 1s;
  EXPECT_DOUBLE_EQ(count_supplied_slots(), 100);
  EXPECT_EQ(feeds.get_feed_count(), 2);
  send_update(1);
  EXPECT_DOUBLE_EQ(count_supplied_slots(), 200);
}

TEST_F(FeedSupplyTest, KeepsAllNodesAfterAStallOfTheEdge) {
  context.stale_input_end_time = now += 3s;
  EXPECT_DOUBLE_EQ(count_supplied_slots(), 200);
}

// The edge has three chunks, and the first node holds stripe 7.
class FeedBackfillTest : public FeedSupplyTest {
 protected:
  static constexpr auto first_sequence = SequenceNumber::from_parts(1, 5);

  FeedBackfillTest() {
    for (std::uint64_t offset = 0; offset < 3; ++offset) {
      context.tracks.find_track({})->store.add_chunk({.sequence = {first_sequence.value + offset}},
                                                     now, Bytes(data_stripe_count * 16));
    }
  }

  // Returns the number of stripes that `update` draws.
  std::uint64_t count_sent_stripes(FeedUpdate update) {
    context.paced_network.advance_time(now += 30ms);
    update.send_time = now.time_since_epoch();
    update.stripe_indices = {7};
    const std::uint64_t previous_count = context.queue.get_counters().feed_count;
    feeds.handle_update(now, 0, update);
    context.queue.send_stripes(now);
    return context.queue.get_counters().feed_count - previous_count;
  }
  std::uint64_t request_backfill(std::uint8_t secondary_count, SequenceNumber start_sequence) {
    return count_sent_stripes({.extensions = {{{}, secondary_count, start_sequence}}});
  }
};

TEST_F(FeedBackfillTest, SendsEachStripeOnceUntilTheRetryInterval) {
  EXPECT_EQ(request_backfill(1, first_sequence.get_next()), 2 * 2);
  EXPECT_EQ(request_backfill(1, first_sequence.get_next()), 0);
  EXPECT_EQ(request_backfill(2, first_sequence.get_next()), 2);
  EXPECT_EQ(request_backfill(2, first_sequence), 3);
  now += 500ms;
  EXPECT_EQ(request_backfill(2, first_sequence), 3 * 3);
}

TEST_F(FeedBackfillTest, SendsOnlyStoredSubstitutesOfTheNodesOwnStripe) {
  const auto request_substitutes = [&](TrackId track_id, std::uint8_t stripe_index) {
    return count_sent_stripes(
        {.substitute_requests = {{track_id, stripe_index, first_sequence, 0b11101}}});
  };
  EXPECT_EQ(request_substitutes({}, get_secondary_index(7, 2)), 2);
  EXPECT_EQ(request_substitutes({}, get_secondary_index(8, 2)), 0);
  EXPECT_EQ(request_substitutes({99}, get_secondary_index(7, 2)), 0);
}

}  // namespace
}  // namespace fogrelay::edge
