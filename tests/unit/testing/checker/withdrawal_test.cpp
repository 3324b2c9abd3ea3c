// Stripes that an edge or a fog node takes from an admitted player, and the exceptions.
#include "scripted_run.h"
#include "wire/index_record.h"
#include "wire/origin_messages.h"

namespace fogrelay::checker {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class WithdrawalTest : public ScriptedRun {
 protected:
  static constexpr std::size_t stripe_wire_size = 52;

  // The player holds all 20 stripes until 15 s. The edge sends those of the first `sent_count`
  // chunks, and those from `resume_index` on.
  void grant_direct_stripes(std::uint32_t sent_count = 150, std::uint32_t resume_index = 150) {
    admit_player(player, -1s);
    trace_message(player, -1s, Direction::sent, edge,
                  PlayerUpdate{.direct_mask = all_data_stripes_mask});
    receive_grant(-1s, edge, all_data_stripes_mask);
    for (std::uint32_t index = 0; index < 150; ++index) {
      const RunTime now = get_t0(index);
      trace_message(edge, now, Direction::received, player,
                    PlayerUpdate{.direct_mask = all_data_stripes_mask});
      trace_message(edge, now, Direction::sent, player,
                    EdgeStatus{.is_admitted = true,
                               .direct_mask = all_data_stripes_mask,
                               .latest_sequence = get_sequence(index)});
      for (std::uint8_t stripe = 0;
           stripe < data_stripe_count && (index < sent_count || index >= resume_index); ++stripe) {
        get_node(edge).record_send(now, player, create_stripe({get_sequence(index), stripe}),
                                   stripe_wire_size);
      }
    }
  }
  void receive_grant(RunTime now, NodeIndex peer, StripeMask mask) {
    trace_message(player, now, Direction::received, peer,
                  EdgeStatus{.is_admitted = true, .direct_mask = mask});
  }
  void replace_stripes(RunTime now, StripeMask mask = all_data_stripes_mask) {
    trace_message(player, now, Direction::sent, second_edge, PlayerUpdate{.direct_mask = mask});
    receive_grant(now, second_edge, mask);
  }
  void accept_join(RunTime now) {
    trace_message(edge, now, Direction::received, second_player, PlayerUpdate{});
    trace_message(edge, now, Direction::sent, second_player, EdgeStatus{.is_admitted = true});
    admit_player(second_player, now + path_rtt / 2);
  }
  void withdraw_direct_stripes() {
    trace_message(edge, 15s, Direction::sent, player,
                  EdgeStatus{.is_admitted = true, .retry_after = 1us});
    receive_grant(15s + path_rtt / 2, edge, 0);
  }
  // The player renews a needed subscription until 15 s. The node sends the first 100 chunks.
  void stop_subscription(std::optional<SubscriptionState> notice, std::uint32_t fed_count = 150,
                         bool is_notice_lost = false) {
    admit_player(player, -1s);
    const SubscriptionUpdate first_update{.session_id = 1,
                                          .ticket = Ticket{1, get_parity_index(1)}};
    trace_message(player, -1s, Direction::sent, fog, first_update);
    trace_message(fog, 0s, Direction::sent, edge,
                  FeedUpdate{.stripe_indices = {get_parity_index(1)}});
    trace_message(fog, 0s, Direction::received, player, first_update);
    send_subscription_status(0s, player, SubscriptionState::accepted);
    for (std::uint32_t index = 0; index < 150; ++index) {
      const RunTime now = get_t0(index);
      trace_message(fog, now, Direction::received, player,
                    SubscriptionUpdate{.session_id = 1, .secondary_count = 3});
      if (index == 90 && notice) {
        send_subscription_status(now, player, *notice);
        if (!is_notice_lost) {
          trace_message(player, now, Direction::received, fog,
                        SubscriptionStatus{.state = *notice, .session_id = 1});
        }
      }
      if (index < fed_count) get_node(fog).record_receive(now, edge, create_feed_stripe(index, 1));
      if (index < 100)
        get_node(fog).record_send(now, player, create_fog_stripe(index, 1), stripe_wire_size);
    }
  }
  void send_subscription_status(RunTime now, NodeIndex peer, SubscriptionState state) {
    trace_message(
        fog, now, Direction::sent, peer,
        SubscriptionStatus{.state = state, .session_id = 1, .secondary_limit = secondary_limit});
  }
  std::string get_first_detail() {
    for (const auto& rule : json["violation_details"]) {
      if (rule["promise"] == "admission") return rule["examples"][0]["detail"];
    }
    return {};
  }

  std::uint8_t secondary_limit = 0;
};

TEST_F(WithdrawalTest, ARefusalDoesNotExcuseARevocation) {
  grant_direct_stripes();
  withdraw_direct_stripes();
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"direct_stripe_revoked", 1}}));
  EXPECT_THAT(get_first_detail(), HasSubstr("capacity is intact"));
  EXPECT_EQ(json["players"]["evicted"], 1);
}

TEST_F(WithdrawalTest, BreakExcusesOnlyTheSessionsOfTheMatchThatItEnded) {
  const auto count_revocations = [&](RunTime end_time) {
    description.commands = {{end_time, ControlKind::end_match},
                            {end_time + 200ms, ControlKind::end_match, /*is_undo=*/true}};
    for (const std::uint32_t index : {0, 1}) {
      for (const NodeIndex server : {origin, edge, second_edge, scheduler}) {
        get_recorder().record_control_receipt(
            {description.commands[index].time, server, index, /*is_confirmed=*/true, index + 1});
      }
      const IndexRecord span{
          .id = get_sequence(1), .first_sequence = get_sequence(0), .match = {.serial = index + 1}};
      const IndexUpdate update{
          .signed_records = {sign_record(span, derive_signing_key({})).signed_bytes}};
      get_recorder().record_committed_span(
          {{}, get_sequence(index + 1), get_sequence(end_index), index + 1, end_time});
      for (const NodeIndex node : {edge, second_edge}) {
        get_node(node).record_message(description.commands[index].time, Direction::received,
                                      get_address(origin), encode_origin_message(update));
      }
    }
    grant_direct_stripes();
    withdraw_direct_stripes();
    return find_violations("admission")["direct_stripe_revoked"];
  };
  EXPECT_EQ(count_revocations(14s), 0);
  EXPECT_EQ(count_revocations(-3s), 1);  // The session is in the next match.
  EXPECT_EQ(count_revocations(16s), 1);
}

TEST_F(WithdrawalTest, AllowsAWithdrawalOnlyIfItsReplacementIsInPlace) {
  grant_direct_stripes();
  replace_stripes(14900ms);
  withdraw_direct_stripes();
  EXPECT_THAT(find_violations("admission"), IsEmpty());
  EXPECT_EQ(json["excused"]["stripes_replaced"], 20);

  grant_direct_stripes();
  withdraw_direct_stripes();
  replace_stripes(15200ms);
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"direct_stripe_revoked", 1}}));
}

TEST_F(WithdrawalTest, AGrantOfADeadEdgeIsNoReplacement) {
  description.nodes[second_edge].outages = {{14950ms}};
  grant_direct_stripes();
  replace_stripes(14900ms);
  withdraw_direct_stripes();
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"direct_stripe_revoked", 1}}));
}

TEST_F(WithdrawalTest, AShrunkEdgeMayWithdrawOnlyWithABacklogOfHalfTheDeadline) {
  description.nodes[edge].slowdowns = {{10s, never, 0.005}};  // Half of the stream's rate.
  grant_direct_stripes(147);
  withdraw_direct_stripes();
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"direct_stripe_revoked", 1}}));
  EXPECT_THAT(get_first_detail(), HasSubstr("backlog is"));

  grant_direct_stripes(145);
  withdraw_direct_stripes();
  EXPECT_THAT(find_violations("admission"), IsEmpty());
  EXPECT_EQ(json["excused"]["stripes_shed_by_edges"], 20);
}

TEST_F(WithdrawalTest, AShrunkEdgeMayNotWithdrawWhatStillFits) {
  description.nodes[edge].slowdowns = {{10s, never, 0.015}};
  grant_direct_stripes(133);
  withdraw_direct_stripes();
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"direct_stripe_revoked", 1}}));
  EXPECT_THAT(get_first_detail(), HasSubstr("load is 69%"));
}

TEST_F(WithdrawalTest, AFullEdgeMayWithdrawOnlyIfTheStreamExceedsItsDeclaredRate) {
  description.nodes[edge].configured_cap = description.nodes[edge].true_cap = {90'000};
  for (const double ratio : {1.0, 1.3}) {
    description.stream_rate_changes = {{10s, never, ratio}};
    grant_direct_stripes(135);
    withdraw_direct_stripes();
    EXPECT_EQ(find_violations("admission").size(), ratio > 1 ? 0 : 1);
  }
}

TEST_F(WithdrawalTest, AnExcusedWithdrawalFreesNoRoomForAJoin) {
  description.nodes[edge].slowdowns = {{10s, never, 0.005}};
  for (const bool is_restored : {false, true}) {
    grant_direct_stripes(145);
    withdraw_direct_stripes();
    if (is_restored) replace_stripes(15500ms);
    accept_join(16s);
    EXPECT_EQ(find_violations("admission"),
              (is_restored ? RuleCounts{} : RuleCounts{{"join_took_withdrawn_room", 1}}));
  }
}

TEST_F(WithdrawalTest, RoomIsOwedToAPlayerWhoseLinkIsBelowTheLowestTrack) {
  description.nodes[edge].slowdowns = {{10s, never, 0.005}};
  description.nodes[player].true_cap = {40'000};
  grant_direct_stripes(145);
  withdraw_direct_stripes();
  accept_join(16s);
  EXPECT_EQ(find_violations("admission")["join_took_withdrawn_room"], 1);
}

TEST_F(WithdrawalTest, ASubscriptionThatThePlayerHasLeftIsNeededOnlyWithoutAReplacement) {
  for (const bool is_replaced : {false, true}) {
    stop_subscription(std::nullopt);
    trace_message(player, 1s, Direction::received, fog,
                  SubscriptionStatus{.state = SubscriptionState::ending, .session_id = 1});
    if (is_replaced) replace_stripes(2s);
    // The node has resumed the subscription, and does not receive the leave.
    trace_message(player, 9s, Direction::sent, fog,
                  SubscriptionUpdate{.session_id = 1, .is_leaving = true});
    EXPECT_EQ(find_violations("admission")["fog_stripe_stopped"], is_replaced ? 0 : 1);
  }
}

TEST_F(WithdrawalTest, ARestartedEdgeOwesRoomToAFrozenPlayer) {
  description.nodes[edge].slowdowns = {{10s, never, 0.005}};
  description.nodes[edge].outages = {{15200ms, 15500ms, OutageKind::crash}};
  description.nodes[player].outages = {{15100ms, 17s, OutageKind::pause}};
  grant_direct_stripes(145);
  withdraw_direct_stripes();
  accept_join(16s);
  EXPECT_EQ(find_violations("admission")["join_took_withdrawn_room"], 1);
}

TEST_F(WithdrawalTest, ASilentStopFreesNoRoomForAJoinUntilTheSendingResumes) {
  description.nodes[edge].slowdowns = {{5s, never, 0.005}};
  for (const std::uint32_t resume_index : {135, 150}) {
    grant_direct_stripes(100, resume_index);
    accept_join(16s);
    EXPECT_EQ(find_violations("admission")["join_took_withdrawn_room"], resume_index < 150 ? 0 : 1);
  }
}

TEST_F(WithdrawalTest, StripesWithoutAGrantCountAsLoad) {
  description.nodes[edge].slowdowns = {{10s, never, 0.015}};
  for (const std::size_t wire_size : {1000, 3000}) {
    grant_direct_stripes(133);
    get_node(edge).record_send(14950ms, second_player, create_stripe({get_sequence(149)}),
                               wire_size);
    withdraw_direct_stripes();
    EXPECT_EQ(find_violations("admission")["direct_stripe_revoked"], wire_size < 3000 ? 1 : 0);
  }
}

TEST_F(WithdrawalTest, DetectsAnEdgeThatSilentlyStopsGrantedStripes) {
  grant_direct_stripes(100);
  EXPECT_EQ(find_violations("admission")["direct_stripe_stopped"], 20);
}

TEST_F(WithdrawalTest, DetectsTheRevocationOfANeededFogStripeOnly) {
  for (const NodeIndex node : {player, second_player}) {
    // The second player turns its one subscription into a needed one. The first has two.
    trace_message(fog, 1s, Direction::received, node, SubscriptionUpdate{.is_revocable = true});
    trace_message(fog, 1s, Direction::received, node,
                  SubscriptionUpdate{.session_id = static_cast<std::uint8_t>(node == player)});
    trace_message(fog, 2s, Direction::sent, node,
                  SubscriptionStatus{.state = SubscriptionState::revoked});
  }
  EXPECT_EQ(find_violations(), (RuleCounts{{"fog_stripe_revoked", 1}}));
}

TEST_F(WithdrawalTest, TheLoadOfAFogNodeIncludesTheSecondaryStripesThatItHasGranted) {
  description.nodes[fog].slowdowns = {{8s, never, 0.0002}};
  do {
    description.nodes[fog].slowdowns = {{8s, never, description.nodes[fog].slowdowns[0].ratio * 2}};
    stop_subscription(SubscriptionState::ending);
  } while (find_violations("admission").empty());
  secondary_limit = 3;
  stop_subscription(SubscriptionState::ending);
  EXPECT_THAT(find_violations("admission"), IsEmpty());
}

TEST_F(WithdrawalTest, AFogNodeMayEndASubscriptionOnlyIfItsUplinkNoLongerCarriesIt) {
  for (const double ratio : {1.0, 0.5}) {
    description.nodes[fog].slowdowns = {{8s, never, ratio}};
    stop_subscription(SubscriptionState::ending);
    EXPECT_EQ(find_violations("admission"), (RuleCounts{{"fog_stripe_revoked", 1}}));
  }
  description.nodes[fog].slowdowns = {{8s, never, 0.0004}};
  stop_subscription(SubscriptionState::ending);
  EXPECT_THAT(find_violations("admission"), IsEmpty());
  EXPECT_EQ(json["excused"]["stripes_shed_by_fog_nodes"], 1);
}

TEST_F(WithdrawalTest, ARevocationsEvidenceDescribesTheServerAndThePlayer) {
  description.nodes[fog].slowdowns = {{8s, never, 0.5}};
  stop_subscription(SubscriptionState::ending);
  ASSERT_EQ(find_violations("admission"), (RuleCounts{{"fog_stripe_revoked", 1}}));
  const auto rule = std::ranges::find(json["violation_details"], "fog_stripe_revoked",
                                      [](const auto& entry) { return entry["rule"]; });
  const auto& evidence = (*rule)["examples"][0]["evidence"];
  EXPECT_THAT(
      evidence["nodes"],
      testing::ElementsAre("fog 4 of site 0, 8000 kbps, declared 8000 kbps; slowdown from 8.000 s",
                           "player 6 of site 0, 0 kbps, group 0"));
  EXPECT_THAT(evidence["player_events"], testing::Contains("-1.050 join 0"));
}

TEST_F(WithdrawalTest, OnlyItsOwnRevocationTakesAFogNodeOutOfService) {
  for (const NodeIndex node : {fog, second_fog}) {
    description.commands = {{8s, ControlKind::revoke_nodes, false, {{node}}}};
    get_recorder().record_control_receipt({8s, scheduler, 0, /*is_confirmed=*/true});
    stop_subscription(SubscriptionState::ending);
    EXPECT_EQ(find_violations("admission")["fog_stripe_revoked"], node == fog ? 0 : 1);
  }
}

TEST_F(WithdrawalTest, AFogNodeMayRetractItsNoticeOnlyIfItKeepsSending) {
  const auto run_with_retraction = [&](std::uint32_t sent_count) {
    admit_player(player, -1s);
    for (std::uint32_t index = 0; index <= 150; ++index) {
      const RunTime now = get_t0(index);
      trace_message(fog, now, Direction::received, player,
                    SubscriptionUpdate{.session_id = 1, .is_leaving = index == 150});
      if (index == 90) send_subscription_status(now, player, SubscriptionState::ending);
      if (index == 95) send_subscription_status(now, player, SubscriptionState::accepted);
      get_node(fog).record_receive(now, edge, create_feed_stripe(index, 1));
      if (index >= sent_count) continue;
      get_node(fog).record_send(now, player, create_fog_stripe(index, 1), stripe_wire_size);
    }
    return find_violations("admission");
  };
  EXPECT_THAT(run_with_retraction(150), IsEmpty());
  EXPECT_THAT(run_with_retraction(90), testing::ElementsAre(testing::Key("fog_stripe_stopped")));
}

TEST_F(WithdrawalTest, SingleOmissionsOfAFogNodeWithABacklogAreNoStop) {
  const auto run_with_backlog = [&](auto&& is_sent) {
    constexpr std::uint32_t queued_count = 13;
    for (std::uint32_t index = 0; index < 150; ++index) {
      const RunTime now = get_t0(index);
      trace_message(fog, now, Direction::received, player, SubscriptionUpdate{.session_id = 1});
      get_node(fog).record_receive(now, edge, create_feed_stripe(index, 1));
      if (index < queued_count || !is_sent(index - queued_count)) continue;
      get_node(fog).record_send(now, player, create_fog_stripe(index - queued_count, 1),
                                stripe_wire_size);
    }
    return find_violations("admission");
  };
  EXPECT_THAT(run_with_backlog(
                  [](std::uint32_t index) { return index != 48 && index != 52 && index != 56; }),
              IsEmpty());
  EXPECT_THAT(run_with_backlog([](std::uint32_t index) { return index < 48 || index > 60; }),
              testing::ElementsAre(testing::Key("fog_stripe_stopped")));
}

TEST_F(WithdrawalTest, AFogNodeThatHasShedFreesNoRoomForAJoin) {
  description.nodes[fog].slowdowns = {{8s, never, 0.0004}};
  stop_subscription(SubscriptionState::ending);
  admit_player(second_player, 15s);
  trace_message(fog, 16s, Direction::received, second_player,
                SubscriptionUpdate{.session_id = 1, .ticket = Ticket{2}});
  send_subscription_status(16s, second_player, SubscriptionState::accepted);
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"join_took_withdrawn_room", 1}}));
}

TEST_F(WithdrawalTest, APlayerThatProbesAShedSubscriptionLacksItOnlyUntilItsReplacement) {
  description.nodes[fog].slowdowns = {{8s, never, 0.0004}};
  const auto count_violations = [&](RunTime replacement_time, StripeMask replacement_mask) {
    stop_subscription(SubscriptionState::ending, 150, /*is_notice_lost=*/true);
    trace_message(player, 1s, Direction::received, fog,
                  SubscriptionStatus{.state = SubscriptionState::accepted, .session_id = 1});
    trace_message(player, 15s, Direction::sent, fog,
                  SubscriptionUpdate{.session_id = 1, .ticket = Ticket{1, get_parity_index(1)}});
    replace_stripes(replacement_time, replacement_mask);
    trace_message(player, 19500ms, Direction::sent, fog,
                  SubscriptionUpdate{.session_id = 1, .is_leaving = true});
    admit_player(second_player, 15s);
    trace_message(fog, 16s, Direction::received, second_player,
                  SubscriptionUpdate{.session_id = 1, .ticket = Ticket{2}});
    send_subscription_status(16s, second_player, SubscriptionState::accepted);
    return find_violations("admission")["join_took_withdrawn_room"];
  };
  EXPECT_EQ(count_violations(15500ms, all_data_stripes_mask), 0);
  EXPECT_EQ(count_violations(19s, all_data_stripes_mask), 1);
  EXPECT_EQ(count_violations(15500ms, all_data_stripes_mask >> 1), 1);
}

TEST_F(WithdrawalTest, ASubscriptionThatPrecedesTheAdmissionBelongsToThePreviousSession) {
  for (const RunTime admission_time : {5100ms, 5201ms}) {
    admit_player(player, -1s);
    get_node(player).record_leave(5s);
    get_node(player).record_join(5s);
    trace_message(player, admission_time, Direction::received, edge,
                  EdgeStatus{.is_admitted = true});
    trace_message(fog, 5200ms, Direction::received, player, SubscriptionUpdate{.session_id = 1});
    send_subscription_status(6s, player, SubscriptionState::revoked);
    EXPECT_EQ(find_violations("admission")["fog_stripe_revoked"], admission_time < 5200ms ? 1 : 0);
  }
}

TEST_F(WithdrawalTest, AFogNodeMayHandOverIfTheReplacementPrecedesTheStop) {
  stop_subscription(SubscriptionState::ending);
  replace_stripes(9900ms);
  EXPECT_THAT(find_violations("admission"), IsEmpty());
}

TEST_F(WithdrawalTest, DetectsAHandoverThatThePlayerAbandonsWithoutAReplacement) {
  stop_subscription(SubscriptionState::ending, 100);
  trace_message(fog, 15s, Direction::received, player,
                SubscriptionUpdate{.session_id = 1, .is_leaving = true});
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"fog_stripe_revoked", 1}}));
}

TEST_F(WithdrawalTest, ARateRiseExcusesAnIntactNodeOnlyIfItIsNearlyFull) {
  description.stream_rate_changes = {{5s, never, 1.01}};
  // The one stripe takes 98% of the first cap, and 82% of the second.
  for (const std::uint64_t cap : {4'300, 5'100}) {
    description.nodes[fog].configured_cap = description.nodes[fog].true_cap = {cap};
    stop_subscription(SubscriptionState::ending);
    EXPECT_EQ(find_violations("admission").size(), cap > 5'000 ? 1 : 0);
  }
}

TEST_F(WithdrawalTest, DetectsAFogNodeThatSilentlyStopsAlthoughItHasItsFeed) {
  stop_subscription(std::nullopt, 100);
  EXPECT_THAT(find_violations("admission"), IsEmpty());
  stop_subscription(std::nullopt);
  EXPECT_THAT(find_violations("admission"),
              testing::ElementsAre(testing::Key("fog_stripe_stopped")));
}

TEST_F(WithdrawalTest, AFogNodeOwesOnlyTheNewSessionOfAChangedSubscription) {
  for (const std::uint8_t served_session_id : {1, 2}) {
    trace_message(fog, 0s, Direction::sent, edge,
                  FeedUpdate{.stripe_indices = {get_parity_index(1)}});
    for (std::uint32_t index = 0; index < 150; ++index) {
      const RunTime now = get_t0(index);
      SubscriptionUpdate update{.session_id = static_cast<std::uint8_t>(index < 75 ? 1 : 2)};
      if (index % 75 == 0) update.ticket = Ticket{1, get_parity_index(1)};
      trace_message(fog, now, Direction::received, player, update);
      trace_message(fog, now, Direction::sent, player,
                    SubscriptionStatus{.state = SubscriptionState::accepted,
                                       .session_id = update.session_id});
      get_node(fog).record_receive(now, edge, create_feed_stripe(index, 1));
      StripeHeader header{get_sequence(index), get_parity_index(1)};
      header.session_id = std::min(update.session_id, served_session_id);
      get_node(fog).record_send(now, player, create_stripe(header), stripe_wire_size);
    }
    EXPECT_EQ(find_violations("admission").contains("fog_stripe_stopped"), served_session_id == 1);
  }
}

TEST_F(WithdrawalTest, LearnsTheStripeOfASubscriptionThatResumesWithoutATicket) {
  for (const std::uint8_t later_feed_id : {1, 2}) {
    trace_message(fog, 0s, Direction::sent, edge,
                  FeedUpdate{.stripe_indices = {get_parity_index(1), get_parity_index(2)}});
    for (std::uint32_t index = 0; index < 150; ++index) {
      const RunTime now = get_t0(index);
      trace_message(fog, now, Direction::received, player, SubscriptionUpdate{.session_id = 1});
      const Bytes stripe = create_feed_stripe(index, index < 100 ? 1 : later_feed_id);
      get_node(fog).record_receive(now, edge, stripe);
      if (index >= 100) continue;
      get_node(fog).record_send(now, player, create_fog_stripe(index, 1), stripe_wire_size);
    }
    EXPECT_EQ(find_violations("admission").contains("fog_stripe_stopped"), later_feed_id == 1);
  }
}

TEST_F(WithdrawalTest, AllowsAFogNodeWhoseStripesOfOneChunkArriveApart) {
  for (std::uint32_t index = 0; index < 48; ++index) {
    const RunTime now = 400ms * index + (index == 0 ? 100ms : 0ms);
    trace_message(fog, now, Direction::received, player, SubscriptionUpdate{.session_id = 1});
    get_node(fog).record_receive(now, edge, create_feed_stripe(index, 1));
    get_node(fog).record_send(now, player, create_fog_stripe(index, 1), stripe_wire_size);
    get_node(fog).record_receive(400ms * index + 100ms, edge, create_feed_stripe(index, 2));
  }
  EXPECT_THAT(find_violations("admission"), IsEmpty());
}

}  // namespace
}  // namespace fogrelay::checker
