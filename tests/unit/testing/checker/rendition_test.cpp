#include "scripted_run.h"
#include "testing/checker/session_record.h"

namespace fogrelay::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Track 1 has half the rate of track 0, so its chunk n covers chunks 2n and 2n + 1 of track 0.
// Each second starts with a keyframe.
class RenditionTest : public ScriptedRun {
 protected:
  static constexpr TrackId high{0}, low{1};
  static constexpr RunTime end_time = 59800ms;

  RenditionTest() {
    description.duration = 60s;
    description.lower_rendition_rates = {{40'000}};
    description.get_input_time = description.get_capture_time = get_time;
    description.is_keyframe_start = [](std::uint64_t offset) {
      return get_time(offset) % 1s == 0s;
    };
    description.nodes[player].true_cap = description.nodes[second_player].true_cap = {1'000'000};
  }

  static Duration get_interval(TrackId track) { return chunk_interval * (1 + track.value); }
  static RunTime get_time(std::uint64_t offset) {
    const TrackId track{static_cast<std::uint16_t>(get_rendition(offset))};
    return get_interval(track) * ((offset - get_rendition_offset(track.value)) / chunk_size);
  }
  [[nodiscard]] SequenceNumber get_track_sequence(TrackId track, RunTime time) const {
    if (track == high && time >= outage_.end) time -= outage_.end - outage_.start;
    return get_sequence(time / get_interval(track));
  }
  [[nodiscard]] Bytes get_track_payload(TrackId track, RunTime time) const {
    Bytes payload(chunk_size);
    fill_payload(description.seed,
                 get_rendition_offset(track.value) + time / get_interval(track) * chunk_size,
                 payload);
    return payload;
  }

  // The input of the high track is missing in `outage`.
  void start_run(Period outage = {}, Duration input_delay = {}) {
    outage_ = outage;
    if (outage.end > outage.start)
      get_recorder().record_input_outage(origin, high, outage.start + input_delay, outage.end);
    for (const TrackId track : {high, low}) {
      for (RunTime time{}; time < end_time; time += get_interval(track)) {
        if (track == high && outage.start <= time && time < outage.end) continue;
        const SequenceNumber sequence = get_track_sequence(track, time);
        get_recorder().record_published_chunk(time + 210ms, sequence,
                                              get_track_payload(track, time), track);
        trace_message(track == high ? edge : second_edge, time + 210ms, Direction::sent, fog,
                      FeedStatus{.other_tracks = {{track, sequence}}});
      }
    }
    admit_player(player);
  }
  // Plays the stream's timeline from `start` to `end`.
  void play_track(TrackId track, RunTime start, RunTime end, NodeIndex node = player) {
    for (RunTime time = start; time < end; time += get_interval(track)) {
      const Bytes payload = get_track_payload(track, time);
      get_node(node).record_play(
          time + 300ms,
          {.sequence = get_track_sequence(track, time), .payload = payload, .track_id = track});
    }
  }
  void join_second_player(TrackId track, RunTime time) {
    admit_player(second_player, time);
    play_track(track, time, end_time, second_player);
  }
  void refuse_chunk(TrackId track, SequenceNumber sequence, RunTime now) {
    for (const NodeIndex peer : {edge, second_edge}) {
      trace_message(player, now, Direction::received, peer,
                    RepairRefusal{.retry_after = 3s, .sequences = {sequence}, .track_id = track});
    }
  }
  RuleCounts find_liveness_rules() {
    json = finish_run();
    RuleCounts counts;
    for (const auto& rule : json["liveness"]["violation_details"])
      counts[rule["rule"]] = rule["count"];
    return counts;
  }
  // The high track stops from 10 s to `resume_time`, and the player is on the low one from 12 s to
  // 27 s.
  void leave_stopped_track(RunTime resume_time, bool reports_gap) {
    start_run({10s, resume_time});
    play_track(high, 0s, 10s);
    if (reports_gap) get_node(player).record_notice(12s, PlayerNotice::gap);
    play_track(low, 12s, 27s);
    play_track(high, 27s, end_time);
  }
  // The fog node is down from 9 s to 20 s, and the player moves down at 10 s.
  void lower_in_a_cut() {
    description.nodes[fog].outages = {{9s, 20s}};
    description.faults = {{9s, 20s}};
    start_run();
    play_track(high, 0s, 10s);
    refuse_chunk(high, get_sequence(100), 10200ms);
  }

 private:
  Period outage_;
};

TEST_F(RenditionTest, RaisingAndRevokingBreakNoRule) {
  description.last_join_end = 10s;
  start_run();
  play_track(low, 0s, 10s);
  play_track(high, 10s, 20s);
  play_track(low, 20s, end_time);
  admit_player(second_player);
  play_track(low, 0s, end_time, second_player);
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(json["carried_by_rendition"], "[1, 1]"_json);
  EXPECT_EQ(json["mean_bitrate_kbps"], 60);
  EXPECT_EQ(json["rendition_switches"], 2);
  EXPECT_EQ(json["timeline"][30]["carried_by_rendition"], "[0, 2]"_json);
  EXPECT_EQ(json["liveness"]["violations"], 0);
}

TEST_F(RenditionTest, DetectsBytesOfAnotherTrack) {
  start_run();
  const Bytes payload = get_track_payload(high, 0s);
  get_node(player).record_play(300ms,
                               {.sequence = get_sequence(0), .payload = payload, .track_id = low});
  play_track(low, 200ms, end_time);
  get_node(player).record_rendition(end_time + 100ms, TrackId{2});
  EXPECT_EQ(find_violations(),
            (RuleCounts{{"played_foreign_bytes", 1}, {"played_unknown_track", 1}}));
}

TEST_F(RenditionTest, DetectsASwitchBetweenKeyframes) {
  start_run();
  play_track(low, 0s, 10400ms);
  play_track(high, 10400ms, end_time);
  EXPECT_EQ(find_violations(), (RuleCounts{{"switch_not_at_keyframe", 1}}));
}

TEST_F(RenditionTest, DetectsAMomentThatIsPlayedInBothTracks) {
  start_run();
  play_track(low, 0s, 10200ms);
  play_track(high, 10s, end_time);
  EXPECT_EQ(find_violations(), (RuleCounts{{"moment_played_twice", 1}}));
}

TEST_F(RenditionTest, DetectsAnUnloggedOmissionAtASwitch) {
  start_run();
  play_track(low, 0s, 9400ms);
  play_track(high, 10s, end_time);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 3}}));
  EXPECT_EQ(json["gap_ms"]["max"], 600);
}

TEST_F(RenditionTest, ALoggedGapMaySpanASwitch) {
  start_run();
  play_track(low, 0s, 9800ms);
  refuse_chunk(low, get_sequence(49), 10s);
  refuse_chunk(high, get_sequence(100), 10300ms);
  get_node(player).record_skip(11800ms, get_sequence(49), SkipReason::refused);
  get_node(player).record_rendition(12s, high);
  get_node(player).record_skip(12s, get_sequence(100), SkipReason::refused);
  get_node(player).record_leave(12s);
  EXPECT_THAT(find_violations("skip"), IsEmpty());
  EXPECT_EQ(json["gap_ms"]["max"], 300);
}

TEST_F(RenditionTest, ARefusalCoversNoChunkOfAnotherTrack) {
  start_run();
  play_track(low, 0s, 9800ms);
  refuse_chunk(high, get_sequence(49), 10s);
  get_node(player).record_skip(11800ms, get_sequence(49), SkipReason::refused);
  get_node(player).record_leave(11800ms);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(RenditionTest, DetectsASkipOfAMomentThatTheNextTrackPlays) {
  start_run();
  play_track(low, 0s, 10s);
  refuse_chunk(low, get_sequence(50), 10300ms);
  get_node(player).record_skip(12s, get_sequence(50), SkipReason::refused);
  play_payload(player, 12s, get_sequence(100), get_payload(100));
  get_node(player).record_leave(12s);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_overlaps_other_rendition", 1}}));
}

TEST_F(RenditionTest, ChunksStayDueAfterASwitchThatReleasesNothing) {
  start_run();
  play_track(low, 0s, 50s);
  get_node(player).record_rendition(50300ms, high);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 68}}));
}

// The high track stops from 10 s to 30 s. The player switches at 20 s, and releases nothing more.
class EmptySwitchTest : public RenditionTest {
 protected:
  RuleCounts leave_after_switch(RunTime play_end_time, bool reports_gap, RunTime leave_time) {
    start_run({10s, 30s});
    play_track(high, 0s, play_end_time);
    if (reports_gap) get_node(player).record_notice(12s, PlayerNotice::gap);
    get_node(player).record_rendition(20s, low);
    get_node(player).record_leave(leave_time);
    return find_violations("skip");
  }
};

TEST_F(EmptySwitchTest, TrackAfterAStoppedOneIsDueOnlyFromTheSwitch) {
  EXPECT_THAT(leave_after_switch(10s, /*reports_gap=*/true, 21s), IsEmpty());
}

TEST_F(EmptySwitchTest, DetectsTheChunksAfterTheSwitch) {
  EXPECT_TRUE(leave_after_switch(10s, /*reports_gap=*/true, 26s).contains("skip_not_logged"));
}

TEST_F(EmptySwitchTest, DetectsAnOmissionWithoutAGapNotice) {
  EXPECT_TRUE(leave_after_switch(10s, /*reports_gap=*/false, 21s).contains("skip_not_logged"));
}

TEST_F(EmptySwitchTest, DetectsAnOmissionBeforeTheEndOfTheStoppedTrack) {
  EXPECT_TRUE(leave_after_switch(9s, /*reports_gap=*/true, 21s).contains("skip_not_logged"));
}

TEST_F(RenditionTest, AuditsEachTrack) {
  start_run();
  get_recorder().record_audit(1s);
  for (std::uint32_t index = 0; index < 10; ++index) {
    get_recorder().record_fetched_chunk(1s, get_sequence(index), get_payload(index), high);
  }
  EXPECT_EQ(find_violations("durability"), (RuleCounts{{"chunk_lost", 4}}));
}

TEST_F(RenditionTest, DetectsLoweringOnAnIntactSupplyDespiteARefusal) {
  start_run();
  play_track(high, 0s, 10s);
  refuse_chunk(high, get_sequence(100), 10200ms);
  play_track(low, 10s, 12s);
  play_track(high, 12s, end_time);
  EXPECT_EQ(find_violations(), (RuleCounts{{"rendition_lowered", 1}}));
  EXPECT_EQ(json["players"]["evicted"], 1);
}

TEST_F(RenditionTest, DetectsLoweringOfAPlayerThatACutDidNotAffect) {
  description.nodes[fog].outages = {{9s, 20s}};
  start_run();
  play_track(high, 0s, 10s);
  play_track(low, 10s, 22s);
  play_track(high, 22s, end_time);
  EXPECT_EQ(find_violations(), (RuleCounts{{"rendition_lowered", 1}}));
}

TEST_F(RenditionTest, PermitsLoweringOfAPlayerThatACutStarves) {
  lower_in_a_cut();
  play_track(low, 10s, 22s);
  play_track(high, 22s, end_time);
  join_second_player(high, 21s);
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(json["excused"]["lowered_for_shortage"], 1);
  EXPECT_EQ(json["timeline"][15]["lowered"], 1);
}

// The first fog node is down from 9 s to 20 s, and the player is on the low track from 10 s to 22
// s.
class ShortageTest : public RenditionTest {
 protected:
  ShortageTest() { description.nodes[fog].outages = {{9s, 20s}}; }

  // The last chunk of the high track is decodable at `decodable_delay`, and is played after 1.2 s.
  int count_violations_after_late_play(Duration decodable_delay) {
    constexpr RunTime t0 = 9900ms;
    start_run();
    play_track(high, 0s, t0);
    const SequenceNumber sequence = get_track_sequence(high, t0);
    for (std::uint8_t index = 0; index < data_stripe_count; ++index)
      get_node(player).record_receive(t0 + decodable_delay, edge, create_stripe({sequence, index}));
    play_payload(player, t0 + 1200ms, sequence, get_track_payload(high, t0));
    return count_violations_after_lowering();
  }

  // The player never plays the chunk of the high track whose t0 is 10 s.
  int count_violations_after_decision(RunTime decision_time, std::uint8_t stripe_count) {
    start_run();
    play_track(high, 0s, 10s);
    for (std::uint8_t index = 0; index < stripe_count; ++index)
      get_node(player).record_receive(10300ms, edge, create_stripe({get_sequence(100), index}));
    for (const RunTime time : {decision_time, RunTime{11500ms}}) {
      trace_message(player, time, Direction::sent, edge,
                    PlayerUpdate{.is_home = true, .track_id = low});
    }
    get_node(player).record_play(11600ms, {.sequence = get_track_sequence(low, 10s),
                                           .payload = get_track_payload(low, 10s),
                                           .track_id = low});
    return count_violations_after_lowering(10200ms);
  }

  // One stripe comes from `fog_node`, and `direct_count` come from the edge.
  void start_with_sources(NodeIndex fog_node, std::uint32_t direct_count) {
    start_run();
    trace_message(
        player, 1s, Direction::sent, fog_node,
        SubscriptionUpdate{.session_id = 1, .ticket = Ticket{.stripe_index = get_parity_index(1)}});
    trace_message(player, 1s, Direction::received, fog_node,
                  SubscriptionStatus{.state = SubscriptionState::accepted, .session_id = 1});
    const StripeMask mask = (1U << direct_count) - 1;
    trace_message(player, 1s, Direction::sent, edge, PlayerUpdate{.direct_mask = mask});
    trace_message(player, 1s, Direction::received, edge,
                  EdgeStatus{.is_admitted = true, .direct_mask = mask});
    play_track(high, 0s, 8s);
  }
  // The player takes the offer at 10.2 s.
  int count_violations_after_offer(RunTime offer_time, Duration retry_after) {
    trace_message(player, offer_time, Direction::received, edge,
                  TrackSwitch{.previous_track_id = high,
                              .status = {.retry_after = retry_after, .track_id = low}});
    play_track(high, 8s, 10s);
    trace_message(player, 10200ms, Direction::sent, edge, PlayerUpdate{.track_id = low});
    return count_violations_after_lowering();
  }

 private:
  int count_violations_after_lowering(RunTime start = 10s) {
    play_track(low, start, 22s);
    play_track(high, 22s, end_time);
    return find_violations()["rendition_lowered"];
  }
};

TEST_F(ShortageTest, ADelayCountsOnlyIfTheChunkBecameDecodableAfterHalfTheDeadline) {
  EXPECT_EQ(count_violations_after_late_play(200ms), 1);
  EXPECT_EQ(count_violations_after_late_play(1000ms), 1);
  EXPECT_EQ(count_violations_after_late_play(1001ms), 0);
}

TEST_F(ShortageTest, AReplacedChunkCountsOnlyIfItIsLateAndUndecodableAtTheDecision) {
  EXPECT_EQ(count_violations_after_decision(11050ms, 19), 0);
  EXPECT_EQ(count_violations_after_decision(11050ms, 20), 1);
  EXPECT_EQ(count_violations_after_decision(10950ms, 19), 1);
}

TEST_F(ShortageTest, TheRefusalInAnOfferCountsForAPlayerThatLacksALostStripe) {
  start_with_sources(fog, 19);
  EXPECT_EQ(count_violations_after_offer(9500ms, 100ms), 0);
}

TEST_F(ShortageTest, AnOfferWithoutARefusalDoesNotCount) {
  start_with_sources(fog, 19);
  EXPECT_EQ(count_violations_after_offer(9500ms, 0ms), 1);
}

TEST_F(ShortageTest, AViolationListsThePlayersEventsAroundIt) {
  start_with_sources(fog, 19);
  trace_message(
      player, 9s, Direction::sent, fog,
      SubscriptionUpdate{.session_id = 1, .ticket = Ticket{.stripe_index = get_parity_index(1)}});
  trace_message(player, 9100ms, Direction::sent, edge,
                PlayerUpdate{.is_home = true, .fog_stripe_count = 7, .max_rate = {40'000}});
  ASSERT_EQ(count_violations_after_offer(9500ms, 0ms), 1);
  const auto& evidence = json["violation_details"][0]["examples"][0]["evidence"];
  EXPECT_THAT(evidence["nodes"], ElementsAre("player 6 of site 0, 1000 kbps, group 0"));
  EXPECT_THAT(
      evidence["player_events"],
      ElementsAre("-0.050 join 0", "0.300 played_track 0", "9.000 fog_silent 1, node 4",
                  "9.100 home_edge 0, node 1", "9.100 rate_limit_kbps 40, node 1",
                  "9.100 fog_stripes 7, node 1", "9.500 offer 1, node 1", "10.300 played_track 1"));
}

TEST_F(ShortageTest, TheRefusalInAnOfferDoesNotCountWithoutALostSource) {
  start_with_sources(second_fog, 18);
  EXPECT_EQ(count_violations_after_offer(9500ms, 1s), 1);
}

TEST_F(ShortageTest, TheRefusalInAnOfferDoesNotCountIfTheOtherSourcesSuffice) {
  start_with_sources(fog, 20);
  EXPECT_EQ(count_violations_after_offer(9500ms, 1s), 1);
}

TEST_F(ShortageTest, ASlowedSourceIsLostOnlyWhileAChunkWaitsForItsStripe) {
  description.nodes[second_fog].slowdowns = {{9s, 20s, 0.1}};
  for (const bool has_stalled_chunk : {false, true}) {
    start_with_sources(second_fog, 19);
    if (has_stalled_chunk)
      get_node(player).record_receive(9200ms, edge, create_stripe({get_sequence(91), 0}));
    EXPECT_EQ(count_violations_after_offer(9500ms, 1s), has_stalled_chunk ? 0 : 1);
  }
}

TEST_F(ShortageTest, TheRefusalInAnOfferCountsForALaterLossOnlyWhileItIsInForce) {
  start_with_sources(fog, 19);
  EXPECT_EQ(count_violations_after_offer(8500ms, 2s), 0);
  start_with_sources(fog, 19);
  EXPECT_EQ(count_violations_after_offer(8500ms, 400ms), 1);
}

TEST_F(RenditionTest, PermitsLoweringForAsLongAsTheLinkIsSlow) {
  description.nodes[player].slowdowns = {{9s, never, 0.07}};
  start_run();
  play_track(high, 0s, 10s);
  play_track(low, 10s, end_time);
  join_second_player(high, 45s);
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(json["excused"]["lowered_for_link"], 1);
}

TEST_F(RenditionTest, PermitsLoweringOnlyWhileAStrayStreamFillsTheLink) {
  struct Case {
    bool is_exit_silent;
    std::uint64_t link_rate;
    RunTime lowering_time;
    int expected_count;
  };
  for (const Case& test : {Case{true, 150'000, 10s, 0}, Case{false, 150'000, 10s, 1},
                           Case{true, 200'000, 10s, 1}, Case{true, 150'000, 19s, 1}}) {
    description.nodes[player].true_cap = {test.link_rate};
    start_run();
    play_track(high, 0s, 7s);
    if (test.is_exit_silent) get_node(player).record_silent_exit(7300ms);
    get_node(player).record_leave(7300ms);
    admit_player(player, 8s);
    play_track(high, 8s, test.lowering_time);
    play_track(low, test.lowering_time, 21s);
    play_track(high, 21s, end_time);
    EXPECT_EQ(find_violations()["rendition_lowered"], test.expected_count);
  }
}

TEST_F(RenditionTest, AnEncoderStallExtendsTheSwitchTimeOnlyByItsDuration) {
  for (const Duration stall_duration : {1s, 3s}) {
    description.encoder_stalls = {{22s, 22s + stall_duration}};
    lower_in_a_cut();
    play_track(low, 10s, 29s);
    play_track(high, 29s, end_time);
    join_second_player(high, 21s);
    EXPECT_EQ(find_violations()["join_overtook_lowered_player"], stall_duration == 1s ? 1 : 0);
  }
}

TEST_F(RenditionTest, PermitsLoweringAndJoinsWhileTheAdmittedRenditionIsStopped) {
  start_run({10s, 25s});
  join_second_player(low, 14s);
  play_track(high, 0s, 10s);
  play_track(low, 10s, 27s);
  play_track(high, 27s, end_time);
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(json["timeline"][20]["lowered"], 1);
  EXPECT_EQ(json["excused"]["lowered_for_stopped_rendition"], 1);
}

TEST_F(RenditionTest, AGapNoticeCoversWhatAStoppedRenditionResumesBeforeTheSwitch) {
  for (const bool reports_gap : {false, true}) {
    leave_stopped_track(11800ms, reports_gap);
    EXPECT_EQ(find_violations("skip")["skip_not_logged"], reports_gap ? 0 : 2);
    EXPECT_EQ(json["chunks"]["skipped"], 2);
  }
}

TEST_F(RenditionTest, APlayerWhoseRenditionStopsAtItsAdmissionMayStartAnotherUntilItResumes) {
  for (const RunTime start_time : {15s, 17s}) {
    start_run({10s, 14s});
    play_track(high, 0s, 10s);
    play_track(high, 14s, end_time);
    admit_player(second_player, 10100ms);
    play_track(low, start_time, end_time, second_player);
    EXPECT_EQ(find_violations("skip").empty(), start_time == 15s);
  }
}

TEST_F(RenditionTest, AnEdgesStatedEntitlementPermitsNoMoveBelowTheFirstRendition) {
  start_run();
  play_track(high, 0s, end_time);
  get_node(second_player).record_join(0s);
  trace_message(second_player, 0s, Direction::received, edge,
                EdgeStatus{.is_admitted = true, .admitted_track_id = low});
  play_track(high, 0s, 10s, second_player);
  play_track(low, 10s, 12s, second_player);
  play_track(high, 12s, end_time, second_player);
  EXPECT_EQ(find_violations()["rendition_lowered"], 1);
}

TEST_F(RenditionTest, CountsPlayersOnGoodLinksTwoRenditionsBelowARaisedOne) {
  description.lower_rendition_rates.push_back({20'000});
  for (const bool is_link_slow : {false, true}) {
    description.nodes[player].true_cap = {is_link_slow ? 30'000U : 1'000'000U};
    start_run();
    play_track(TrackId{2}, 0s, end_time);
    get_node(second_player).record_join(0s);
    trace_message(second_player, 0s, Direction::received, edge,
                  EdgeStatus{.is_admitted = true, .admitted_track_id = low});
    play_track(low, 0s, 10s, second_player);
    play_track(high, 10s, end_time, second_player);
    json = finish_run();
    EXPECT_EQ(json["timeline"][5]["far_below_raised"], 0);
    EXPECT_EQ(json["timeline"][15]["far_below_raised"], is_link_slow ? 0 : 1);
  }
}

TEST_F(RenditionTest, ASwitchFromAStoppedRenditionMustLogWhatItOmits) {
  for (const bool reports_gap : {false, true}) {
    leave_stopped_track(25s, reports_gap);
    EXPECT_EQ(find_violations(),
              (reports_gap ? RuleCounts{} : RuleCounts{{"omission_not_logged", 1}}));
    EXPECT_EQ(json["gap_ms"]["max"], 2000);
  }
}

TEST_F(RenditionTest, APlayerMustLeaveARenditionThatHasStoppedForGood) {
  description.faults = {{10s, 10s}};
  for (const bool switches : {false, true}) {
    start_run({10s, never});
    play_track(high, 0s, 10s);
    if (switches) play_track(low, 10s, end_time);
    EXPECT_EQ(find_liveness_rules(),
              (switches ? RuleCounts{} : RuleCounts{{"player_not_playing", 1}}));
  }
}

TEST_F(RenditionTest, APlayerMustBeBackAtItsRenditionTenSecondsAfterACut) {
  for (const RunTime return_time : {29s, 30s}) {
    lower_in_a_cut();
    play_track(low, 10s, return_time);
    play_track(high, return_time, end_time);
    EXPECT_EQ(find_liveness_rules(),
              (return_time < 30s ? RuleCounts{} : RuleCounts{{"below_entitlement", 1}}));
  }
}

TEST_F(RenditionTest, APlayerMustBeBackAtItsRenditionOnlyIfItsLinkCarriesIt) {
  for (const RunTime end : {RunTime{20s}, never}) {
    description.nodes[player].slowdowns = {{9s, end, 0.07}};
    description.faults = {{9s, end == never ? 9s : end}};
    start_run();
    play_track(high, 0s, 10s);
    play_track(low, 10s, end_time);
    EXPECT_EQ(find_liveness_rules(),
              (end == never ? RuleCounts{} : RuleCounts{{"below_entitlement", 1}}));
  }
}

TEST_F(RenditionTest, DetectsLoweringForAnInputOutageThatLeftNoGap) {
  start_run();
  get_recorder().record_input_outage(origin, high, 9s, 12s);
  play_track(high, 0s, 10s);
  play_track(low, 10s, 14s);
  play_track(high, 14s, end_time);
  EXPECT_EQ(find_violations(), (RuleCounts{{"rendition_lowered", 1}}));
}

TEST_F(RenditionTest, AnOutageStopsTheOfferedTrackEarlierOnlyWithinAnEncoderStall) {
  for (const RunTime stall_end : {2900ms, 3100ms}) {
    description.encoder_stalls = {{200ms, stall_end}};
    start_run({200ms, 20s}, 2800ms);
    play_track(low, 5s, end_time);
    EXPECT_EQ(find_violations("skip").empty(), stall_end > 3s);
  }
}

TEST_F(RenditionTest, ALineIsSlowIfItCarriesOnlyATrackThatHasStopped) {
  const auto are_others_timely = [&](Bitrate downlink, bool has_outage) {
    description.nodes[player].true_cap = downlink;
    if (has_outage) get_recorder().record_input_outage(origin, low, 0s, never);
    join_second_player(high, 0s);
    admit_player(player);
    play_track(high, 0s, 10s);
    return !finish_run()["delay_ms"]["worst_window_p99_without_slow_lines"].is_null();
  };
  EXPECT_TRUE(are_others_timely({70'000}, true));
  EXPECT_FALSE(are_others_timely({70'000}, false));
  EXPECT_FALSE(are_others_timely({80'000}, true));
}

TEST_F(RenditionTest, DetectsAJoinAheadOfALoweredPlayer) {
  lower_in_a_cut();
  play_track(low, 10s, 22s);
  play_track(high, 22s, end_time);
  join_second_player(high, 14s);
  EXPECT_EQ(find_violations(), (RuleCounts{{"join_overtook_lowered_player", 1}}));
}

TEST_F(RenditionTest, DetectsAPlayerThatIsNotMovedBack) {
  lower_in_a_cut();
  play_track(low, 10s, end_time);
  EXPECT_EQ(find_violations(), (RuleCounts{{"rendition_not_restored", 1}}));
}

TEST_F(RenditionTest, OnlyASwitchByThePlayerReleasesItsDirectStripes) {
  const auto run_with_next_update = [&](TrackId track) {
    admit_player(player);
    trace_message(edge, 1s, Direction::received, player,
                  PlayerUpdate{.direct_mask = 3, .track_id = low});
    trace_message(edge, 1s, Direction::sent, player,
                  EdgeStatus{.is_admitted = true, .direct_mask = 3, .track_id = low});
    trace_message(edge, 2s, Direction::received, player,
                  PlayerUpdate{.direct_mask = 3, .track_id = track});
    trace_message(edge, 2s, Direction::sent, player,
                  EdgeStatus{.is_admitted = true, .track_id = track});
    return find_violations("admission");
  };
  EXPECT_THAT(run_with_next_update(high), IsEmpty());
  EXPECT_EQ(run_with_next_update(low), (RuleCounts{{"direct_stripe_revoked", 1}}));
}

}  // namespace
}  // namespace fogrelay::checker
