// The rules for access and for match ends.
#include "scripted_run.h"
#include "wire/index_record.h"
#include "wire/origin_messages.h"

namespace fogrelay::checker {
namespace {

using enum ControlKind;
using testing::IsEmpty;

// The player has played the chunks of the first 4.5 s.
class AccessTest : public ScriptedRun {
 protected:
  void SetUp() override {
    description.duration = 30s;
    for (const NodeIndex node : {player, second_player})
      description.nodes[node].true_cap = {8'000'000};
    publish_chunks();
    get_node(player).record_join(-50ms);
    admit_to_match(0s, 0);
    send_update(0s, 1);
    play_chunks(player, 0, 45);
  }

  // `commits`: the origin at once commits a request of end-match or start-match that it receives.
  void execute_command(const ControlCommand& command,
                       const std::vector<NodeIndex>& servers = {origin, edge, second_edge,
                                                                scheduler},
                       bool commits = true) {
    const auto index = static_cast<std::uint32_t>(description.commands.size());
    description.commands.push_back(command);
    const bool is_match_command = command.kind == end_match;
    if (is_match_command && (requested_serial % 2 == 1) == command.is_undo) ++requested_serial;
    for (const NodeIndex server : servers) {
      get_recorder().record_control_receipt({command.time, server, index, /*is_confirmed=*/true,
                                             is_match_command ? requested_serial : 0});
    }
    if (!is_match_command || !commits || std::ranges::count(servers, origin) == 0) return;
    commit_span(command.time, requested_serial);
    for (const NodeIndex node : {edge, second_edge, player, second_player})
      deliver_span(node, command.time, requested_serial);
  }
  // The span starts with the first chunk that is not published by `now`.
  void commit_span(RunTime now, std::uint32_t serial) {
    const SequenceNumber first = get_sequence((now - 100ms) / chunk_interval);
    get_recorder().record_committed_span({{}, get_sequence(serial), first, serial, now});
  }
  void deliver_span(NodeIndex node, RunTime now, std::uint32_t serial) {
    const IndexRecord span{
        .id = get_sequence(1), .first_sequence = get_sequence(0), .match = {.serial = serial}};
    const IndexUpdate update{
        .signed_records = {sign_record(span, derive_signing_key({})).signed_bytes}};
    if (node < player) {
      get_node(node).record_message(now, Direction::received, get_address(origin),
                                    encode_origin_message(update));
    } else {
      trace_message(node, now, Direction::received, fog,
                    SubscriptionStatus{.index_records = update.signed_records});
    }
  }
  void admit_to_match(RunTime now, std::uint32_t serial, NodeIndex node = player) {
    trace_message(node, now, Direction::received, edge,
                  EdgeStatus{.is_admitted = true, .match = MatchId{.serial = serial}});
    get_node(node).record_notice(now, PlayerNotice::admitted);
  }
  void send_update(RunTime now, std::uint64_t player_id) {
    trace_message(player, now, Direction::sent, edge, PlayerUpdate{.player_id = player_id});
    trace_message(edge, now, Direction::received, player, PlayerUpdate{.player_id = player_id});
  }
  void grant_key(RunTime now, std::uint32_t key_id) {
    trace_message(edge, now, Direction::sent, player,
                  EdgeStatus{.is_admitted = true, .keys = {{.id = key_id}}});
  }
  void report_notice(RunTime now, PlayerNotice notice) {
    get_node(player).record_notice(now, notice);
  }
  void skip_chunks(RunTime now, std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t index = first; index < end; ++index) {
      get_node(player).record_skip(now, get_sequence(index), SkipReason::deadline);
    }
  }
  void skip_chunks_late(RunTime now, std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t index = first; index < end; ++index)
      get_node(player).record_late_skip(now, {}, get_sequence(index), SkipReason::deadline);
  }
  void refuse_chunks(std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t index = first; index < end; ++index) {
      for (const NodeIndex peer : {edge, second_edge}) {
        trace_message(player, 5s, Direction::received, peer,
                      RepairRefusal{.retry_after = 3s, .sequences = {get_sequence(index)}});
      }
    }
  }
  // Chunk 48 is the last that is published by then.
  void end_match_at_5_s() {
    execute_command({5s, end_match});
    play_chunks(player, 45, 49);
    report_notice(5500ms, PlayerNotice::ended);
  }
  void change_account_at_5_s() {
    get_node(player).record_account(1);
    send_update(5s, 2);
    report_notice(5100ms, PlayerNotice::admitted);
  }
  // The player leaves at `now`. Timeliness is left out, because a few skips break it.
  RuleCounts finish_at(RunTime now) {
    get_node(player).record_leave(now);
    get_node(second_player).record_leave(now);
    RuleCounts counts = find_violations();
    std::erase_if(counts, [](const auto& entry) { return entry.first.ends_with("_p99_over_3_s"); });
    return counts;
  }

  std::uint32_t requested_serial = 0;
};

TEST_F(AccessTest, NoChunkIsDueBetweenMatches) {
  end_match_at_5_s();
  execute_command({10s, end_match, /*is_undo=*/true});
  admit_to_match(11s, 2);
  play_chunks(player, 110, 150);
  EXPECT_THAT(finish_at(15200ms), IsEmpty());
}

TEST_F(AccessTest, LastChunksOfAMatchMustBeLogged) {
  execute_command({5s, end_match});
  refuse_chunks(45, 49);
  skip_chunks(7s, 45, 47);
  report_notice(7s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"skip_not_logged", 2}}));
}

TEST_F(AccessTest, LastChunksOfAMatchMayBeLoggedAfterItsEndButOnlyOnce) {
  execute_command({5s, end_match});
  refuse_chunks(45, 49);
  skip_chunks(7s, 45, 47);
  report_notice(7s, PlayerNotice::ended);
  skip_chunks(7500ms, 46, 49);
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"skip_logged_twice", 1}}));
}

TEST_F(AccessTest, LateSkipMustNameAMissingChunkOnce) {
  execute_command({5s, end_match});
  refuse_chunks(45, 49);
  skip_chunks(7s, 45, 47);
  report_notice(7s, PlayerNotice::ended);
  skip_chunks_late(7500ms, 47, 49);
  for (const std::uint32_t index : {44, 46, 48}) skip_chunks_late(7600ms, index, index + 1);
  skip_chunks_late(10s, 70, 71);
  EXPECT_EQ(finish_at(11s), (RuleCounts{{"skip_logged_between_matches", 1},
                                        {"skip_logged_for_played_chunk", 1},
                                        {"skip_logged_twice", 2}}));
}

TEST_F(AccessTest, LateSkipMustHaveBeenRequested) {
  execute_command({5s, end_match});
  report_notice(7s, PlayerNotice::ended);
  skip_chunks_late(7500ms, 45, 49);
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"no_edge_asked", 4}}));
}

TEST_F(AccessTest, EndNeedsTheRecordAtThePlayer) {
  execute_command({5s, end_match}, {origin, edge, second_edge}, /*commits=*/false);
  commit_span(5s, 1);
  deliver_span(edge, 5s, 1);
  play_chunks(player, 45, 49);
  report_notice(5500ms, PlayerNotice::ended);
  EXPECT_EQ(finish_at(6s), (RuleCounts{{"match_ended_without_cause", 1}}));
}

TEST_F(AccessTest, GapDoesNotReplaceTheSkipsAfterTheEndOfAMatch) {
  execute_command({5s, end_match});
  for (const NodeIndex node : {edge, second_edge})
    description.nodes[node].outages.push_back({4500ms, never, OutageKind::partition, Role::origin});
  report_notice(6s, PlayerNotice::gap);
  report_notice(8s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(16s), (RuleCounts{{"skip_not_logged", 4}}));
}

// The edges have end-match from 5 s on, and the origin gets it at 8 s.
class LateRequestTest : public AccessTest {
 protected:
  void SetUp() override {
    AccessTest::SetUp();
    execute_command({5s, end_match}, {edge, second_edge});
    get_recorder().record_control_receipt({8s, origin, 0, /*is_confirmed=*/true, 1});
  }
  void end_match_at(RunTime now) {
    commit_span(now, 1);
    deliver_span(player, now, 1);
    report_notice(now + 500ms, PlayerNotice::ended);
  }
};

TEST_F(LateRequestTest, ChunksBeforeTheRecordAreDue) {
  play_chunks(player, 45, 70);
  end_match_at(8s);
  EXPECT_EQ(finish_at(12s), (RuleCounts{{"skip_not_logged", 9}}));
}

TEST_F(LateRequestTest, NoChunkAfterTheRecordIsPlayed) {
  play_chunks(player, 45, 80);
  end_match_at(8s);
  EXPECT_EQ(finish_at(12s), (RuleCounts{{"played_after_match_end", 1}}));
}

TEST_F(LateRequestTest, LeaderMayTakeOneSecond) {
  play_chunks(player, 45, 89);
  end_match_at(9s);
  EXPECT_THAT(finish_at(12s), IsEmpty());
}

TEST_F(LateRequestTest, LeaderMayTakeNoLonger) {
  play_chunks(player, 45, 90);
  end_match_at(9100ms);
  EXPECT_EQ(finish_at(12s), (RuleCounts{{"match_request_not_committed", 1}}));
}

TEST_F(AccessTest, BoundaryNeedsARequest) {
  execute_command({5s, freeze_joins});
  commit_span(5s, 1);
  EXPECT_EQ(finish_at(5s), (RuleCounts{{"match_boundary_without_request", 1}}));
}

TEST_F(AccessTest, KeySealsTheChunksOfOneSerial) {
  end_match_at_5_s();
  for (const std::uint32_t index : {48, 49})
    get_recorder().record_key_use({.key_id = 7, .sequence = get_sequence(index)});
  EXPECT_EQ(finish_at(6s), (RuleCounts{{"key_crosses_match_boundary", 1}}));
}

TEST_F(AccessTest, TimeOutsideTheRolloutIsNoSkip) {
  execute_command({4s, set_rollout});
  trace_message(player, 4700ms, Direction::received, edge,
                EdgeStatus{.is_admitted = true, .is_outside_rollout = true});
  send_update(4700ms, 2);
  report_notice(4800ms, PlayerNotice::waiting);
  skip_chunks_late(12s, 70, 72);
  EXPECT_EQ(finish_at(13s), (RuleCounts{{"skip_logged_without_session", 2}}));
}

TEST_F(AccessTest, ExitFromTheRolloutNeedsACommand) {
  execute_command({4s, freeze_joins});
  trace_message(player, 4700ms, Direction::received, edge,
                EdgeStatus{.is_admitted = true, .is_outside_rollout = true});
  send_update(4700ms, 2);
  EXPECT_EQ(finish_at(5s), (RuleCounts{{"left_rollout_without_cause", 1}}));
}

// The second player's admission arrives after a break from 5 s to 5.2 s.
class DelayedAdmissionTest : public AccessTest {
 protected:
  RuleCounts run_join(std::uint32_t serial) {
    get_node(second_player).record_join(4s);
    execute_command({5s, end_match});
    execute_command({5200ms, end_match, /*is_undo=*/true});
    get_node(player).record_leave(4700ms);
    admit_to_match(5500ms, serial, second_player);
    play_chunks(second_player, 47, 49, 200ms, 5600ms);
    get_node(second_player).record_notice(6s, PlayerNotice::ended);
    return finish_at(7s);
  }
};

TEST_F(DelayedAdmissionTest, NextMatchIsNotDueAfterAnAdmissionToThePreviousOne) {
  EXPECT_THAT(run_join(0), IsEmpty());
}

TEST_F(DelayedAdmissionTest, NextMatchIsDueAfterAnAdmissionToIt) {
  const RuleCounts counts = run_join(2);
  EXPECT_TRUE(counts.contains("skip_not_logged"));
  EXPECT_TRUE(counts.contains("played_after_match_end"));
}

TEST_F(AccessTest, LastChunksOfAMatchMustBeRequested) {
  execute_command({5s, end_match});
  skip_chunks(7s, 45, 49);
  report_notice(7s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"no_edge_asked", 4}}));
}

TEST_F(AccessTest, NextMatchMustNotLogAChunkOfThePreviousOneAgain) {
  end_match_at_5_s();
  execute_command({10s, end_match, /*is_undo=*/true});
  admit_to_match(11s, 2);
  skip_chunks(11s, 48, 49);
  EXPECT_EQ(finish_at(11100ms), (RuleCounts{{"skip_logged_twice", 1}}));
}

TEST_F(AccessTest, ChunkBetweenMatchesIsNoSkip) {
  end_match_at_5_s();
  skip_chunks(10s, 70, 72);
  EXPECT_EQ(finish_at(11s), (RuleCounts{{"skip_logged_between_matches", 2}}));
}

TEST_F(AccessTest, EndNeedsACommandThatReachedAServer) {
  execute_command({4s, end_match}, {});
  play_chunks(player, 45, end_index);
  report_notice(20s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(21s), (RuleCounts{{"match_ended_without_cause", 1}}));
}

TEST_F(AccessTest, StartMatchEndsAMatchIfItsEndMatchReachedNoServer) {
  execute_command({4s, end_match}, {});
  execute_command({5s, end_match, /*is_undo=*/true});
  play_chunks(player, 45, 49);
  report_notice(5500ms, PlayerNotice::ended);
  EXPECT_THAT(finish_at(6s), IsEmpty());
}

TEST_F(AccessTest, StartMatchDoesNotExplainAnEarlierEnd) {
  execute_command({4s, end_match}, {});
  execute_command({21s, end_match, /*is_undo=*/true});
  play_chunks(player, 45, end_index);
  report_notice(20s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(22s), (RuleCounts{{"match_ended_without_cause", 1}}));
}

TEST_F(AccessTest, StartMatchWithoutEndMatchExplainsNoEnd) {
  execute_command({19s, end_match, /*is_undo=*/true});
  play_chunks(player, 45, end_index);
  report_notice(20s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(21s), (RuleCounts{{"match_ended_without_cause", 1}}));
}

TEST_F(AccessTest, PlayerMayLearnTheEndOfItsMatchAfterADenial) {
  execute_command({5s, revoke_accounts, false, {{player}}});
  execute_command({5s, end_match});
  execute_command({6s, end_match, /*is_undo=*/true});
  report_notice(7s, PlayerNotice::access_denied);
  report_notice(9s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(10s)["match_ended_without_cause"], 0);
}

TEST_F(AccessTest, BreakBeforeTheLastPlayExplainsNoEndAfterADenial) {
  execute_command({1s, end_match});
  execute_command({2s, end_match, /*is_undo=*/true});
  trace_message(player, 3s, Direction::sent, edge,
                PlayerUpdate{.player_id = 1, .match = MatchId{.serial = 2}});
  play_chunks(player, 45, 100);
  execute_command({10s, revoke_accounts, false, {{player}}});
  report_notice(10500ms, PlayerNotice::access_denied);
  report_notice(12s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(13s)["match_ended_without_cause"], 1);
}

TEST_F(AccessTest, PlayerMustStopAfterTheEndOfItsMatch) {
  execute_command({5s, end_match});
  play_chunks(player, 45, 52);
  EXPECT_EQ(finish_at(11s), (RuleCounts{{"played_after_match_end", 3}}));
}

TEST_F(AccessTest, NobodyIsAdmittedBetweenMatches) {
  end_match_at_5_s();
  admit_player(second_player, 7s);
  EXPECT_EQ(finish_at(7100ms), (RuleCounts{{"admitted_after_match_end", 1}}));
}

TEST_F(AccessTest, PlayerMustAskForTheNextMatch) {
  end_match_at_5_s();
  execute_command({6s, end_match, /*is_undo=*/true});
  EXPECT_EQ(finish_at(22s), (RuleCounts{{"next_match_not_joined", 1}}));
}

TEST_F(AccessTest, RevocationJustifiesOnlyTheDenialOfItsAccount) {
  execute_command({5s, revoke_accounts, false, {{player}}});
  report_notice(5500ms, PlayerNotice::access_denied);
  get_node(second_player).record_join(6s);
  get_node(second_player).record_notice(6100ms, PlayerNotice::access_denied);
  EXPECT_EQ(finish_at(10s), (RuleCounts{{"denied_without_cause", 1}}));
}

TEST_F(AccessTest, RestoredAccountMustNotBeDenied) {
  execute_command({5s, revoke_accounts, false, {{second_player}}});
  execute_command({5100ms, revoke_accounts, true, {{second_player}}});
  get_node(second_player).record_join(5200ms);
  get_node(second_player).record_notice(5300ms, PlayerNotice::access_denied);
  EXPECT_EQ(finish_at(5400ms), (RuleCounts{{"denied_without_cause", 1}}));
}

TEST_F(AccessTest, RevokedAccountMustStop) {
  execute_command({5s, revoke_accounts, false, {{player}}});
  play_chunks(player, 45, 102);
  EXPECT_EQ(finish_at(11s), (RuleCounts{{"revoked_account_played", 2}}));
}

TEST_F(AccessTest, RevokedAccountGetsNoKeyAfterOneSecond) {
  execute_command({5s, revoke_accounts, false, {{player}}});
  grant_key(5900ms, 7);
  grant_key(6100ms, 7);
  EXPECT_EQ(finish_at(6200ms), (RuleCounts{{"revoked_account_got_key", 1}}));
}

TEST_F(AccessTest, EdgeThatLostItsDiskHasTenSecondsToGetARevocation) {
  execute_command({5s, revoke_accounts, false, {{player}}});
  get_recorder().record_disk_loss({6s, edge});
  grant_key(16900ms, 7);
  grant_key(17100ms, 7);
  EXPECT_EQ(finish_at(6s), (RuleCounts{{"revoked_account_got_key", 1}}));
}

TEST_F(AccessTest, ViewerOfAnEarlierMatchGetsNoKeyThatIsUsedLater) {
  description.token_expiry_times[{player}] = 3s;
  end_match_at_5_s();
  grant_key(4s, 7);
  grant_key(4s, 8);
  get_recorder().record_key_use({.key_id = 7, .sequence = get_sequence(48)});
  get_recorder().record_key_use({.key_id = 8, .sequence = get_sequence(49)});
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"expired_account_got_key", 1}}));
}

TEST_F(AccessTest, ViewerOfAnEarlierMatchDoesNotPlayTheNext) {
  description.token_expiry_times[{player}] = 8s;
  end_match_at_5_s();
  execute_command({10s, end_match, /*is_undo=*/true});
  play_chunks(player, 110, 112);
  EXPECT_EQ(finish_at(11400ms), (RuleCounts{{"expired_account_played", 2}}));
}

TEST_F(AccessTest, ExpiryInterruptsNoMatch) {
  description.token_expiry_times[{player}] = 3s;
  report_notice(4700ms, PlayerNotice::access_denied);
  EXPECT_EQ(finish_at(5s), (RuleCounts{{"session_ended", 1}}));
}

TEST_F(AccessTest, RevokedFogNodeIsNeitherAssignedNorFed) {
  execute_command({5s, revoke_nodes, false, {{fog}}});
  for (const RunTime time : {5500ms, 7000ms, 11000ms}) {
    for (const NodeIndex node : {fog, second_fog}) {
      trace_message(scheduler, time, Direction::sent, player,
                    Assignment{.grants = {{.address = get_address(node)}}});
      get_node(edge).record_send(time, node, create_feed_stripe(50, 0), 100);
    }
  }
  EXPECT_EQ(finish_at(5s), (RuleCounts{{"revoked_node_assigned", 2}, {"revoked_node_fed", 1}}));
}

TEST_F(AccessTest, OnlyARestartIsAdmittedWhileJoinsAreFrozen) {
  grant_key(0s, 7);
  execute_command({4s, freeze_joins});
  get_node(player).record_leave(5s);
  admit_player(player, 6s);
  admit_player(second_player, 6s);
  EXPECT_EQ(finish_at(6100ms), (RuleCounts{{"admitted_while_frozen", 1}}));
}

TEST_F(AccessTest, RestartAfterAChangeOfAccountIsAdmittedWhileJoinsAreFrozen) {
  grant_key(0s, 7);
  change_account_at_5_s();
  grant_key(5100ms, 7);
  execute_command({5200ms, freeze_joins});
  get_node(player).record_leave(5300ms);
  admit_player(player, 6s);
  EXPECT_THAT(finish_at(6100ms), IsEmpty());
}

TEST_F(AccessTest, RestartWithinTheGracePeriodMustBeAdmitted) {
  description.do_restarts_keep_admission = true;
  get_node(player).record_leave(5s);
  get_node(player).record_join(6s);
  report_notice(6100ms, PlayerNotice::waiting);
  EXPECT_EQ(finish_at(17s), (RuleCounts{{"restart_lost_admission", 1}}));
}

TEST_F(AccessTest, ChunksBetweenTwoAccountsNeedNoRequest) {
  change_account_at_5_s();
  play_chunks(player, 50, 70);
  skip_chunks_late(7200ms, 45, 50);
  EXPECT_THAT(finish_at(7200ms), IsEmpty());
  EXPECT_EQ(json["excused"]["skips_between_accounts"], 5);
}

TEST_F(AccessTest, ChunksBetweenTwoAccountsAreNotDueIfThePlayerExitsBeforeItLogsThem) {
  change_account_at_5_s();
  play_chunks(player, 50, 70);
  EXPECT_THAT(finish_at(7200ms), IsEmpty());
  EXPECT_EQ(json["chunks"]["skipped"], 0);
}

TEST_F(AccessTest, ChunksBetweenTwoAccountsMustNotBeSkippedEarly) {
  change_account_at_5_s();
  skip_chunks(5200ms, 45, 50);
  play_chunks(player, 50, 60);
  EXPECT_EQ(finish_at(6200ms), (RuleCounts{{"skip_before_deadline", 5}}));
}

TEST_F(AccessTest, NewAccountMustRequestTheChunksAfterItsFirstOne) {
  change_account_at_5_s();
  play_chunks(player, 50, 51);
  skip_chunks_late(7100ms, 45, 50);
  skip_chunks(7100ms, 51, 52);
  EXPECT_EQ(finish_at(7100ms), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(AccessTest, NoChunkIsSkippedEarlyAfterAChangeOfAccountAndAnAbsence) {
  description.grace_period = 3s;
  description.nodes[player].outages = {{5300ms, 10s, OutageKind::pause}};
  const auto count_early_skips = [&](bool has_played) {
    change_account_at_5_s();
    const auto exchange_update = [&](RunTime now) {
      trace_message(player, now, Direction::sent, edge,
                    PlayerUpdate{.send_time = now, .player_id = 2});
      trace_message(player, now + path_rtt, Direction::received, edge,
                    EdgeStatus{.echoed_send_time = now, .is_admitted = true});
    };
    exchange_update(5100ms);
    if (has_played) play_chunks(player, 45, 46, 700ms);
    exchange_update(10s);
    report_notice(10s + path_rtt, PlayerNotice::admitted);
    skip_chunks(10200ms, has_played ? 46 : 45, 100);
    play_chunks(player, 100, 101);
    return finish_at(10300ms)["skip_before_deadline"];
  };
  EXPECT_GT(count_early_skips(false), 0);
  SetUp();
  EXPECT_GT(count_early_skips(true), 0);
}

TEST_F(AccessTest, ChunksBetweenTwoAccountsMustBeLogged) {
  change_account_at_5_s();
  play_chunks(player, 50, 78);
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"skip_not_logged", 5}}));
}

TEST_F(AccessTest, OnlyItsOwnSubscriptionsDeliverToANewAccount) {
  const auto subscribe = [&](RunTime now, std::uint32_t first_serial) {
    for (std::uint8_t id = 1; id <= data_stripe_count; ++id) {
      trace_message(player, now, Direction::sent, fog,
                    SubscriptionUpdate{.session_id = id,
                                       .ticket = Ticket{first_serial + id, get_parity_index(id)}});
    }
  };
  const auto deliver_chunk = [&](std::uint32_t index) {
    for (std::uint8_t id = 1; id <= data_stripe_count; ++id)
      get_node(player).record_receive(5500ms, fog, create_fog_stripe(index, id));
  };
  subscribe(4s, 0);
  change_account_at_5_s();
  play_chunks(player, 50, 52);
  deliver_chunk(52);
  subscribe(5500ms, 100);
  deliver_chunk(53);
  refuse_chunks(52, 54);
  skip_chunks_late(7300ms, 45, 50);
  skip_chunks(7300ms, 52, 54);
  EXPECT_EQ(finish_at(7300ms), (RuleCounts{{"decodable_chunk_skipped", 1}}));
}

TEST_F(AccessTest, NewAccountMustNotPlayAChunkAgain) {
  change_account_at_5_s();
  play_chunks(player, 44, 60, 200ms, 5200ms);
  EXPECT_EQ(finish_at(6200ms), (RuleCounts{{"sequence_not_increasing", 1}}));
}

}  // namespace
}  // namespace fogrelay::checker
