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

}  // namespace
}  // namespace fogrelay::edge
