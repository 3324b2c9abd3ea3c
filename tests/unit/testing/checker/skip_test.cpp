// The skip promise, and which chunks are due at the start and the end of a session.
#include "scripted_run.h"
#include "testing/checker/packet_reader.h"

namespace fogrelay::checker {
namespace {

using testing::IsEmpty;

// The player lacks one stripe of chunk 100, whose t0 is 10 s and whose deadline is 12 s.
class SkipTest : public ScriptedRun {
 protected:
  void SetUp() override {
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 100);
    for (std::uint8_t id = 1; id < data_stripe_count; ++id) {
      get_node(player).record_receive(10100ms, fog, create_fog_stripe(100, id));
    }
  }
  void request_repair(NodeIndex peer, RunTime now, StripeMask mask = 1) {
    trace_message(player, now, Direction::sent, peer,
                  RepairRequest{.requests = {{get_sequence(100), mask}}});
  }
  void request_direct_stripe(RunTime now, StripeMask mask = 1) {
    trace_message(player, now, Direction::sent, edge, PlayerUpdate{.direct_mask = mask});
  }
  void refuse_repair(NodeIndex peer, RunTime now) {
    trace_message(player, now, Direction::received, peer,
                  RepairRefusal{.retry_after = 2s, .sequences = {get_sequence(100)}});
  }
  // Both edges refuse.
  void refuse_direct_stripe(RunTime now, Duration retry_after, bool is_optional = false) {
    for (const NodeIndex peer : {edge, second_edge}) {
      trace_message(player, now, Direction::sent, peer,
                    PlayerUpdate{.direct_mask = 1, .is_optional = is_optional});
      trace_message(player, now, Direction::received, peer,
                    EdgeStatus{.is_admitted = true, .retry_after = retry_after});
      trace_message(player, now, Direction::sent, peer, PlayerUpdate{});
    }
  }
  // `flags` may mark the packet as one half of the stripe.
  void receive_missing_stripe(NodeIndex source, RunTime now, std::uint8_t flags = 0) {
    Bytes packet = create_stripe({get_sequence(100)});
    packet[0] |= flags;
    get_node(player).record_receive(now, source, packet);
  }
  RuleCounts skip_chunk(RunTime now = 12s) {
    get_node(player).record_skip(now, get_sequence(100), SkipReason::deadline);
    play_chunks(player, 101, end_index, 200ms, now);
    return find_violations("skip");
  }
};

TEST_F(SkipTest, AllowsASkipOneRttBeforeTheDeadline) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  EXPECT_THAT(skip_chunk(12s - path_rtt), IsEmpty());
  EXPECT_EQ(json["timeline"][10]["skips"], 1);
  EXPECT_TRUE(json["timeline"][10]["p99_ms"].is_null());
  EXPECT_EQ(json["skip_free_fraction"], 0);
}

TEST_F(SkipTest, ASkipOnASlowLineBreaksTimelinessButNotTheFigureWithoutSlowLines) {
  description.nodes[second_player].true_cap = {1'000'000};
  admit_player(second_player);
  play_chunks(second_player, 0, end_index, 300ms);
  get_node(player).record_leave(14s);
  EXPECT_THAT(find_violations("timeliness"), testing::Not(IsEmpty()));
  EXPECT_EQ(json["delay_ms"]["worst_window_p99_without_slow_lines"], 300);

  publish_chunks();
  admit_player(second_player);
  EXPECT_TRUE(finish_run()["delay_ms"]["worst_window_p99_without_slow_lines"].is_null());
}

TEST_F(SkipTest, DetectsAnEarlierSkip) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  EXPECT_EQ(skip_chunk(12s - path_rtt - 1us), (RuleCounts{{"skip_before_deadline", 1}}));
}

TEST_F(SkipTest, OnlyALinksDelaySpikeInForceLengthensTheRttOfAnEarlySkip) {
  const auto count_early_skips = [&](DelaySpike spike) {
    finish_run();
    description.nodes[player].delay_spikes = {spike};
    SetUp();
    return skip_chunk(11800ms - path_rtt)["skip_before_deadline"];
  };
  EXPECT_EQ(count_early_skips({9s, 13s, 200ms}), 0);
  EXPECT_EQ(count_early_skips({9s, 13s, 199ms}), 1);
  EXPECT_EQ(count_early_skips({9s, 11s, 200ms}), 1);
  EXPECT_EQ(count_early_skips({.start = 9s, .end = 13s, .delay = 200ms, .is_cpu_limit = true}), 1);
}

TEST_F(SkipTest, DetectsThatTheRequestCameTooLate) {
  request_repair(edge, 12s - path_rtt + 1us);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, DetectsThatOnlyASilentEdgeWasAsked) {
  request_repair(edge, 10500ms);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, AllowsTwoSilentEdges) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, AllowsOneSilentEdgeIfNoOtherIsUp) {
  description.nodes[second_edge].outages = {{9s}};
  request_repair(edge, 10500ms);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, AllowsARefusalInForce) {
  refuse_direct_stripe(9900ms, 2200ms);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, AllowsARefusalAtTheDeadlineIfAnotherPrecedesTheLogEntry) {
  refuse_direct_stripe(9900ms, 2200ms);
  refuse_direct_stripe(12500ms, 1s);
  EXPECT_THAT(skip_chunk(12600ms), IsEmpty());
}

TEST_F(SkipTest, DetectsAGapBetweenTwoRefusalsAtTheDeadline) {
  refuse_direct_stripe(9900ms, 1s);
  refuse_direct_stripe(12500ms, 1s);
  EXPECT_EQ(skip_chunk(12600ms), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, AcceptsNoRefusalThatDoesNotCoverTheChunk) {
  refuse_direct_stripe(9900ms, 4s, true);
  trace_message(player, 11s, Direction::received, edge, RepairRefusal{.retry_after = 2s});
  trace_message(player, 11s, Direction::received, edge,
                RepairRefusal{.retry_after = 2s, .sequences = {get_sequence(101)}});
  trace_message(player, 11s, Direction::received, edge,
                EdgeStatus{.is_admitted = true, .retry_after = 2s, .is_unavailable = true});
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, AllowsTwoRepairRefusalsThatNameTheChunk) {
  refuse_repair(edge, 11s);
  refuse_repair(second_edge, 11s);
  EXPECT_THAT(skip_chunk(), IsEmpty());
  EXPECT_EQ(json["chunks"]["skips_checked"], 1);
}

TEST_F(SkipTest, ARefusalExcusesOnlyTheEdgeThatSentIt) {
  request_repair(edge, 10500ms);
  refuse_repair(edge, 11s);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, AllowsOneRefusalAndOneRequest) {
  refuse_repair(edge, 11s);
  request_repair(second_edge, 11s);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, APacketThatDoesNotServeTheRequestIsNoAnswer) {
  request_repair(edge, 10500ms);
  receive_packet(player, 10600ms, edge);
  get_node(player).record_receive(10600ms, edge, create_stripe({get_sequence(104)}));
  receive_missing_stripe(edge, 10600ms, 0x02);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, AllowsOneEdgeThatServedTheRequest) {
  request_repair(edge, 11900ms);
  receive_missing_stripe(edge, 11980ms, 0x02);
  receive_missing_stripe(edge, 11980ms, 0x01);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, DetectsThatTheSecondEdgeWasAskedForTooFewStripes) {
  request_repair(edge, 10500ms, 1);
  play_chunks(player, 100, 101);
  for (const auto& [peer, mask] : {std::pair{edge, all_data_stripes_mask}, {second_edge, 1}}) {
    trace_message(player, 11s, Direction::sent, peer,
                  RepairRequest{.requests = {{get_sequence(101), mask}}});
  }
  get_node(player).record_skip(12100ms, get_sequence(101), SkipReason::deadline);
  play_chunks(player, 102, end_index, 200ms, 12100ms);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, DetectsASkipOfAChunkThatAnEdgeDeliveredInTime) {
  request_repair(edge, 10500ms, all_data_stripes_mask);
  for (std::uint8_t index = 0; index < data_stripe_count; ++index) {
    get_node(player).record_receive(10600ms, edge, create_stripe({get_sequence(100), index}));
  }
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"delivered_chunk_skipped", 1}}));
}

TEST_F(SkipTest, DetectsASkipOfAChunkWith20IntactFogStripes) {
  const auto count_violations = [&](NodeIndex sender, RunTime arrival_time) {
    finish_run();
    SetUp();
    for (const NodeIndex peer : {edge, second_edge}) request_repair(peer, 10500ms);
    for (std::uint8_t id = 1; id <= data_stripe_count; ++id) {
      trace_message(
          player, 10500ms, Direction::sent, fog,
          SubscriptionUpdate{.session_id = id, .ticket = Ticket{id, get_parity_index(id)}});
      trace_message(player, 10500ms, Direction::sent, fog,
                    SubscriptionUpdate{.session_id = id, .is_leaving = true});
    }
    for (std::uint8_t id = 1; id <= data_stripe_count; ++id) {
      get_node(player).record_receive(arrival_time, sender, create_fog_stripe(100, id));
    }
    return skip_chunk()["decodable_chunk_skipped"];
  };
  EXPECT_EQ(count_violations(fog, 12s - path_rtt), 1);
  EXPECT_EQ(count_violations(fog, 12s - path_rtt + 1us), 0);
  EXPECT_EQ(count_violations(second_fog, 11s), 0);  // The player has never subscribed there.
  description.nodes[fog].corruption_start_time = 11s;
  EXPECT_EQ(count_violations(fog, 11s - 1us), 1);
  EXPECT_EQ(count_violations(fog, 11s), 0);
}

TEST_F(SkipTest, DetectsThatOnlyADeliveredStripeWasRequested) {
  play_chunks(player, 100, 101);
  trace_message(player, 10200ms, Direction::sent, edge, PlayerUpdate{.direct_mask = 1});
  get_node(player).record_receive(10250ms, edge, create_stripe({get_sequence(101)}));
  get_node(player).record_skip(12100ms, get_sequence(101), SkipReason::deadline);
  play_chunks(player, 102, end_index, 200ms, 12100ms);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"too_few_stripes_asked", 1}}));
}

TEST_F(SkipTest, DetectsARequestThatNeverLeftTheHandshake) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  send_packet(player, 11s, second_edge, PacketType::hello);
  receive_packet(player, 11s + path_rtt, second_edge, PacketType::cookie);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, CountsARequestThatLeftJustBeforeANewHandshake) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  send_packet(player, 11s, second_edge);
  send_packet(player, 11s, second_edge, PacketType::hello);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, DetectsARequestThatWaitedForABrowsersFirstHello) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  send_packet(player, 11100ms, second_edge, PacketType::hello);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, AnEarlierLossInTheSameHandshakeExcusesOnlyABrowser) {
  const auto skip_after_loss = [&](bool is_browser) {
    description.nodes[player].is_browser = is_browser;
    send_packet(player, 10200ms, second_edge, PacketType::hello);
    lose_packet(player, 10200ms, second_edge, PacketType::hello);
    request_repair(edge, 10500ms);
    request_repair(second_edge, 11s);
    return skip_chunk();
  };
  EXPECT_THAT(skip_after_loss(true), IsEmpty());
  SetUp();
  EXPECT_EQ(skip_after_loss(false), (RuleCounts{{"no_second_edge_asked", 1}}));
}

TEST_F(SkipTest, ExcusesAndCountsARequestBehindALostHandshake) {
  request_repair(edge, 10500ms);
  request_repair(second_edge, 11s);
  send_packet(player, 11s, second_edge, PacketType::hello);
  lose_packet(player, 11s, second_edge, PacketType::hello);
  EXPECT_THAT(skip_chunk(), IsEmpty());
  EXPECT_EQ(json["excused"]["skips_after_lost_handshake"], 1);
}

TEST_F(SkipTest, CountsADirectStripeAsARequest) {
  request_direct_stripe(10100ms);
  request_repair(second_edge, 11s);
  EXPECT_THAT(skip_chunk(), IsEmpty());
}

TEST_F(SkipTest, ADirectStripeIsNoRequestForAChunkThatThePlayerHadHeardOf) {
  trace_message(player, 10200ms, Direction::received, edge,
                EdgeStatus{.is_admitted = true, .latest_sequence = get_sequence(100)});
  request_direct_stripe(10300ms);
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, CountsADirectStripeThatWasReleasedAndRequestedAgainAfterTheDeadline) {
  request_direct_stripe(10100ms);
  request_repair(second_edge, 11s);
  request_direct_stripe(12100ms, 0);
  request_direct_stripe(12200ms);
  EXPECT_THAT(skip_chunk(12300ms), IsEmpty());
}

TEST_F(SkipTest, DetectsAGapBetweenTwoDirectRequestsThatSpansTheChunk) {
  trace_message(player, 9000ms, Direction::sent, edge, PlayerUpdate{.direct_mask = 1});
  trace_message(player, 9950ms, Direction::sent, edge, PlayerUpdate{});
  trace_message(player, 12200ms, Direction::sent, edge, PlayerUpdate{.direct_mask = 1});
  receive_packet(player, 12250ms, edge);
  EXPECT_EQ(skip_chunk(12300ms), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, ExcusesAFrozenPlayerButCountsItsDelay) {
  description.nodes[player].outages = {{10100ms, 12500ms, OutageKind::pause}};
  EXPECT_THAT(skip_chunk(12500ms), IsEmpty());
  EXPECT_GT(json["violations"]["timeliness"], 0);
  EXPECT_EQ(json["chunks"]["skipped_by_impaired_players"], 1);
  EXPECT_EQ(json["excused"]["skips_while_impaired"], 1);
  EXPECT_EQ(json["chunks"]["skips_checked"], 0);
}

TEST_F(SkipTest, ExcusesAPlayerOnlyWhileACpuLimitStopsIt) {
  description.nodes[player].cpu_limits = {{5s, 12s, OutageKind::pause}};
  EXPECT_THAT(skip_chunk(), IsEmpty());
  SetUp();
  description.nodes[player].cpu_limits = {{5s, 11s, OutageKind::pause}};
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, DoesNotExcuseAPlayerThatIsCutOffFromFogOnly) {
  description.nodes[player].outages = {{10s, 13s, OutageKind::partition, Role::fog}};
  EXPECT_EQ(skip_chunk(), (RuleCounts{{"no_edge_asked", 1}}));
}

TEST_F(SkipTest, DetectsAnUnloggedSkip) {
  play_chunks(player, 101, end_index);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 1}}));
}

TEST_F(SkipTest, DetectsLoggedSkipsThatDidNotHappen) {
  play_chunks(player, 100, end_index);
  get_node(player).record_skip(20s, get_sequence(100), SkipReason::deadline);
  get_node(player).record_skip(20s, get_sequence(999), SkipReason::deadline);
  EXPECT_EQ(find_violations(), (RuleCounts{{"skip_logged_for_played_chunk", 1},
                                           {"skip_logged_for_unpublished_chunk", 1}}));
}

// The parameters say whether an offer names the chunk, and whether an audit returns it.
class InheritedChunkTest : public SkipTest,
                           public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(InheritedChunkTest, SkipRequiresAnOfferAndAnAudit) {
  const auto [is_offered, is_fetched] = GetParam();
  const auto sequence = SequenceNumber::from_parts(get_sequence(0).get_epoch() + 1, 0);
  play_chunks(player, 100, end_index);
  if (is_offered) {
    trace_message(edge, 19s, Direction::sent, player,
                  TrackSwitch{.end_sequence = sequence.get_next(), .has_gap = true});
  }
  if (is_fetched) get_recorder().record_fetched_chunk(20s, sequence, get_payload(end_index));
  get_node(player).record_skip(20s, sequence, SkipReason::deadline);
  EXPECT_EQ(find_violations("skip")["skip_logged_for_unpublished_chunk"],
            is_offered && is_fetched ? 0 : 1);
}

INSTANTIATE_TEST_SUITE_P(Evidence, InheritedChunkTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(SkipTest, DetectsAPlayerThatStallsUntilTheEnd) {
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 69}}));
  EXPECT_EQ(json["chunks"]["due"], 180);
  EXPECT_EQ(json["players"]["carried"], 0);
}

TEST_F(SkipTest, DetectsAPlayerThatIsCutOffUntilTheEndAndReportsNoGap) {
  description.nodes[player].outages = {{10s, never, OutageKind::partition}};
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 69}}));
}

TEST_F(SkipTest, ExcusesTheLogOfAPlayerThatIsCutOffUntilTheEndAndReportsTheGap) {
  description.nodes[player].outages = {{10s, never, OutageKind::partition}};
  get_node(player).record_skip(12s, get_sequence(100), SkipReason::deadline);
  get_node(player).record_notice(12s, PlayerNotice::gap);
  EXPECT_THAT(find_violations("skip"), IsEmpty());
  EXPECT_EQ(json["chunks"]["skipped"], 70);
}

TEST_F(ScriptedRun, StripesNameAChunkAlthoughThePlayerHasDiscardedTheirKey) {
  description.nodes[player].outages = {{10200ms, never, OutageKind::partition}};
  const auto count_unlogged = [&](bool replaces_channel, bool leaves_subscription) {
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 100);
    if (replaces_channel) send_packet(player, 10100ms, edge, PacketType::hello);
    trace_message(
        player, 10100ms, Direction::sent, fog,
        SubscriptionUpdate{.session_id = data_stripe_count, .is_leaving = leaves_subscription});
    for (std::uint8_t id = 1; id <= data_stripe_count; ++id) {
      get_node(player).record_receive(10150ms, fog, create_fog_stripe(100, id));
    }
    get_node(player).record_receive(10150ms, edge, create_stripe({get_sequence(100)}));
    get_node(player).record_notice(12s, PlayerNotice::gap);
    return find_violations("skip")["skip_not_logged"];
  };
  EXPECT_EQ(count_unlogged(true, true), 1);
  EXPECT_EQ(count_unlogged(true, false), 1);
  EXPECT_EQ(count_unlogged(false, true), 1);
}

TEST_F(SkipTest, ChunksInFlightAreNotDueToAViewerWhoLeaves) {
  get_node(player).record_leave(12s);
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(json["on_time_fraction"], 1);
}

TEST_F(SkipTest, DetectsAStartLaterThanOneKeyframeInterval) {
  play_chunks(player, 100, end_index);
  admit_player(second_player, 5s);
  play_chunks(second_player, 62, end_index);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"skip_not_logged", 2}}));
}

TEST_F(ScriptedRun, AnUnavailableEdgeRefusesAChunkOnlyWhileNoEdgeHasIt) {
  for (const RunTime edge_time : {10500ms, 11500ms}) {
    publish_chunks(100);
    trace_message(second_edge, edge_time, Direction::sent, fog,
                  FeedStatus{.latest_sequence = get_sequence(100)});
    admit_player(player);
    play_chunks(player, 0, 100);
    trace_message(player, 11s, Direction::received, edge,
                  EdgeStatus{.is_admitted = true,
                             .retry_after = 2s,
                             .is_unavailable = true,
                             .latest_sequence = get_sequence(99)});
    get_node(player).record_skip(12s, get_sequence(100), SkipReason::deadline);
    play_chunks(player, 101, end_index, 200ms, 12s);
    EXPECT_EQ(find_violations("skip")["no_edge_asked"], edge_time < 11s ? 1 : 0);
  }
}

TEST_F(ScriptedRun, CountsEachUncheckedSkipByItsReason) {
  publish_chunks(100);
  admit_player(player);
  play_chunks(player, 0, 100);
  admit_player(second_player, 11850ms);
  get_node(second_player).record_skip(11900ms, get_sequence(99), SkipReason::deadline);
  get_node(second_player).record_leave(11900ms);
  get_node(player).record_skip(12s, get_sequence(100), SkipReason::deadline);
  get_node(player).record_leave(12s);
  EXPECT_THAT(find_violations("skip"), IsEmpty());
  EXPECT_EQ(json["excused"]["skips_at_admission"], 1);
  EXPECT_EQ(json["excused"]["skips_of_late_chunks"], 1);
}

TEST_F(ScriptedRun, TheEndOfAnEpochThatNoEdgeLearnedOfNeedsAGapNotice) {
  for (const bool reports_gap : {false, true}) {
    admit_player(player);
    play_chunks(player, 0, 100);
    get_recorder().record_published_chunk(10100ms, get_sequence(100), get_payload(100));
    get_recorder().record_origin_outage(origin, {10100ms, 19s}, false);
    if (reports_gap) get_node(player).record_notice(12s, PlayerNotice::gap);
    play_payload(player, 19700ms, SequenceNumber::from_parts(2, 0), get_payload(195));
    EXPECT_EQ(find_violations("skip")["skip_not_logged"], reports_gap ? 0 : 1);
  }
}

TEST_F(ScriptedRun, APlayerWithoutEdgesMustLogTheEndOfAnEpoch) {
  const auto omit_chunk = [&](RunTime partition_end_time, bool plays_epoch_start) {
    description.nodes[player].outages = {
        {9s, partition_end_time, OutageKind::partition, Role::edge}};
    admit_player(player);
    play_chunks(player, 0, 100);
    trace_message(edge, 10100ms, Direction::sent, fog,
                  FeedStatus{.latest_sequence = get_sequence(100)});
    get_node(player).record_notice(12s, PlayerNotice::gap);
    const auto epoch_start = SequenceNumber::from_parts(2, 0);
    if (plays_epoch_start) {
      play_payload(player, 19700ms, epoch_start, get_payload(194));
    } else {
      get_node(player).record_skip(19700ms, epoch_start, SkipReason::deadline);
    }
    play_payload(player, 19700ms, epoch_start.get_next(), get_payload(195));
    return find_violations("skip")["skip_not_logged"];
  };
  EXPECT_EQ(omit_chunk(never, false), 1);
  EXPECT_EQ(omit_chunk(never, true), 1);
  EXPECT_EQ(omit_chunk(15s, false), 1);
}

TEST_F(ScriptedRun, AShortHeaderAfterAnOutageNamesAChunkOfTheCurrentEpoch) {
  // Epoch 1 ends at index 99. The player plays epoch 2 up to index 40, which is named at 14.2 s.
  const auto count_violations = [&](RunTime arrival_time) {
    admit_player(player);
    play_chunks(player, 0, 100);
    for (const auto& [now, sequence] : {std::pair{10000ms, get_sequence(99)},
                                        std::pair{14200ms, SequenceNumber::from_parts(2, 40)}}) {
      trace_message(player, now, Direction::received, edge,
                    EdgeStatus{.is_admitted = true, .latest_sequence = sequence});
    }
    for (std::uint32_t index = 0; index <= 70; ++index) {
      const auto sequence = SequenceNumber::from_parts(2, index);
      const RunTime now = get_t0(100 + index) + 110ms;
      get_recorder().record_published_chunk(now, sequence, get_payload(100 + index));
      trace_message(edge, now, Direction::sent, fog, FeedStatus{.latest_sequence = sequence});
      if (index <= 40) play_payload(player, now, sequence, get_payload(100 + index));
    }
    description.nodes[player].outages = {{14400ms, 17100ms, OutageKind::partition, Role::edge},
                                         {17300ms, never, OutageKind::partition, Role::edge}};
    get_node(player).record_receive(arrival_time, edge, create_stripe({get_sequence(70)}));
    get_node(player).record_notice(17500ms, PlayerNotice::gap);
    return find_violations("skip")["skip_not_logged"];
  };
  EXPECT_EQ(count_violations(14300ms), 0);  // Index 70 exists only in epoch 1.
  EXPECT_GT(count_violations(17200ms), 0);
}

TEST(SequenceTrackerTest, AssignsAShortHeaderToThePreviousEpochOnlyNearItsEnd) {
  const auto find_epoch = [](std::uint32_t latest_index, std::uint32_t index) {
    SequenceTracker tracker;
    tracker.add_sequence(SequenceNumber::from_parts(1, 151));
    tracker.add_sequence(SequenceNumber::from_parts(2, latest_index));
    return tracker.get_sequence({.sequence = {index}}, {}, /*is_latest_recent=*/true).get_epoch();
  };
  EXPECT_EQ(find_epoch(32, 145), 1);
  EXPECT_EQ(find_epoch(32, 70), 2);
  EXPECT_EQ(find_epoch(32, 152), 2);
  EXPECT_EQ(find_epoch(long_header_chunk_count, 145), 2);
}

TEST(SequenceTrackerTest, AssignsAShortHeaderToTheEpochOfItsSender) {
  for (const std::uint32_t sender_epoch : {1, 2}) {
    SequenceTracker tracker;
    tracker.add_sequence(SequenceNumber::from_parts(2, 500));
    EXPECT_EQ(
        tracker.add_stripe({SequenceNumber{900}}, SequenceNumber::from_parts(sender_epoch, 400)),
        SequenceNumber::from_parts(sender_epoch, 900));
  }
}

TEST_F(ScriptedRun, ChunksThatReachNoEdgeBreakTimelinessButNotSkip) {
  publish_chunks(100);
  admit_player(player);
  play_chunks(player, 0, 100);
  EXPECT_THAT(find_violations("skip"), IsEmpty());
  EXPECT_GT(json["violations"]["timeliness"], 0);
}

TEST_F(ScriptedRun, TheEndOfAnEpochJustBeforeAPartitionMustBeLogged) {
  const auto omit_chunk = [&](RunTime partition_time, std::uint32_t named_index) {
    description.nodes[player].outages = {
        {partition_time, never, OutageKind::partition, Role::edge}};
    admit_player(player);
    play_chunks(player, 0, 100);
    trace_message(edge, 10100ms, Direction::sent, fog,
                  FeedStatus{.latest_sequence = get_sequence(100)});
    trace_message(player, 10200ms, Direction::received, edge,
                  EdgeStatus{.is_admitted = true, .latest_sequence = get_sequence(named_index)});
    get_node(player).record_notice(12s, PlayerNotice::gap);
    get_node(player).record_skip(19700ms, SequenceNumber::from_parts(2, 0), SkipReason::deadline);
    play_payload(player, 19700ms, SequenceNumber::from_parts(2, 1), get_payload(195));
    return find_violations("skip")["skip_not_logged"];
  };
  EXPECT_EQ(omit_chunk(10500ms, 99), 1);
  EXPECT_EQ(omit_chunk(10500ms, 100), 1);
  EXPECT_EQ(omit_chunk(14s, 99), 1);  // The player had stopped asking.
}

TEST_F(ScriptedRun, ExcusesUnheardChunksAfterAPauseOnlyIfEveryLaterRequestWasLost) {
  description.nodes[player].outages = {{10s, 14s, OutageKind::pause}};
  for (const bool are_requests_lost : {false, true}) {
    publish_chunks();
    admit_player(player);
    play_chunks(player, 0, 98);
    get_node(player).record_notice(14s, PlayerNotice::gap);
    for (RunTime now = 14500ms; now < 20s; now += 1s) {
      send_packet(player, now, edge, PacketType::hello);
      if (are_requests_lost) lose_packet(player, now, edge, PacketType::hello);
    }
    EXPECT_EQ(find_violations("skip").empty(), are_requests_lost);
  }
}

}  // namespace
}  // namespace fogrelay::checker
