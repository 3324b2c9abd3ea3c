#include "roles/edge/renditions/rendition_planner.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"

namespace fogrelay::edge {
namespace {

constexpr TrackId high_id{0};    // 4,000 kbps.
constexpr TrackId middle_id{1};  // 2,400 kbps, to which every player is entitled.
constexpr TrackId low_id{2};     // 500 kbps.

// One of ten equal edges. It has 200 players and can send 30 streams of the highest rendition. Its
// fog nodes can send 220.
class RenditionPlannerTest : public testing::Test {
 protected:
  static constexpr PeerIndex player_count = 200;
  static constexpr double other_edge_count = 9;

  RenditionPlannerTest() {
    context.is_unavailable = false;
    context.index = &index;
    add_ladder(now, context, {{high_id, 4.0}, {middle_id, 2.4}, {low_id, 0.5}});
    ledger.set_capacity(context.tracks.get_largest_track().get_stream_rate() * 30);
    ledger.set_conditions(now, {});
    set_fog_supply(220);
    for (PeerIndex peer = 0; peer < player_count; ++peer) {
      open_viewer_channel(now += 10ms, context, network, peer);
      EXPECT_TRUE(sessions.attach_session(now, peer, {.track_id = middle_id}));
      sessions.apply_event(now, peer, event::AdoptLease{});
      EdgeSession& session = sessions.get_session(peer);
      session.is_home = true;
      session.admitted_track_id = middle_id;
      session.join_class = JoinClass::cone;
      session.fog_stripe_count = session.source_count = data_stripe_count;
      sessions.update_reservations(now, peer);
    }
  }

  void set_fog_supply(std::uint32_t stream_count) {
    ledger.update_usage(supply, {high_id, 1, {.supply = stream_count * data_stripe_count}});
  }

  // Moves the players from `first_peer` up to, and not including, `end_peer`.
  void set_track(PeerIndex first_peer, PeerIndex end_peer, TrackId id) {
    for (PeerIndex peer = first_peer; peer < end_peer; ++peer) {
      sessions.get_session(peer).track = context.tracks.find_track(id);
      sessions.update_reservations(now, peer);
    }
  }

  // The other edges report the same rates as this one, and the given counts together.
  void plan_switches(std::uint32_t remote_lowered_count = 0,
                     std::uint32_t remote_blocked_count = 0) {
    now += 250ms;
    for (PeerIndex peer = 0; peer < player_count; ++peer)
      sessions.get_session(peer).renewal_time = now;
    RemoteAudience remote{.report = planner.get_report().value(),
                          .player_count = player_count * other_edge_count};
    for (const auto rate : {&AudienceReport::edge_rate, &AudienceReport::fog_rate,
                            &AudienceReport::admitted_rate, &AudienceReport::playing_rate}) {
      remote.report.*rate = Bitrate::from_bytes_per_second(
          (remote.report.*rate).get_bytes_per_second() * other_edge_count);
    }
    remote.report.lowered_count = remote_lowered_count;
    remote.report.blocked_count = remote_blocked_count;
    planner.set_remote_audience(remote);
    planner.plan_switches(now, 0);
  }

  [[nodiscard]] int count_switches(TrackId track_id, TrackId target_id) {
    int switch_count = 0;
    for (PeerIndex peer = 0; peer < player_count; ++peer) {
      const EdgeSession& session = sessions.get_session(peer);
      const bool has_target = session.next_track != nullptr && session.next_track->id == target_id;
      switch_count += session.track->id == track_id && has_target ? 1 : 0;
    }
    return switch_count;
  }

  // Returns by how much a plan raises the headroom once `count` players have just been admitted.
  [[nodiscard]] ByteRate measure_joining_rate(PeerIndex count, JoinClass join_class) {
    ledger.set_switching_rate({});
    for (PeerIndex peer = 0; peer < player_count; ++peer) {
      EdgeSession& session = sessions.get_session(peer);
      session.switch_time = now;
      session.join_class = peer < count ? join_class : JoinClass::cone;
      session.is_searching = peer < count;
      session.fog_stripe_count = peer < count ? 0 : data_stripe_count;
      sessions.update_reservations(now, peer);
    }
    const ByteRate headroom = ledger.get_headroom();
    plan_switches();
    return ledger.get_headroom() - headroom;
  }

  TimePoint now{100s};
  RecordingNetwork network;
  IdleListener listener;
  StreamIndex index;
  EdgeContext context{make_edge_config(), network, listener, now};
  Ledger& ledger = context.ledger;
  PlayerSessions sessions{context};
  TrackSwitcher switcher{context, sessions};
  JoinClasses join_classes{ledger};
  RenditionPlanner planner{context, sessions, switcher, join_classes};
  Reservation supply;
};

// journal/bugs/misaligned-lowest-rendition-blocks-step-down.md
TEST_F(RenditionPlannerTest, StarvedPlayerStepsDownToTheLowestAlignedRendition) {
  context.tracks.find_track(low_id)->switch_points = {};
  set_track(0, 1, high_id);
  for (const PeerIndex peer : {0, 1}) {
    sessions.get_session(peer).max_rate = lowest_rate;
    EXPECT_EQ(switcher.apply_limits(now, peer), peer == 0);
  }
  EXPECT_EQ(count_switches(high_id, middle_id), 1);
  EXPECT_EQ(count_switches(middle_id, low_id), 0);
}

TEST_F(RenditionPlannerTest, AFewLoweredAndStarvedPlayersOfOtherEdgesStopNoRaise) {
  set_track(0, 20, high_id);
  plan_switches(/*remote_lowered_count=*/7, /*remote_blocked_count=*/3);
  EXPECT_EQ(count_switches(high_id, middle_id), 0);
  EXPECT_GT(count_switches(middle_id, high_id), 0);
}

TEST_F(RenditionPlannerTest, JoinsAndRepairBurstsShareAPartOfTheReserveWhileFogSlotsAreIdle) {
  const ByteRate stream_rate = context.tracks.find_track(middle_id)->get_stream_rate();
  EXPECT_GT(measure_joining_rate(2, JoinClass::cone), stream_rate);
  const ByteRate rate_of_many = measure_joining_rate(40, JoinClass::cone);
  EXPECT_NEAR(rate_of_many / ledger.get_reserve(), 0.4, 0.01);
  EXPECT_LT(measure_joining_rate(2, JoinClass::fog_unreachable), stream_rate / 4);
  ledger.add_repair_sample({});
  ledger.add_repair_sample(stream_rate * 20);
  EXPECT_NEAR(measure_joining_rate(0, JoinClass::cone) / ledger.get_reserve(), 0.4, 0.01);
  set_fog_supply(125);  // The other players need 119 streams of it.
  EXPECT_LT(measure_joining_rate(2, JoinClass::cone), stream_rate / 4);
}

TEST_F(RenditionPlannerTest, ManyBlockedPlayersOfOtherEdgesRevokeRaises) {
  set_track(0, 20, high_id);
  plan_switches(/*remote_lowered_count=*/100, /*remote_blocked_count=*/100);
  EXPECT_GT(count_switches(high_id, middle_id), 0);
  EXPECT_EQ(count_switches(middle_id, high_id), 0);
}

TEST_F(RenditionPlannerTest, LoweredPlayersRevokeNoRaiseIfTheSupplyCarriesBoth) {
  set_track(0, 20, high_id);
  set_track(20, player_count, low_id);
  plan_switches(/*remote_lowered_count=*/1620);
  EXPECT_GT(count_switches(low_id, middle_id), 0);
  EXPECT_EQ(count_switches(high_id, middle_id), 0);
}

TEST_F(RenditionPlannerTest, LoweredPlayersRevokeRaisesIfTheSupplyCannotCarryBoth) {
  set_fog_supply(80);
  set_track(0, 20, high_id);
  set_track(20, player_count, low_id);
  plan_switches(/*remote_lowered_count=*/1620);
  EXPECT_GT(count_switches(high_id, middle_id), 0);
}

TEST_F(RenditionPlannerTest, SupplyShareBeforeOtherEdgesReportPlayersDoesNotSlowLaterRaises) {
  ledger.set_client_shares(1, 0.1);
  plan_switches();
  const int first_raise_count = count_switches(middle_id, high_id);
  for (PeerIndex peer = 0; peer < player_count; ++peer) switcher.cancel_switch(peer);
  ledger.set_client_shares(0.1, 0.1);
  planner.plan_switches(now += 250ms, 0);
  EXPECT_GT(count_switches(middle_id, high_id), first_raise_count * 3 / 4);
}

TEST_F(RenditionPlannerTest, CompletedSearchesOfAnExpensiveClassRevokeNoRaise) {
  set_track(0, 40, high_id);
  for (PeerIndex peer = 0; peer < 30; ++peer) sessions.get_session(peer).switch_time = now;
  join_classes.record_search(now, JoinClass::cone, 0);
  plan_switches();
  EXPECT_EQ(count_switches(high_id, middle_id), 0);
}

TEST_F(RenditionPlannerTest, PlayersThatKeepTheirFogNodesReturnAtOneKeyframe) {
  set_track(0, player_count, low_id);
  plan_switches(/*remote_lowered_count=*/1800);
  EXPECT_EQ(count_switches(low_id, middle_id), player_count);
}

TEST_F(RenditionPlannerTest, RestorationReservesTheStripesThatOnlySecondaryStripesReplace) {
  set_track(0, player_count, low_id);
  for (PeerIndex peer = 0; peer < player_count; ++peer)
    sessions.get_session(peer).source_count = data_stripe_count / 2;
  plan_switches(/*remote_lowered_count=*/1800);
  const ByteRate direct_rate = context.tracks.find_track(middle_id)->get_stream_rate() / 2;
  EXPECT_GT(count_switches(low_id, middle_id), 0);
  EXPECT_LE(direct_rate * count_switches(low_id, middle_id), ledger.get_capacity());
}

TEST_F(RenditionPlannerTest, RestorationsStayWithinTheFogSupplyAndTheEdgeTogether) {
  set_fog_supply(80);
  set_track(0, player_count, low_id);
  for (int tick = 0; tick < 4; ++tick) plan_switches(/*remote_lowered_count=*/1800);
  EXPECT_GT(count_switches(low_id, middle_id), 0);
  EXPECT_LE(ByteRate{planner.get_report()->playing_rate.get_bytes_per_second()},
            ledger.get_player_supply() + ledger.get_capacity());
}

TEST_F(RenditionPlannerTest, SlotsOfReturningNodesCountOnlyOnceThePlayersCanUseThem) {
  set_fog_supply(30);
  set_track(0, player_count, low_id);
  plan_switches(/*remote_lowered_count=*/1800);
  set_fog_supply(220);
  plan_switches(/*remote_lowered_count=*/1800);
  EXPECT_LT(count_switches(low_id, middle_id), player_count / 3);
  for (PeerIndex peer = 0; peer < player_count; ++peer) switcher.cancel_switch(peer);
  now += 2s;
  plan_switches(/*remote_lowered_count=*/1800);
  EXPECT_EQ(count_switches(low_id, middle_id), player_count);
}

TEST_F(RenditionPlannerTest, OfferedRestorationsPrecedeJoinsOnceTheirPlayersHaveWaitedFor3Seconds) {
  plan_switches();
  for (PeerIndex peer = 0; peer < player_count; ++peer) switcher.cancel_switch(peer);
  set_track(0, player_count, low_id);
  plan_switches(/*remote_lowered_count=*/1800);
  EXPECT_EQ(planner.count_overdue_returns(now), 0);
  now += 3s;
  plan_switches();
  EXPECT_EQ(planner.count_overdue_returns(now), player_count);
  for (PeerIndex peer = 0; peer < player_count; ++peer)
    switcher.set_track(now, peer, *context.tracks.find_track(middle_id));
  plan_switches();
  EXPECT_EQ(planner.count_overdue_returns(now), 0);
}

TEST_F(RenditionPlannerTest, ReserveThatLimitsTheCapacityDelaysNoRestorationOnIdleFogNodes) {
  ledger.set_fog_loss_reserve(0.5);
  set_track(0, 100, low_id);
  plan_switches(/*remote_lowered_count=*/900);
  EXPECT_EQ(count_switches(low_id, middle_id), 100);
}

TEST_F(RenditionPlannerTest, FirstRaisesBorrowFromAReserveThatIsShort) {
  ledger.set_fog_loss_reserve(0.27);
  ASSERT_LT(ledger.get_headroom(), ByteRate{});
  plan_switches();
  EXPECT_GT(count_switches(middle_id, high_id), 0);
  for (int tick = 0; tick < 2; ++tick) plan_switches();
  EXPECT_GT(ledger.get_whole_reserve(), ledger.get_reserve());
}

TEST_F(RenditionPlannerTest, SurgeDelaysTheRestorationOfAPlayerWithoutSourcesByAtMost6Seconds) {
  const auto plan_in_surge = [&](Duration elapsed) {
    context.surge.add_input_delay(1s);
    context.surge.run_tick(now += elapsed, {.player_count = player_count});
    plan_switches();
  };
  set_track(0, 1, low_id);
  sessions.get_session(0).source_count = 0;
  sessions.get_session(0).switch_time = now;
  plan_in_surge(4s);
  EXPECT_EQ(count_switches(low_id, middle_id), 0);
  EXPECT_EQ(planner.get_report().value_or(AudienceReport{}).blocked_count, 0);
  plan_in_surge(2s);
  EXPECT_EQ(count_switches(low_id, middle_id), 1);
}

TEST_F(RenditionPlannerTest, StandingBacklogRevokesRaisesOnlyInASurge) {
  set_track(0, 100, high_id);
  for (std::uint32_t index = 0; index < 2; ++index) {
    for (PeerIndex peer = 0; peer < player_count; ++peer) {
      context.queue.add_stripes(peer, {high_id, SequenceNumber::from_parts(1, index)},
                                all_data_stripes_mask, Delivery::direct);
    }
  }
  ASSERT_GT(context.get_excess_backlog(), 500ms);
  plan_switches();
  EXPECT_EQ(count_switches(high_id, middle_id), 0);
  context.surge.add_input_delay(1s);
  context.surge.run_tick(now, {.player_count = player_count});
  plan_switches();
  EXPECT_GT(count_switches(high_id, middle_id), 10);
}

TEST_F(RenditionPlannerTest, OneNewPlayerDoesNotDelayTheRaiseOfAPlayerWithoutFogNodes) {
  set_track(2, player_count, high_id);
  EdgeSession& session = sessions.get_session(0);
  session.join_class = JoinClass::fog_unreachable;
  plan_switches();
  EXPECT_EQ(count_switches(middle_id, high_id), 2);
}

}  // namespace
}  // namespace fogrelay::edge
