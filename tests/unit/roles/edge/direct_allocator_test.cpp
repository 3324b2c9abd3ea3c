#include "roles/edge/players/direct_allocator.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"
#include "roles/edge/players/repair_service.h"
#include "support/recording_network.h"

namespace fogrelay::edge {
namespace {

constexpr StripeMask make_mask(std::uint32_t stripe_count) { return (1U << stripe_count) - 1; }

// An edge that can send 1,000 stripes. Feeds take 900, and three admitted players have no stripes
// yet.
class DirectAllocatorTest : public testing::Test {
 protected:
  static constexpr PeerIndex player_count = 3;
  static constexpr ByteRate stripe_rate{25'000};

  DirectAllocatorTest() {
    context.is_unavailable = false;
    context.index = &index;
    context.ledger.set_conditions(now, {});
    context.ledger.set_stripe_rate({}, stripe_rate);
    context.ledger.set_capacity(stripe_rate * 1000);
    set_feed_stripes(900);
    for (PeerIndex peer = 0; peer < player_count; ++peer) open_channel(peer);
  }

  void open_channel(PeerIndex peer) {
    open_viewer_channel(now, context, network, peer);
    ASSERT_TRUE(sessions.attach_session(now, peer, {}));
    sessions.apply_event(now, peer, event::AdoptLease{});
  }

  void set_feed_stripes(std::uint32_t stripe_count) {
    const Usage usage{.stripe_counts = {.feed = stripe_count}};
    ASSERT_TRUE(context.ledger.try_reserve(Demand::feed, {&feeds, 1}, {&usage, 1}));
  }

  EdgeStatus request_stripes(PeerIndex peer, std::uint32_t stripe_count,
                             Demand demand = Demand::urgent_grant) {
    allocator.request_stripes(now, peer, make_mask(stripe_count), demand);
    return sessions.make_status(now, peer);
  }

  // Every player holds and renews the whole stream for `duration`. The pacer's clock does not
  // advance, so the edge sends only its first burst.
  void accumulate_backlog(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms) {
      sequence = sequence.get_next();
      const ChunkHeader header{.sequence = sequence,
                               .origin_time = now.time_since_epoch(),
                               .declared_mean_rate = Bitrate::from_mbps(4)};
      const Bytes chunk(25'000);
      context.tracks.add_track({}).meter.add_chunk(header, chunk.size());
      context.tracks.add_track({}).store.add_chunk(header, now, chunk);
      for (PeerIndex peer = 0; peer < player_count; ++peer) {
        ASSERT_TRUE(sessions.attach_session(now, peer, {}));
        const StripeMask mask = request_stripes(peer, data_stripe_count).direct_mask;
        context.queue.add_stripes(peer, {{}, sequence}, mask, Delivery::direct);
      }
      context.queue.send_stripes(now);
    }
  }

  TimePoint now{1s};
  SequenceNumber sequence = SequenceNumber::from_parts(1, 0);
  RecordingNetwork network;
  IdleListener listener;
  StreamIndex index;
  EdgeContext context{make_edge_config(), network, listener, now};
  PlayerSessions sessions{context};
  DirectAllocator allocator{context, sessions};
  Reservation feeds;
};

TEST_F(DirectAllocatorTest, GrantsAllOfAnIncreaseOrNoneAndKeepsEarlierGrants) {
  set_feed_stripes(970);
  EXPECT_EQ(request_stripes(0, 20).direct_mask, make_mask(20));
  EXPECT_EQ(request_stripes(1, 5).retry_after, 0us);
  const EdgeStatus refusal = request_stripes(1, 20);
  EXPECT_EQ(refusal.direct_mask, make_mask(5));
  EXPECT_GT(refusal.retry_after, 0us);
  EXPECT_EQ(context.ledger.get_rates().direct, stripe_rate * 25);
}

TEST_F(DirectAllocatorTest, RepairsOvertakeDirectStripesOnlyUntilThoseAreAboutToExpire) {
  const EgressCounters& counters = context.queue.get_counters();
  int call_count = 0;
  const auto repair_oldest_chunk = [&] {
    const SequenceNumber oldest = context.tracks.add_track({}).store.get_chunks().begin()->first;
    context.queue.add_stripes(0, {{}, oldest}, 1, Delivery::repair);
    context.paced_network.advance_time(TimePoint{1s} + 1ms * ++call_count);
    context.queue.send_stripes(now);
  };
  accumulate_backlog(1s);
  repair_oldest_chunk();
  EXPECT_EQ(counters.repair_count, 1);
  accumulate_backlog(800ms);
  const std::uint64_t direct_count = counters.direct_count;
  repair_oldest_chunk();
  EXPECT_EQ(counters.repair_count, 1);
  EXPECT_GT(counters.direct_count, direct_count);
}

TEST_F(DirectAllocatorTest, RequestsForLateDirectStripesDoNotDelayTheDirectStripes) {
  const EgressCounters& counters = context.queue.get_counters();
  sessions.get_session(0).is_home = true;
  accumulate_backlog(1s);
  // The 60 direct stripes take 75% of what the feeds leave, so the backlog is about 0.7 s.
  context.ledger.set_capacity(stripe_rate * 980);
  const SequenceNumber oldest = context.tracks.add_track({}).store.get_chunks().begin()->first;
  ASSERT_EQ(context.queue.get_queued_mask(0, {{}, oldest}), 0);
  int call_count = 0;
  const auto request_repair = [&](std::uint32_t stripe_count, bool is_catch_up) {
    handle_repair_request(
        context, sessions, now, 0,
        {.requests = {{oldest, make_mask(stripe_count)}}, .is_catch_up = is_catch_up});
  };
  const auto send_stripes = [&] {
    context.paced_network.advance_time(TimePoint{1s} + 1ms * ++call_count);
    context.queue.send_stripes(now);
  };
  // A player requests the whole chunk as catch-up, and only the lost stripes as a repair.
  request_repair(data_stripe_count, /*is_catch_up=*/true);
  request_repair(small_repair_count, /*is_catch_up=*/false);
  send_stripes();
  EXPECT_EQ(counters.repair_count, small_repair_count);
  const std::uint64_t direct_count = counters.direct_count;
  send_stripes();
  EXPECT_GT(counters.direct_count, direct_count);
  EXPECT_EQ(counters.repair_count, small_repair_count);
  EXPECT_EQ(counters.catch_up_count, 0);
}

TEST_F(DirectAllocatorTest, GrantsReleasedSlotsAndEndsTheRefusal) {
  set_feed_stripes(970);
  request_stripes(0, 20);
  ASSERT_EQ(request_stripes(1, 20).direct_mask, 0);
  request_stripes(0, 0);
  const EdgeStatus status = request_stripes(1, 20);
  EXPECT_EQ(status.direct_mask, make_mask(20));
  EXPECT_EQ(status.retry_after, 0us);
}

TEST_F(DirectAllocatorTest, GivesMoreOfTheMarginToHigherUrgencies) {
  set_feed_stripes(980);
  EXPECT_EQ(request_stripes(0, 5, Demand::optional_grant).direct_mask, 0);
  EXPECT_EQ(request_stripes(0, 5, Demand::ordinary_grant).direct_mask, make_mask(5));
  EXPECT_EQ(request_stripes(1, 10, Demand::ordinary_grant).direct_mask, 0);
  EXPECT_EQ(request_stripes(1, 10, Demand::urgent_grant).direct_mask, make_mask(10));
  EXPECT_EQ(request_stripes(2, 6, Demand::urgent_grant).direct_mask, 0);
}

TEST_F(DirectAllocatorTest, GrantsNoOptionalStripeWhileTheEdgeIsUnavailable) {
  context.ledger.set_conditions(now, {.is_available = false});
  EXPECT_EQ(request_stripes(0, 1, Demand::optional_grant).direct_mask, 0);
  EXPECT_EQ(request_stripes(0, 1, Demand::urgent_grant).direct_mask, 1);
}

TEST_F(DirectAllocatorTest, OnlyAnUrgentRefusalAtTheHomeEdgeCreatesAShortfall) {
  set_feed_stripes(990);
  context.referral_site_id = 7;
  sessions.get_session(0).is_home = true;
  EXPECT_EQ(request_stripes(0, 20, Demand::ordinary_grant).referral_site_id, 7);
  request_stripes(1, 20, Demand::urgent_grant);
  EXPECT_EQ(context.ledger.get_shortfall_count(), 0);
  request_stripes(0, 20, Demand::urgent_grant);
  EXPECT_EQ(allocator.get_refusal_count(), 2);
  EXPECT_EQ(context.ledger.get_starved_count(), 1);
  EXPECT_EQ(context.ledger.get_budget(Demand::join).rate, ByteRate{});
}

TEST_F(DirectAllocatorTest, AShortfallEndsWithThePlayersConfirmationOrItsSession) {
  set_feed_stripes(990);
  const auto report_supply = [&](PeerIndex peer, std::uint32_t fog_stripe_count) {
    sessions.get_session(peer).fog_stripe_count = fog_stripe_count;
    sessions.update_reservations(now, peer);
  };
  for (PeerIndex peer = 0; peer < player_count; ++peer) {
    sessions.get_session(peer).is_home = true;
    request_stripes(peer, 20);
  }
  sessions.detach_session(2);
  sessions.remove_expired(now += context.settings.grace_period);
  report_supply(0, 19);
  EXPECT_EQ(context.ledger.get_shortfall_count(), 3);
  report_supply(0, 20);
  EXPECT_EQ(context.ledger.get_shortfall_count(), 2);
  request_stripes(1, 20);
  sessions.remove_expired(now += context.settings.grace_period);
  report_supply(1, 0);
  EXPECT_EQ(context.ledger.get_shortfall_count(), 1);
  // A player that claims a deficit and asks for nothing must not stop joins for ever.
  now += context.settings.grace_period;
  report_supply(1, 0);
  EXPECT_EQ(context.ledger.get_shortfall_count(), 0);
}

TEST_F(DirectAllocatorTest, OverloadedEdgeRefusesOnlyPlayersThatWereAdmittedSince) {
  context.overload_start_time = now - 3s;
  sessions.get_session(0).lease_issuer.start_time = context.config.get_wall_time(now - 5s);
  sessions.get_session(1).lease_issuer.start_time = context.config.get_wall_time(now - 2s);
  EXPECT_EQ(request_stripes(0, 20).direct_mask, make_mask(20));
  const EdgeStatus refusal = request_stripes(1, 20);
  EXPECT_EQ(refusal.direct_mask, 0);
  EXPECT_TRUE(refusal.is_unavailable);
  EXPECT_GT(refusal.retry_after, 0us);
  context.overload_start_time.reset();
  EXPECT_EQ(request_stripes(1, 20).direct_mask, make_mask(20));
}

TEST_F(DirectAllocatorTest, ThrottledLeaseGetsStripesOnlyFromItsHomeEdge) {
  sessions.get_session(0).throttle_end_time = now + 5s;
  EXPECT_EQ(request_stripes(0, 20).direct_mask, 0);
  sessions.get_session(0).is_home = true;
  EXPECT_EQ(request_stripes(0, 20).direct_mask, make_mask(20));
}

// The predecessor has all the free stripes of this edge, which is not its home edge.
TEST_F(DirectAllocatorTest, LeaseOfARestartFreesTheStripesOfASilentPredecessor) {
  set_feed_stripes(970);
  sessions.get_session(0).lease_issuer.player_id = 7;
  request_stripes(0, 20);
  const std::uint64_t viewer_id = context.server.get_peer(0).id;
  const Duration renewal_time = context.config.get_wall_time(now);
  context.server.close_channel(now, 0);
  sessions.detach_session(0);
  open_viewer_channel(now += 3s, context, network, 0);
  ASSERT_TRUE(sessions.attach_session(now, 0, {.player_id = 8}));
  const auto adopt_lease = [&](std::uint64_t predecessor_id, Duration start_time) {
    sessions.apply_event(now, 0, event::End{});
    const Bytes lease =
        issue_lease(context.config.keys->get_secret(), {.viewer_id = viewer_id,
                                                        .expiry = renewal_time + 1h,
                                                        .start_time = start_time,
                                                        .predecessor_player_id = predecessor_id});
    EXPECT_TRUE(sessions.adopt_lease(now, 0, context.tracks.add_track({}), lease));
    return count_stripes(request_stripes(0, 20).direct_mask);
  };
  EXPECT_EQ(adopt_lease(0, renewal_time + 3s), 0);
  EXPECT_EQ(adopt_lease(7, renewal_time - 1s), 0);  // It has renewed since the takeover.
  EXPECT_EQ(adopt_lease(7, renewal_time + 3s), 20);
}

TEST_F(DirectAllocatorTest, HoldsTheSlotsOfAnAbsentPlayerForTheGracePeriod) {
  set_feed_stripes(970);
  request_stripes(0, 20);
  sessions.detach_session(0);
  sessions.remove_expired(now += context.settings.grace_period);
  EXPECT_EQ(request_stripes(1, 20).direct_mask, 0);
  sessions.remove_expired(now += 5s);
  EXPECT_EQ(request_stripes(1, 20).direct_mask, make_mask(20));
}

TEST_F(DirectAllocatorTest, RevokesNothingWhileItsCapacityIsIntact) {
  accumulate_backlog(1800ms);
  context.ledger.set_capacity(stripe_rate * 930);
  allocator.shed_load(now);
  EXPECT_EQ(sessions.list_direct_peers().size(), player_count);
}

TEST_F(DirectAllocatorTest, AsksAPlayerToMoveBeforeTheBacklogIsHalfTheDeadline) {
  set_feed_stripes(0);
  accumulate_backlog(600ms);
  context.has_lost_capacity = true;
  context.ledger.set_capacity(stripe_rate * 50);
  allocator.shed_load(now);
  EXPECT_EQ(sessions.list_direct_peers().size(), player_count);
  EXPECT_TRUE(sessions.make_status(now, 0).is_unavailable);
  EXPECT_FALSE(sessions.make_status(now, 1).is_unavailable);
}

TEST_F(DirectAllocatorTest, RevokesOnlyWhatNoLongerFitsOnceTheBacklogIsHalfTheDeadline) {
  set_feed_stripes(0);
  accumulate_backlog(1400ms);
  context.has_lost_capacity = true;
  context.ledger.set_capacity(stripe_rate * 50);
  allocator.shed_load(now);
  EXPECT_EQ(sessions.list_direct_peers().size(), player_count - 1);
  EXPECT_EQ(context.ledger.get_shortfall_count(), 1);
}

TEST_F(DirectAllocatorTest, RevokesNothingForFeedsThatItDoesNotSend) {
  set_feed_stripes(30);
  for (int step = 0; step < 20; ++step) allocator.shed_load(now);
  accumulate_backlog(1400ms);
  context.has_lost_capacity = true;
  context.ledger.set_capacity(stripe_rate * 70);
  for (int step = 0; step < 2; ++step) allocator.shed_load(now);
  EXPECT_EQ(sessions.list_direct_peers().size(), player_count);
}

TEST_F(DirectAllocatorTest, RevokesOnlyAfterASecondLowEstimateOfItsCapacity) {
  set_feed_stripes(0);
  accumulate_backlog(1400ms);
  allocator.shed_load(now);
  context.has_lost_capacity = true;
  context.ledger.set_capacity(stripe_rate * 50);
  for (const PeerIndex expected_count : {player_count, player_count - 1}) {
    allocator.shed_load(now);
    EXPECT_EQ(sessions.list_direct_peers().size(), expected_count);
  }
}

TEST_F(DirectAllocatorTest, GrantsNeededStripesInPlaceOfExcessRepairs) {
  context.ledger.add_repair_sample(stripe_rate * 95);
  EXPECT_EQ(request_stripes(0, 20, Demand::optional_grant).direct_mask, 0);
  EXPECT_EQ(request_stripes(0, 20, Demand::ordinary_grant).direct_mask, make_mask(20));
}

TEST_F(DirectAllocatorTest, ExpiringStripesPrecedeABacklogOfFeedsWhileTheCapacityIsIntact) {
  accumulate_backlog(1s);
  context.queue.add_feed(0, {{}, sequence}, Bytes(1000), false);
  accumulate_backlog(800ms);
  const std::uint64_t direct_count = context.queue.get_counters().direct_count;
  context.paced_network.advance_time(now);
  context.queue.send_stripes(now);
  EXPECT_GT(context.queue.get_counters().direct_count, direct_count);
}

TEST_F(DirectAllocatorTest, ExpiringStripesDelayFeedsOnlyBriefly) {
  accumulate_backlog(1800ms);
  context.queue.add_feed(0, {{}, sequence}, Bytes(10), false);
  for (const bool expects_feeds : {false, true}) {
    context.paced_network.advance_time(now);
    context.queue.send_stripes(now);
    EXPECT_EQ(context.queue.get_counters().feed_count > 0, expects_feeds);
    accumulate_backlog(500ms);
  }
}

}  // namespace
}  // namespace fogrelay::edge
