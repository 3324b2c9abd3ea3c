// Each expectation here is expected to fail. journal/bugs/ describes the bugs.
#include <gtest/gtest-spi.h>

#include "edge_fixture.h"
#include "roles/edge/egress/feed_service.h"
#include "roles/edge/players/player_sessions.h"

namespace fogrelay::edge {
namespace {

// journal/bugs/fog-only-players-not-counted.md
TEST(OpenEdgeBugTest, KeepsTheReserveOfAPlayerThatReachesOnlyFogNodes) {
  TimePoint now{1s};
  RecordingNetwork network;
  IdleListener listener;
  EdgeContext context{make_edge_config(), network, listener, now};
  context.ledger.set_stripe_rate({}, ByteRate{25'000});
  context.ledger.set_capacity(ByteRate{25'000'000});
  PlayerSessions sessions{context};
  FeedService feeds{context};
  constexpr PeerIndex player_peer = 0;
  constexpr PeerIndex fog_peer = 1;
  for (const PeerIndex peer : {player_peer, fog_peer})
    open_viewer_channel(now, context, network, peer);
  ASSERT_TRUE(sessions.attach_session(now, player_peer, {}));
  EdgeSession& session = sessions.get_session(player_peer);
  session.state = SessionState::streaming;
  session.is_home = true;
  session.fog_stripe_count = data_stripe_count;
  sessions.update_reservations(now, player_peer);
  const double expected_reserve = context.ledger.get_reserve().bytes_per_second;
  ASSERT_GT(expected_reserve, 0);

  sessions.detach_session(player_peer);
  now += 30s;
  sessions.remove_expired(now);
  FeedUpdate update;
  update.stripe_indices = {0};
  update.slot_count = update.needed_count = data_stripe_count;
  feeds.handle_update(now, fog_peer, update);
  ASSERT_EQ(feeds.get_feed_count(), 1);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_GE(context.ledger.get_reserve().bytes_per_second, expected_reserve), "get_reserve");
}

}  // namespace
}  // namespace fogrelay::edge
