// The rules for access and for match ends.
#include "scripted_run.h"
#include "wire/index_query.h"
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
    admit_player(player);
    send_update(0s, 1);
    play_chunks(player, 0, 45);
  }

  void execute_command(const ControlCommand& command, const std::vector<NodeIndex>& servers = {
                                                          origin, edge, second_edge, scheduler}) {
    const auto index = static_cast<std::uint32_t>(description.commands.size());
    description.commands.push_back(command);
    for (const NodeIndex server : servers) {
      get_recorder().record_control_receipt({command.time, server, index, /*is_confirmed=*/true});
    }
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
  // The origin gets end-match only at `origin_time`, together with start-match.
  void end_and_start_match(RunTime origin_time) {
    execute_command({5s, end_match}, {edge, second_edge, scheduler});
    execute_command({6s, end_match, /*is_undo=*/true}, {edge, second_edge, scheduler});
    for (const std::uint32_t index : {0, 1})
      get_recorder().record_control_receipt({origin_time, origin, index, /*is_confirmed=*/true});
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
};

TEST_F(AccessTest, NoChunkIsDueBetweenMatches) {
  end_match_at_5_s();
  execute_command({10s, end_match, /*is_undo=*/true});
  report_notice(11s, PlayerNotice::admitted);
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

// The player reports a gap and the end of its match, whose chunks 45 to 48 it has not heard of. The
// first edge reaches no origin until 11 s, and the second never does. The player sends nothing.
class UnknownMatchEndTest : public AccessTest {
 protected:
  void SetUp() override {
    AccessTest::SetUp();
    execute_command({5s, end_match});
    for (const NodeIndex node : {edge, second_edge}) {
      description.nodes[node].outages.push_back({.start = 4500ms,
                                                 .end = node == edge ? 11s : never,
                                                 .kind = OutageKind::partition,
                                                 .from_role = Role::origin});
    }
    report_notice(6s, PlayerNotice::gap);
    report_notice(8s, PlayerNotice::ended);
  }
  // The span of the match, and that of the break.
  static IndexUpdate make_index_update() {
    const SigningKey key = derive_signing_key({});
    const IndexRecord match{.id = get_sequence(1), .first_sequence = get_sequence(0)};
    const IndexRecord end{.id = get_sequence(2),
                          .previous_id = match.id,
                          .first_sequence = get_sequence(49),
                          .predecessor = get_sequence(48),
                          .match = {.serial = 1}};
    return {.signed_records = {sign_record(end, key).signed_bytes,
                               sign_record(match, key).signed_bytes}};
  }
  void deliver_records(NodeIndex node, RunTime now) {
    get_node(node).record_message(now, Direction::received, get_address(origin),
                                  encode_origin_message(make_index_update()));
  }
  static inline const RuleCounts unlogged_skips{{"skip_not_logged", 4}};
};

TEST_F(UnknownMatchEndTest, GapIsTheLogIfNoEdgeHadTheRecordInTime) {
  deliver_records(edge, 11s);
  EXPECT_THAT(finish_at(16s), IsEmpty());
}

TEST_F(UnknownMatchEndTest, PlayerMustFetchTheRecordFromAnEdgeThatHasIt) {
  deliver_records(edge, 11s);
  EXPECT_EQ(finish_at(17s), unlogged_skips);
}

TEST_F(UnknownMatchEndTest, EdgeWithoutAFaultMustHaveTheRecord) {
  description.nodes[edge].outages.clear();
  EXPECT_EQ(finish_at(14s), unlogged_skips);
}

TEST_F(UnknownMatchEndTest, EdgeMustHaveTheRecordAfterItsRecovery) {
  EXPECT_EQ(finish_at(28500ms), unlogged_skips);
}

TEST_F(UnknownMatchEndTest, LostQueryExcusesOnlyItsOwnPeriod) {
  deliver_records(edge, 11s);
  lose_packet(player, 12s, edge, PacketType::index_query);
  EXPECT_EQ(finish_at(21s), unlogged_skips);
}

TEST_F(UnknownMatchEndTest, GapIsTheLogIfQueriesAreLost) {
  deliver_records(edge, 11s);
  lose_packet(player, 12s, edge, PacketType::index_query);
  EXPECT_THAT(finish_at(20s), IsEmpty());
}

TEST_F(UnknownMatchEndTest, GapIsTheLogIfTheEdgeWithTheRecordIsUnreachable) {
  description.nodes[edge].outages.push_back(
      {.start = 13s, .end = never, .kind = OutageKind::crash});
  deliver_records(edge, 11s);
  EXPECT_THAT(finish_at(21s), IsEmpty());
}

TEST_F(UnknownMatchEndTest, PlayerThatReceivesTheRecordMustLogTheChunks) {
  trace_message(player, 11s, Direction::received, edge,
                EdgeStatus{.index_updates = {make_index_update()}});
  EXPECT_EQ(finish_at(12100ms), unlogged_skips);
}

// The origin is cut off from all roles at end-match, and the player logs chunk 70 of the break.
class IsolatedOriginTest : public AccessTest {
 protected:
  bool is_skip_between_matches(const std::vector<NodeIndex>& servers) {
    for (const NodeIndex node : {origin, second_edge})
      description.nodes[node].outages.push_back({4s, 9s, OutageKind::partition});
    execute_command({5s, end_match}, servers);
    play_chunks(player, 45, 49);
    skip_chunks(10s, 70, 71);
    return finish_at(10s).contains("skip_logged_between_matches");
  }
};

TEST_F(IsolatedOriginTest, ChunkOfTheBreakIsNoSkipIfEveryEdgeHasTheControl) {
  EXPECT_TRUE(is_skip_between_matches({edge, second_edge}));
}

TEST_F(IsolatedOriginTest, EdgeThatReturnsWithoutTheControlMayNameAChunkOfTheBreak) {
  EXPECT_FALSE(is_skip_between_matches({edge}));
}

TEST_F(AccessTest, UnknownEndOfAMatchNeedsAGapNotice) {
  execute_command({5s, end_match});
  report_notice(8s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(9s), (RuleCounts{{"skip_not_logged", 4}}));
}

TEST_F(AccessTest, GapDoesNotReplaceTheSkipsOfNamedChunksAtTheEndOfAMatch) {
  execute_command({5s, end_match});
  trace_message(player, 4900ms, Direction::received, edge,
                EdgeStatus{.is_admitted = true, .latest_sequence = get_sequence(46)});
  report_notice(6s, PlayerNotice::gap);
  report_notice(8s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(9s), (RuleCounts{{"skip_not_logged", 2}}));
}

// The second player's admission arrives after a break from 5 s to 5.2 s.
class DelayedAdmissionTest : public AccessTest {
 protected:
  RuleCounts run_join(RunTime acceptance_time) {
    execute_command({5s, end_match});
    execute_command({5200ms, end_match, /*is_undo=*/true});
    get_node(player).record_leave(4700ms);
    get_node(second_player).record_join(4s);
    const PlayerUpdate update{.player_id = 2};
    const EdgeStatus status{.is_admitted = true};
    trace_message(second_player, 4s, Direction::sent, edge, update);
    trace_message(edge, acceptance_time, Direction::received, second_player, update);
    trace_message(edge, acceptance_time, Direction::sent, second_player, status);
    trace_message(second_player, 5500ms, Direction::received, edge, status);
    play_chunks(second_player, 47, 49, 200ms, 5600ms);
    get_node(second_player).record_notice(6s, PlayerNotice::ended);
    return finish_at(7s);
  }
};

TEST_F(DelayedAdmissionTest, NextMatchIsNotDueAfterAnAdmissionToThePreviousOne) {
  EXPECT_THAT(run_join(/*acceptance_time=*/4800ms), IsEmpty());
}

TEST_F(DelayedAdmissionTest, NextMatchIsDueAfterAnAdmissionToIt) {
  EXPECT_TRUE(run_join(/*acceptance_time=*/5400ms).contains("skip_not_logged"));
}

TEST_F(AccessTest, NextMatchIsNotDueAfterAChunkThatPrecedesTheEndAtTheOrigin) {
  end_and_start_match(/*origin_time=*/8s);
  play_chunks(player, 45, 79);
  EXPECT_THAT(finish_at(14s), IsEmpty());
}

TEST_F(AccessTest, NextMatchIsDueAfterAChunkThatFollowsTheEndAtTheOrigin) {
  end_and_start_match(/*origin_time=*/7s);
  play_chunks(player, 45, 79);
  EXPECT_EQ(finish_at(14s), (RuleCounts{{"skip_not_logged", 30}}));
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
  report_notice(11s, PlayerNotice::admitted);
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
  play_chunks(player, 45, 100);
  execute_command({10s, revoke_accounts, false, {{player}}});
  report_notice(10500ms, PlayerNotice::access_denied);
  report_notice(12s, PlayerNotice::ended);
  EXPECT_EQ(finish_at(13s)["match_ended_without_cause"], 1);
}

TEST_F(AccessTest, PlayerMustStopAfterTheEndOfItsMatch) {
  execute_command({5s, end_match});
  play_chunks(player, 45, 103);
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
  get_recorder().record_key_use({.key_id = 7, .time = 5s});
  get_recorder().record_key_use({.key_id = 8, .time = 7s});
  EXPECT_EQ(finish_at(8s), (RuleCounts{{"expired_account_got_key", 1}}));
}

TEST_F(AccessTest, UseOfAKeyIsExcusedOnlyWhileTheOriginIsCutOffFromEveryRole) {
  description.token_expiry_times[{player}] = 3s;
  description.nodes[origin].outages = {{5500ms, 12s, OutageKind::partition},
                                       {12s, never, OutageKind::partition, Role::edge}};
  end_match_at_5_s();
  for (const auto& [key_id, time] : {std::pair{7U, 7s}, {8U, 11s}, {9U, 15s}}) {
    grant_key(4s, key_id);
    get_recorder().record_key_use({.key_id = key_id, .time = time});
  }
  EXPECT_EQ(finish_at(8s)["expired_account_got_key"], 2);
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

TEST_F(AccessTest, ChunksBetweenTwoAccountsMayBeSkipped) {
  change_account_at_5_s();
  skip_chunks(5200ms, 45, 50);
  play_chunks(player, 50, 60);
  EXPECT_THAT(finish_at(6200ms), IsEmpty());
  EXPECT_EQ(json["excused"]["skips_between_accounts"], 5);
}

TEST_F(AccessTest, NewAccountMustNotSkipEarlyAfterItsFirstChunk) {
  change_account_at_5_s();
  skip_chunks(5200ms, 45, 50);
  play_chunks(player, 50, 51);
  skip_chunks(5300ms, 51, 52);
  EXPECT_EQ(finish_at(5400ms)["skip_before_deadline"], 1);
}

TEST_F(AccessTest, ChunksBeforeTheNewAccountsFirstOneMayBeSkippedAfterAnAbsence) {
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
  EXPECT_EQ(count_early_skips(false), 0);
  SetUp();
  EXPECT_GT(count_early_skips(true), 0);
}

TEST_F(AccessTest, ChunksBetweenTwoAccountsMustBeLogged) {
  change_account_at_5_s();
  play_chunks(player, 50, 60);
  EXPECT_EQ(finish_at(6200ms), (RuleCounts{{"skip_not_logged", 5}}));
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
  skip_chunks(5200ms, 45, 50);
  play_chunks(player, 50, 52);
  deliver_chunk(52);
  subscribe(5500ms, 100);
  deliver_chunk(53);
  refuse_chunks(52, 54);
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
