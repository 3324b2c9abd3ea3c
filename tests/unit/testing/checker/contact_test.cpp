// Players that are out of contact: unanswered joins, the grace period, and liveness.
#include "scripted_run.h"
#include "wire/channel_packet.h"
#include "wire/denial.h"

namespace fogrelay::checker {
namespace {

using testing::IsEmpty;

class JoinTest : public ScriptedRun {
 protected:
  // Sends a hello each second from 1 s to `last_time`. The harness drops the first `lost_count`.
  RuleCounts request_admission(RunTime last_time, int lost_count) {
    get_node(player).record_join(1s);
    for (RunTime now = 1s; now <= last_time; now += 1s) {
      send_packet(player, now, edge, PacketType::hello);
      if (lost_count-- > 0) lose_packet(player, now, edge, PacketType::hello);
    }
    return find_violations();
  }
  const RuleCounts unanswered{{"join_unanswered", 1}};
};

TEST_F(JoinTest, DetectsAnUnansweredJoinDespiteAShortOutage) {
  description.nodes[player].outages = {{3s, 4s, OutageKind::partition}};
  EXPECT_EQ(request_admission(19s, 0), unanswered);
  EXPECT_TRUE(json["join_ms"]["answer_p99"].is_null());
}

TEST_F(JoinTest, OnlyADenialWithATrueCauseIsAnAnswer) {
  for (const DenialCause cause : {DenialCause::expired, DenialCause::revoked_account}) {
    for (const RunTime expiry_time : {1s, 2s}) {
      description.token_expiry_times[{player}] = expiry_time;
      Bytes denial(channel_packet::prefix_size, static_cast<std::uint8_t>(PacketType::denial));
      denial.push_back(static_cast<std::uint8_t>(cause));
      get_node(player).record_join(1s);
      get_node(player).record_receive(1100ms, edge, denial);
      const bool is_true = cause == DenialCause::expired && expiry_time == 1s;
      EXPECT_EQ(find_violations(), is_true ? RuleCounts{} : unanswered);
    }
  }
}

TEST_F(JoinTest, NeedsNoAnswerWhileEveryEdgeIsDown) {
  description.nodes[edge].outages = description.nodes[second_edge].outages = {{0s}};
  EXPECT_THAT(request_admission(1s, 0), IsEmpty());
}

TEST_F(JoinTest, ExcusesAJoinOnlyIfThePlayerKeptAskingAndNoPacketSurvived) {
  EXPECT_EQ(request_admission(19s, 18), unanswered);
  EXPECT_EQ(request_admission(10s, 10), unanswered);
  EXPECT_THAT(request_admission(19s, 19), IsEmpty());
  EXPECT_EQ(json["excused"]["joins_lost"], 1);
}

TEST_F(JoinTest, JudgesTheRequestsBeforeAndAfterAPauseSeparately) {
  description.nodes[player].outages = {{7500ms, 19s, OutageKind::pause}};
  EXPECT_THAT(request_admission(7s, 7), IsEmpty());
  EXPECT_EQ(request_admission(7s, 6), unanswered);
  description.nodes[player].outages = {{7500ms, 12s, OutageKind::pause}};
  EXPECT_EQ(request_admission(7s, 7), unanswered);
}

TEST_F(JoinTest, AcceptsTheResetsOfOneChannelOnly) {
  for (const Duration reset_interval : {10ms, 500ms}) {
    get_node(player).record_join(1s);
    for (const RunTime now : {RunTime{1s}, 1s + reset_interval}) {
      send_packet(player, now, edge, PacketType::connect);
      receive_packet(player, now + 5ms, edge, PacketType::reset);
    }
    for (RunTime now = 2s; now < 20s; now += 1s) {
      send_packet(player, now, edge, PacketType::hello);
      lose_packet(player, now, edge, PacketType::hello);
    }
    EXPECT_EQ(find_violations(), reset_interval < path_rtt ? RuleCounts{} : unanswered);
  }
}

TEST_F(JoinTest, DistinguishesALostRequestFromAnotherPacketOfTheSameTime) {
  const Bytes request{static_cast<std::uint8_t>(PacketType::connect), 0, 0, 0, 1};
  const Bytes notification{static_cast<std::uint8_t>(PacketType::sealed), 0, 0, 0, 2};
  for (const Bytes& lost_packet : {request, notification}) {
    get_node(player).record_join(1s);
    for (RunTime now = 1s; now < 20s; now += 1s) {
      get_node(player).record_send(now, edge, request, 100);
      get_node(player).record_send(now, edge, notification, 100);
      get_recorder(player).record_loss(now, player, edge, lost_packet);
    }
    EXPECT_EQ(find_violations(), lost_packet == request ? RuleCounts{} : unanswered);
  }
}

// The grace period is 5 s. The player is frozen from 5 s on.
class GracePeriodTest : public ScriptedRun {
 protected:
  void exchange_update(RunTime now, bool is_admitted) {
    trace_message(player, now, Direction::sent, edge, PlayerUpdate{.send_time = now + 1h});
    trace_message(player, now + path_rtt, Direction::received, edge,
                  EdgeStatus{.echoed_send_time = now + 1h, .is_admitted = is_admitted});
  }
  void freeze_player(RunTime end_time) {
    description.grace_period = 5s;
    description.faults = {{5s, end_time}};
    description.nodes[player].outages = {{5s, end_time, OutageKind::pause}};
    description.nodes[player].true_cap = {1'000'000};
    publish_chunks();
    admit_player(player);
    exchange_update(3s, true);
    play_chunks(player, 0, 48);
  }
  void skip_chunks(RunTime now, std::uint32_t end) {
    for (std::uint32_t index = 48; index < end; ++index) {
      get_node(player).record_skip(now, get_sequence(index), SkipReason::deadline);
    }
  }
  // The player returns at `now`, waits until 15 s, and then plays again.
  void rejoin(RunTime now, bool logs_gap = true) {
    exchange_update(now, false);
    get_node(player).record_notice(now + path_rtt, PlayerNotice::waiting);
    if (logs_gap) skip_chunks(now + path_rtt, (now - 2s) / chunk_interval);
    get_node(player).record_notice(15s, PlayerNotice::admitted);
    get_node(player).record_skip(15s, get_sequence(130), SkipReason::deadline);
    play_chunks(player, 131, end_index, 200ms, 15s);
  }
};

TEST_F(GracePeriodTest, DetectsAnAdmittedPlayerThatIsToldToWaitWhileInContact) {
  admit_player(player);
  get_node(player).record_notice(5s, PlayerNotice::waiting);
  EXPECT_EQ(find_violations(), (RuleCounts{{"session_ended", 1}}));
  EXPECT_EQ(json["players"]["evicted"], 1);
}

TEST_F(GracePeriodTest, ASessionMayEndOnlyAfterALongerFault) {
  freeze_player(10s);
  rejoin(11s);
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"session_ended", 1}}));

  freeze_player(10100ms);
  rejoin(10100ms);
  EXPECT_THAT(find_violations("admission"), IsEmpty());
  EXPECT_EQ(json["violations"]["skip"], 0);
  EXPECT_EQ(json["excused"]["sessions_expired"], 1);
  EXPECT_EQ(json["chunks"]["skipped"], 33);
  EXPECT_EQ(json["timeline"][12]["waiting"], 1);
}

TEST_F(GracePeriodTest, ReturnAfterTheEndOfTheMatchExcusesSkipsOnlyAfterALongerFault) {
  const auto return_after_fault = [&](RunTime fault_end_time) {
    freeze_player(fault_end_time);
    trace_message(player, 11s, Direction::sent, edge, PlayerUpdate{.send_time = 11s + 1h});
    trace_message(player, 11s + path_rtt, Direction::received, edge,
                  EdgeStatus{.echoed_send_time = 11s + 1h, .stream_error = StreamError::ended});
    skip_chunks(13s, 105);
    get_node(player).record_leave(13s);
    return find_violations("skip")["no_edge_asked"];
  };
  EXPECT_EQ(return_after_fault(11s), 0);
  EXPECT_EQ(return_after_fault(9s), 32);  // The chunks 73 to 104.
}

TEST_F(GracePeriodTest, ReturnToADenialExcusesSkipsOnlyAfterALongerFault) {
  description.commands = {{10s, ControlKind::revoke_accounts, false, {{player}}}};
  const auto return_after_fault = [&](RunTime fault_end_time) {
    freeze_player(fault_end_time);
    get_node(player).record_notice(11s, PlayerNotice::access_denied);
    skip_chunks(13s, 105);
    get_node(player).record_leave(13s);
    return find_violations("skip")["no_edge_asked"];
  };
  EXPECT_EQ(return_after_fault(11s), 0);
  EXPECT_EQ(return_after_fault(9s), 32);
}

TEST_F(GracePeriodTest, ChangeOfAccountWhileWaitingExcusesOnlySkipsWithALaterDeadline) {
  freeze_player(11s);
  exchange_update(11s, false);
  get_node(player).record_notice(11s + path_rtt, PlayerNotice::waiting);
  get_node(player).record_account(1);
  trace_message(player, 11500ms, Direction::sent, edge, PlayerUpdate{.player_id = 2});
  skip_chunks(11600ms, 110);
  get_node(player).record_leave(11700ms);
  find_violations();
  EXPECT_EQ(json["excused"]["skips_between_accounts"], 14);  // Those of the chunks 96 to 109.
}

TEST_F(GracePeriodTest, LossesAreOneAbsenceOnlyIfNoRequestBetweenThemWasIgnoredOrOmitted) {
  const auto lose_contact = [&](Duration request_interval, Duration loss_interval) {
    freeze_player(5s);
    for (RunTime now = 5s; now <= 11s; now += request_interval) {
      send_packet(player, now, edge, PacketType::connect);
      if ((now - 5s) % loss_interval == 0s) lose_packet(player, now, edge, PacketType::connect);
    }
    rejoin(12s);
    return find_violations("admission");
  };
  EXPECT_THAT(lose_contact(1s, 1s), IsEmpty());
  EXPECT_EQ(lose_contact(1s, 6s), (RuleCounts{{"session_ended", 1}}));
  EXPECT_EQ(lose_contact(6s, 6s), (RuleCounts{{"session_ended", 1}}));
}

TEST_F(GracePeriodTest, UnansweredHandshakeStepsEndABrowsersAbsenceOnlyBetweenRareLosses) {
  description.nodes[player].is_browser = true;
  for (const Duration loss_interval : {2s, 6s}) {
    freeze_player(5s);
    for (RunTime now = 5s; now <= 11s; now += 1s) {
      send_packet(player, now, edge, PacketType::hello);
      if ((now - 5s) % loss_interval == 0s) lose_packet(player, now, edge, PacketType::hello);
    }
    rejoin(12s);
    EXPECT_EQ(find_violations("admission")["session_ended"], loss_interval == 2s ? 0 : 1);
  }
}

TEST_F(GracePeriodTest, RestartedEdgeIgnoresNoMessageWhileALossyBrowserReplacesItsConnection) {
  struct Case {
    bool is_browser = true;
    OutageKind edge_outage = OutageKind::crash;
    bool has_loss = true;
    bool has_reply = false;
    RunTime last_request_time = 11s;
    RunTime restart_time = 5500ms;
    bool has_old_connection = true;
  };
  const auto count_violations = [&](const Case& test_case) {
    freeze_player(6s);
    description.nodes[player].is_browser = test_case.is_browser;
    description.nodes[player].outages.push_back({13s, 14s, OutageKind::pause});
    description.nodes[edge].outages = {
        {test_case.restart_time - 500ms, test_case.restart_time, test_case.edge_outage}};
    if (test_case.has_old_connection) receive_packet(player, 1s, edge);
    for (RunTime now = 6s; now <= test_case.last_request_time; now += 1s) {
      send_packet(player, now, edge, PacketType::connect);
      if (test_case.has_reply && now == 7s) receive_packet(player, now + path_rtt, edge);
      if (test_case.has_loss && now % 2s == 1s) lose_packet(player, now, edge, PacketType::connect);
    }
    rejoin(14s);
    return find_violations("admission")["session_ended"];
  };
  EXPECT_EQ(count_violations({}), 0);
  EXPECT_EQ(count_violations({.is_browser = false}), 1);
  EXPECT_EQ(count_violations({.edge_outage = OutageKind::pause}), 1);
  EXPECT_EQ(count_violations({.has_loss = false}), 1);
  EXPECT_EQ(count_violations({.has_reply = true}), 1);  // The edge ignores the new connection.
  EXPECT_EQ(count_violations({.last_request_time = 12s}), 1);  // The browser never reconnects.
  EXPECT_EQ(count_violations({.restart_time = 2s}), 1);  // The edge has answered an update at 3 s.
  EXPECT_EQ(count_violations({.has_old_connection = false}), 1);
}

TEST_F(GracePeriodTest, TwoFaultsAreOneAbsenceOnlyIfNoEdgeIgnoredARequestBetweenThem) {
  for (const bool is_ignored : {false, true}) {
    freeze_player(8s);
    description.nodes[player].outages.push_back({9s, 12s, OutageKind::pause});
    if (is_ignored) send_packet(player, 8100ms, edge, PacketType::connect);
    rejoin(12s);
    EXPECT_EQ(find_violations("admission")["session_ended"], is_ignored ? 1 : 0);
  }
}

TEST_F(GracePeriodTest, AReturningPlayerMustLogTheGap) {
  freeze_player(11s);
  rejoin(11s, false);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 31}}));
}

TEST_F(GracePeriodTest, AReturningPlayerLogsOnlyAGapForChunksThatAFaultKeptFromItsEdge) {
  const auto count_violations = [&](bool has_restart, bool has_gap, std::uint32_t named_index) {
    freeze_player(11s);
    description.nodes[edge].outages.clear();
    if (has_restart) description.nodes[edge].outages = {{9s, 10s, OutageKind::crash}};
    if (has_gap) get_node(player).record_notice(11s, PlayerNotice::gap);
    receive_packet(player, 11s + path_rtt, edge);
    exchange_update(11s, false);
    get_node(player).record_notice(11s + path_rtt, PlayerNotice::waiting);
    trace_message(player, 13s, Direction::received, edge,
                  EdgeStatus{.latest_sequence = get_sequence(named_index)});
    return find_violations("skip")["skip_not_logged"];
  };
  EXPECT_EQ(count_violations(true, true, 47), 0);
  EXPECT_EQ(count_violations(true, true, 50), 3);
  EXPECT_EQ(count_violations(true, false, 47), 31);
  EXPECT_EQ(count_violations(false, true, 47), 31);
}

TEST_F(GracePeriodTest, AReturningPlayerMustSayThatItWaits) {
  freeze_player(11s);
  exchange_update(11s, false);
  exchange_update(14s, false);
  EXPECT_EQ(find_violations("admission"), (RuleCounts{{"wait_not_reported", 1}}));
}

TEST_F(GracePeriodTest, TimeInAFrozenPlayersSocketDoesNotExtendARejection) {
  for (const Duration request_interval : {2000ms, 2001ms}) {
    freeze_player(11s);
    trace_message(player, 3s, Direction::received, edge, EdgeStatus{.echoed_send_time = 1s + 1h});
    trace_message(player, 11s, Direction::received, second_edge,
                  EdgeStatus{.echoed_send_time = 1s + request_interval + 1h});
    EXPECT_EQ(find_violations("admission")["wait_not_reported"], request_interval > 2s ? 1 : 0);
  }
}

TEST_F(GracePeriodTest, OnlyRejectionsOfRequestsAfterTheAdmissionMustBeReported) {
  for (const RunTime send_time : {-1ms, 1ms}) {
    freeze_player(11s);
    trace_message(player, 4s, Direction::received, second_edge,
                  EdgeStatus{.echoed_send_time = send_time + 1h});
    exchange_update(11s, false);
    EXPECT_EQ(find_violations("admission")["wait_not_reported"], send_time < 0s ? 0 : 1);
  }
}

TEST_F(GracePeriodTest, AReadmittedPlayerMustReleaseEachChunkOfItsGapOnceAndPromptly) {
  // Chunks 60 to 89 are logged before the readmission, and those from 48 to `end` after it.
  const auto log_gap = [&](Duration delay, std::uint32_t end) {
    const RunTime now = 11s + path_rtt;
    freeze_player(11s);
    exchange_update(11s, true);
    for (std::uint32_t index = 60; index < 90; ++index) {
      get_node(player).record_skip(now, get_sequence(index), SkipReason::deadline);
    }
    get_node(player).record_notice(now, PlayerNotice::admitted);
    skip_chunks(now + delay, end);
    play_chunks(player, 90, end_index, 200ms, now + delay);
    return find_violations("skip");
  };
  EXPECT_THAT(log_gap(1s, 60), IsEmpty());
  EXPECT_EQ(log_gap(1001ms, 60), (RuleCounts{{"skip_not_logged", 12}}));
  EXPECT_GT(log_gap(1s, 59)["skip_not_logged"], 0);
  EXPECT_EQ(log_gap(1s, 61), (RuleCounts{{"skip_logged_twice", 1}}));
}

TEST_F(GracePeriodTest, AChunkOfTheGapThatPlaysAfterTheReadmissionNeedsNoLogEntry) {
  for (const std::uint32_t first_index : {48, 49}) {
    freeze_player(11s);
    exchange_update(11s, true);
    get_node(player).record_notice(11s + path_rtt, PlayerNotice::admitted);
    play_chunks(player, first_index, end_index, 200ms, 11s + path_rtt);
    EXPECT_EQ(find_violations("skip")["skip_not_logged"], first_index - 48);
  }
}

TEST_F(ScriptedRun, BufferedFogStripesNameAChunkToASuspendedBrowser) {
  description.duration = 40s;
  description.nodes[edge].outages = description.nodes[second_edge].outages = {{20s}};
  description.nodes[player].is_browser = true;
  description.nodes[player].outages = {{10s, 30s, OutageKind::pause}};
  publish_chunks();
  admit_player(player);
  play_chunks(player, 0, 98);
  for (std::uint8_t id = 1; id <= data_stripe_count; ++id) {
    get_node(player).record_receive(30s, fog, create_fog_stripe(98, id));
  }
  get_node(player).record_notice(30s, PlayerNotice::gap);
  EXPECT_EQ(find_violations("skip")["skip_not_logged"], 1);
}

TEST_F(GracePeriodTest, OnlyAChunkAfterTheReturnImpliesAReadmission) {
  for (const std::uint32_t index : {109, 110}) {
    freeze_player(11s);
    exchange_update(11s, false);
    get_node(player).record_notice(11s + path_rtt, PlayerNotice::waiting);
    play_chunks(player, index, index + 1);
    exchange_update(12s, false);
    exchange_update(15s, false);
    EXPECT_EQ(find_violations("admission")["wait_not_reported"], index < 110 ? 0 : 1);
  }
}

TEST_F(GracePeriodTest, KeepsThePacketsOfAGapWhileAnEdgeWithoutTheStreamAnswers) {
  description.nodes[edge].outages = {{2s, never, OutageKind::partition, Role::origin}};
  for (const RunTime first_request_time : {3s, 7s}) {
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 20);
    get_node(player).record_notice(3s, PlayerNotice::gap);
    for (RunTime now = first_request_time; now < 20s; now += 1s) {
      send_packet(player, now, edge, PacketType::connect);
      receive_packet(player, now + path_rtt, edge);
      exchange_update(now, true);
    }
    EXPECT_EQ(find_violations("skip")["skip_not_logged"], first_request_time < 7s ? 0 : 20);
  }
}

TEST_F(GracePeriodTest, AReturningPlayerGoesFirstInTheQueue) {
  for (const RunTime join_time : {13s, 16s}) {
    freeze_player(11s);
    rejoin(11s);
    std::map<RunTime, std::pair<NodeIndex, bool>> answers{
        {11020ms, {player, false}}, {14980ms, {player, true}}, {join_time, {second_player, true}}};
    for (const auto& [now, answer] : answers) {
      trace_message(edge, now, Direction::received, answer.first, PlayerUpdate{});
      trace_message(edge, now, Direction::sent, answer.first,
                    EdgeStatus{.is_admitted = answer.second});
    }
    admit_player(second_player, join_time + 20ms);
    EXPECT_EQ(find_violations("admission"),
              (join_time < 15s ? RuleCounts{{"returning_player_overtaken", 1}} : RuleCounts{}));
  }
}

TEST_F(GracePeriodTest, OnlyARestartOfTheSameAccountWithinTheGracePeriodMayOvertake) {
  const auto count_violations = [&](RunTime leave_time, std::uint32_t account_index) {
    freeze_player(11s);
    rejoin(11s);
    admit_player(second_player);
    get_node(second_player).record_leave(leave_time);
    get_node(second_player).record_account(account_index);
    trace_message(edge, 11020ms, Direction::received, player, PlayerUpdate{});
    trace_message(edge, 11020ms, Direction::sent, player, EdgeStatus{});
    trace_message(edge, 13s, Direction::received, second_player, PlayerUpdate{});
    trace_message(edge, 13s, Direction::sent, second_player, EdgeStatus{.is_admitted = true});
    trace_message(edge, 14s, Direction::sent, player, EdgeStatus{});
    admit_player(second_player, 13020ms);
    return find_violations("admission")["returning_player_overtaken"];
  };
  EXPECT_EQ(count_violations(12s, 0), 0);
  EXPECT_EQ(count_violations(12s, 1), 1);
  EXPECT_EQ(count_violations(7s, 0), 1);
}

TEST_F(GracePeriodTest, AnAdmissionThatIsRepeatedOverAnotherTransportOvertakesNobody) {
  for (const bool is_cancelled : {false, true}) {
    freeze_player(11s);
    rejoin(11s);
    Address tcp_address = get_address(second_player);
    tcp_address.transport = Transport::tcp;
    const auto answer_update = [&](RunTime now, const Address& address, bool is_admitted) {
      get_node(edge).record_message(now, Direction::received, address,
                                    encode_control_message(PlayerUpdate{}));
      get_node(edge).record_message(now, Direction::sent, address,
                                    encode_control_message(EdgeStatus{.is_admitted = is_admitted}));
    };
    answer_update(10s, tcp_address, true);
    answer_update(11s, tcp_address, !is_cancelled);
    answer_update(11020ms, get_address(player), false);
    answer_update(12s, get_address(second_player), true);
    answer_update(14s, get_address(player), false);
    admit_player(second_player, 12020ms);
    EXPECT_EQ(find_violations("admission")["returning_player_overtaken"], is_cancelled ? 1 : 0);
  }
}

TEST_F(GracePeriodTest, AnAdmissionThatIsHeldThroughASilenceOvertakesNobody) {
  constexpr std::uint64_t first_id = 1;
  for (const std::uint64_t second_id : {first_id, first_id + 1}) {
    freeze_player(11s);
    rejoin(11s);
    const auto answer_update = [&](RunTime now, NodeIndex node, std::uint64_t id) {
      trace_message(edge, now, Direction::received, node, PlayerUpdate{.player_id = id});
      trace_message(edge, now, Direction::sent, node,
                    EdgeStatus{.is_admitted = node == second_player});
    };
    answer_update(4s, second_player, first_id);
    answer_update(11020ms, player, 0);
    answer_update(12s, second_player, second_id);
    answer_update(14s, player, 0);
    admit_player(second_player, 12020ms);
    EXPECT_EQ(find_violations("admission")["returning_player_overtaken"],
              second_id == first_id ? 0 : 1);
  }
}

TEST_F(GracePeriodTest, AnAcceptanceBelongsToTheProcessThatRequestedIt) {
  constexpr std::uint64_t replaced_id = 1;
  constexpr std::uint64_t new_id = 2;
  for (const std::uint64_t accepted_id : {replaced_id, new_id}) {
    freeze_player(11s);
    rejoin(11s);
    admit_player(second_player);
    trace_message(second_player, 12990ms, Direction::sent, edge,
                  PlayerUpdate{.player_id = replaced_id});
    get_node(second_player).record_leave(13s);
    get_node(second_player).record_account(1);
    get_node(second_player).record_join(13s);
    trace_message(second_player, 13s, Direction::sent, edge, PlayerUpdate{.player_id = new_id});
    trace_message(edge, 11020ms, Direction::received, player, PlayerUpdate{});
    trace_message(edge, 11020ms, Direction::sent, player, EdgeStatus{});
    trace_message(edge, 13020ms, Direction::received, second_player,
                  PlayerUpdate{.player_id = accepted_id});
    trace_message(edge, 13020ms, Direction::sent, second_player, EdgeStatus{.is_admitted = true});
    trace_message(edge, 14s, Direction::sent, player, EdgeStatus{});
    EXPECT_EQ(find_violations("admission")["returning_player_overtaken"],
              accepted_id == new_id ? 1 : 0);
  }
}

TEST_F(GracePeriodTest, APlayerWithinTheGracePeriodMustPlayAgainPromptly) {
  for (const std::uint32_t first_index : {115, 135}) {
    freeze_player(9s);
    play_chunks(player, first_index, end_index);
    EXPECT_EQ(find_violations("admission"),
              (first_index > 120 ? RuleCounts{{"bandwidth_not_kept", 1}} : RuleCounts{}));
  }
}

TEST_F(GracePeriodTest, AnEarlierLossOfSupplyDoesNotExcuseGivingTheBandwidthToAJoin) {
  description.nodes[player].outages = {{10s, 12s, OutageKind::pause}};
  description.nodes[player].true_cap = {1'000'000};
  for (const RunTime loss_time : {0s, 12s}) {
    for (const NodeIndex node : {edge, second_edge, fog, second_fog}) {
      description.nodes[node].slowdowns = {{loss_time, never, 0.005}};
    }
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 98);
    admit_player(second_player, 11s);
    EXPECT_EQ(find_violations("admission"),
              (loss_time == 0s ? RuleCounts{{"bandwidth_not_kept", 1}} : RuleCounts{}));
  }
}

TEST_F(GracePeriodTest, ExcusesUnloggedChunksOnlyIfThePlayerCouldNotHearOfThem) {
  const auto lose_contact = [&](bool are_updates_lost, std::uint8_t fog_stripe_count) {
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 100);
    exchange_update(10100ms, true);
    for (std::uint8_t id = 1; id <= fog_stripe_count; ++id) {
      get_node(player).record_receive(10500ms, fog, create_fog_stripe(102, id));
    }
    for (RunTime now = 11s; now < 20s; now += 1s) {
      trace_message(player, now, Direction::sent, edge, PlayerUpdate{.send_time = now + 1h});
      send_packet(player, now, edge);
      if (are_updates_lost) lose_packet(edge, now + path_rtt / 2, player);
    }
    get_node(player).record_notice(19500ms, PlayerNotice::gap);
    return find_violations("skip")["skip_not_logged"];
  };
  EXPECT_EQ(lose_contact(false, 0), 69);
  EXPECT_EQ(lose_contact(true, 20), 3);
  EXPECT_EQ(lose_contact(true, 19), 0);
  EXPECT_EQ(json["excused"]["chunks_never_heard_of"], 69);
}

TEST_F(GracePeriodTest, BrowserHearsOfNoChunkWhileItReplacesItsConnectionToARestartedEdge) {
  struct Case {
    bool is_browser = true;
    OutageKind edge_outage = OutageKind::crash;
    RunTime leave_time = 17s;
    bool has_loss = false;
    bool has_reply = false;
    bool has_gap_notice = true;
  };
  const auto has_violation = [&](const Case& test_case) {
    description.nodes[player].is_browser = test_case.is_browser;
    description.nodes[edge].outages = {{10200ms, 10500ms, test_case.edge_outage}};
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 100);
    receive_packet(player, 10100ms, edge);
    if (test_case.has_gap_notice) get_node(player).record_notice(10900ms, PlayerNotice::gap);
    for (RunTime now = 11s; now < test_case.leave_time; now += 500ms) {
      send_packet(player, now, edge, PacketType::connect);
      if (test_case.has_reply && now == 12s) receive_packet(player, now + path_rtt, edge);
      if (test_case.has_loss && now % 2s == 0s) lose_packet(player, now, edge, PacketType::connect);
    }
    get_node(player).record_leave(test_case.leave_time);
    return find_violations("skip").contains("skip_not_logged");
  };
  EXPECT_FALSE(has_violation({}));
  EXPECT_TRUE(has_violation({.is_browser = false}));
  EXPECT_TRUE(has_violation({.edge_outage = OutageKind::pause}));
  EXPECT_TRUE(has_violation({.has_gap_notice = false}));
  EXPECT_TRUE(has_violation({.has_reply = true}));      // The edge ignores the new connection.
  EXPECT_TRUE(has_violation({.leave_time = 19500ms}));  // The browser never reconnects.
  EXPECT_FALSE(has_violation({.leave_time = 19500ms, .has_loss = true}));
}

TEST_F(GracePeriodTest, EdgeWithoutTheStreamSettlesIgnoredHellosOnlyByALaterReply) {
  description.nodes[edge].outages = {{2s, never, OutageKind::partition, Role::origin}};
  for (const RunTime last_reply_time : {9s, 19s}) {
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 20);
    get_node(player).record_notice(3s, PlayerNotice::gap);
    for (RunTime now = 3s; now < 20s; now += 1s) {
      const bool is_answered = now != 10s && now <= last_reply_time;
      send_packet(player, now, edge, is_answered ? PacketType::connect : PacketType::hello);
      if (is_answered) receive_packet(player, now + path_rtt, edge);
    }
    EXPECT_EQ(find_violations("skip").contains("skip_not_logged"), last_reply_time < 10s);
  }
}

// The last fault heals at 2 s.
class LivenessTest : public ScriptedRun {
 protected:
  LivenessTest() {
    description.faults = {{0s, 2s}};
    description.nodes[player].true_cap = {1'000'000};
  }
  int count_violations(std::uint32_t first_played_index = end_index) {
    publish_chunks();
    admit_player(player);
    play_chunks(player, first_played_index, end_index);
    json = finish_run();
    return json["liveness"]["violations"];
  }
};

TEST_F(LivenessTest, APlayerThatFitsMustPlayTenSecondsAfterTheLastFault) {
  EXPECT_EQ(count_violations(120), 0);
  EXPECT_EQ(json["liveness"]["checked_players"], 1);
  EXPECT_EQ(count_violations(135), 1);
  EXPECT_EQ(json["liveness"]["violation_details"][0]["rule"], "player_not_playing");
  EXPECT_EQ(json["violations"].size(), 9);
}

TEST_F(LivenessTest, APlayerThatFitsMustPlayBeforeTheFirstFault) {
  description.faults = {{12s, 19s}};
  EXPECT_EQ(count_violations(40), 0);
  EXPECT_EQ(count_violations(80), 1);
}

TEST_F(LivenessTest, APlayerOnALossyOrSlowLinkDoesNotFit) {
  description.nodes[player].loss = 0.05;
  EXPECT_EQ(count_violations(), 1);
  description.nodes[player].loss = 0.3;
  EXPECT_EQ(count_violations(), 0);
  description.nodes[player] = {.true_cap = {80'000}};
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(LivenessTest, APlayerFitsWhileTheRemainingSupplyCarriesTheAudience) {
  for (const NodeIndex node : {edge, fog, second_fog}) description.nodes[node].outages = {{1s}};
  EXPECT_EQ(count_violations(), 1);
  description.nodes[second_edge].slowdowns = {{1s, never, 0.01}};
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(LivenessTest, AnOriginThatIsUpMustPublish) {
  EXPECT_EQ(finish_run()["liveness"]["violation_details"][0]["rule"], "stream_not_published");
  get_recorder().record_origin_outage(origin, {2s}, false);
  EXPECT_EQ(finish_run()["liveness"]["violations"], 0);
}

}  // namespace
}  // namespace fogrelay::checker
