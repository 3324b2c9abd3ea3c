// Plants a violation of each promise that has no file of its own, and the permitted cases next to
// it.
#include "scripted_run.h"

namespace fogrelay::checker {
namespace {

using testing::IsEmpty;
using PromiseTest = ScriptedRun;

TEST_F(PromiseTest, IntegrityDetectsOneFlippedBitAfterAnIdenticalCopyWasVerified) {
  shard_count = 1;
  admit_player(player);
  admit_player(second_player);
  play_chunks(player, 0, end_index);
  play_chunks(second_player, 0, end_index - 1);
  Bytes payload = get_payload(end_index - 1);
  payload.back() ^= 1;
  play_payload(second_player, 19900ms, get_sequence(end_index - 1), payload);
  EXPECT_EQ(find_violations(), (RuleCounts{{"played_foreign_bytes", 1}}));
}

TEST_F(PromiseTest, IntegrityDetectsAnotherChunksBytesAndTruncation) {
  publish_chunks();
  admit_player(player);
  play_chunks(player, 0, 50);
  play_payload(player, 5200ms, get_sequence(50), get_payload(49));
  Bytes truncated = get_payload(51);
  truncated.pop_back();
  play_payload(player, 5300ms, get_sequence(51), truncated);
  play_payload(player, 5400ms, get_sequence(52), {});
  play_chunks(player, 53, end_index);
  EXPECT_EQ(find_violations(), (RuleCounts{{"played_other_chunk", 3}}));
}

TEST_F(PromiseTest, IntegrityDetectsAReplayThatEveryPlayerAccepts) {
  admit_player(player);
  play_chunks(player, 0, 50);
  play_payload(player, 5200ms, get_sequence(50), get_payload(49));
  play_chunks(player, 51, end_index);
  EXPECT_EQ(find_violations(), (RuleCounts{{"chunk_repeats_input", 1}}));
}

TEST_F(PromiseTest, OrderDetectsARepeatedChunk) {
  admit_player(player);
  play_chunks(player, 0, 50);
  play_chunks(player, 49, end_index);
  EXPECT_EQ(find_violations(), (RuleCounts{{"sequence_not_increasing", 1}}));
}

TEST_F(PromiseTest, OrderHoldsAcrossSessionsButNotAcrossProcesses) {
  const auto replay_chunks = [&](bool restarts) {
    admit_player(player);
    play_chunks(player, 0, 50);
    if (restarts) get_node(player).record_leave(5100ms);
    admit_player(player, 5200ms);
    play_chunks(player, 45, end_index, 200ms, 5200ms);
    return find_violations();
  };
  EXPECT_EQ(replay_chunks(false), (RuleCounts{{"sequence_not_increasing", 5}}));
  EXPECT_THAT(replay_chunks(true), IsEmpty());
}

TEST_F(PromiseTest, TimelinessDetectsOneBadWindowInAGoodRun) {
  admit_player(player);
  play_chunks(player, 0, 100);
  play_chunks(player, 100, end_index, 200ms, get_t0(100) + 3001ms);
  EXPECT_EQ(find_violations(), (RuleCounts{{"window_p99_over_3_s", 5}}));
  EXPECT_EQ(json["delay_ms"]["worst_window_p99"], 3001);
}

TEST_F(PromiseTest, TimelinessAllowsExactlyThreeSecondsButCountsThemAsLate) {
  admit_player(player);
  play_chunks(player, 0, 100);
  play_chunks(player, 100, end_index, 200ms, get_t0(100) + 3s);
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_DOUBLE_EQ(json["on_time_fraction"], 188.0 / 198);
  EXPECT_EQ(json["players"]["carried"], 0);
}

TEST_F(PromiseTest, TimelinessDetectsAStallOfAllPlayersFromTheEdgesAnnouncements) {
  admit_player(player);
  play_chunks(player, 0, 100);
  for (std::uint32_t index = 0; index < end_index; index += 3) {
    trace_message(edge, get_t0(index) + 110ms, Direction::sent, fog,
                  FeedStatus{.latest_sequence = get_sequence(index)});
  }
  EXPECT_THAT(find_violations("timeliness"), testing::SizeIs(2));
  EXPECT_TRUE(json["delay_ms"]["p99"].is_null());
  EXPECT_EQ(json["origin_gap_ms"], 0);
}

TEST_F(PromiseTest, DurabilityDetectsALostAndAnAlteredChunk) {
  admit_player(player);
  play_chunks(player, 0, end_index);
  get_recorder().record_origin_outage(origin, {5s, 6s}, false);
  get_recorder().record_audit(7s);
  for (std::uint32_t index = 1; index < 70; ++index) {
    get_recorder().record_fetched_chunk(7s, get_sequence(index),
                                        get_payload(index == 9 ? 8 : index));
  }
  EXPECT_EQ(find_violations(), (RuleCounts{{"chunk_lost", 1}, {"fetched_chunk_differs", 1}}));
}

TEST_F(PromiseTest, DurabilityDetectsAReusedSequenceNumber) {
  publish_chunks();
  get_recorder().record_published_chunk(19s, get_sequence(3), get_payload(189));
  EXPECT_EQ(find_violations(), (RuleCounts{{"sequence_reused", 1}}));
}

TEST_F(PromiseTest, DurabilityExcusesALostDiskOnlyWithoutReplicas) {
  const auto lose_disk = [&] {
    admit_player(player);
    play_chunks(player, 0, end_index);
    get_recorder().record_origin_outage(origin, {19750ms, 19800ms}, true);
    get_recorder().record_audit(19900ms);
    return find_violations();
  };
  EXPECT_THAT(lose_disk(), IsEmpty());
  description.nodes.insert(description.nodes.end(), 2, {Role::origin});
  EXPECT_EQ(lose_disk(), (RuleCounts{{"chunk_lost", 197}}));
}

TEST_F(PromiseTest, OriginCrashWithoutAuditMakesTheRunInvalid) {
  get_recorder().record_origin_outage(origin, {5s, 6s}, false);
  EXPECT_THAT(finish_run()["invalid_reason"], testing::HasSubstr("no durability audit"));
  EXPECT_FALSE(report.is_passed);
}

TEST_F(PromiseTest, DeadAssignmentCountsOnlyFromFiveSecondsAfterAFreezeUntilItsEnd) {
  description.nodes[fog].outages = {{2s, 6s, OutageKind::pause}, {5s, 12s, OutageKind::crash}};
  for (const RunTime now : {1000ms, 7000ms, 7001ms, 11999ms, 12000ms}) {
    trace_message(scheduler, now, Direction::sent, player,
                  Assignment{.grants = {{.address = get_address(second_fog)},
                                        {.address = get_address(fog), .is_revocable = true}}});
  }
  EXPECT_EQ(find_violations(), (RuleCounts{{"scheduler_named_dead_node", 2}}));
}

TEST_F(PromiseTest, DeadAssignmentDetectsANewSubscriptionButNoRetry) {
  description.nodes[fog].outages = {{2s}};
  admit_player(player);
  for (const RunTime now : {6900ms, 7100ms}) {
    trace_message(player, now, Direction::sent, fog, SubscriptionUpdate{.ticket = Ticket{1}});
  }
  trace_message(player, 8s, Direction::sent, fog, SubscriptionUpdate{.ticket = Ticket{2}});
  EXPECT_EQ(find_violations(), (RuleCounts{{"player_subscribed_to_dead_node", 1}}));
}

TEST_F(PromiseTest, HopCountDetectsEveryPathButTheTwoPermitted) {
  send_stripe(edge, 1s, player);
  send_stripe(edge, 1s, fog);
  send_stripe(fog, 1s, player);
  EXPECT_THAT(find_violations(), IsEmpty());
  send_stripe(fog, 1s, second_fog);
  send_stripe(player, 1s, second_player);
  send_stripe(edge, 1s, second_edge);
  send_stripe(origin, 1s, player);
  get_node(fog).record_send(1s, second_fog, Bytes{0x14}, 1000);
  EXPECT_EQ(find_violations(), (RuleCounts{{"forbidden_hop", 5}}));
}

TEST_F(PromiseTest, RateCapDetectsOneControlByteTooManyAcrossASecondBoundary) {
  for (const NodeIndex node : {fog, second_fog}) {
    send_stripe(node, 1500ms, player, 505'000);
    send_stripe(node, 2499ms, player, 505'000);
  }
  get_node(fog).record_send(2500ms - 1us, scheduler, Bytes{0x14}, 1);
  get_node(second_fog).record_send(2500ms, scheduler, Bytes{0x14}, 1);
  EXPECT_EQ(find_violations(), (RuleCounts{{"upload_exceeded", 1}}));
  EXPECT_EQ(json["violation_details"][0]["examples"][0]["node"], fog);
}

}  // namespace
}  // namespace fogrelay::checker
