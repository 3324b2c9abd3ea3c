// A player asks edges before each chunk's deadline, whatever it has failed to receive.
#include <gtest/gtest.h>

#include "roles/player/chunks/chunk_assembler.h"
#include "small_cluster.h"
#include "test_index.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

bool drop_datagram(const Address& /*source*/, Bytes& /*datagram*/) { return false; }

// Most stripe packets carry only the low 16 bits of the sequence number.
bool is_stripe_of(ByteView datagram, SequenceNumber sequence) {
  const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
  return packet && static_cast<std::uint16_t>(packet->header.sequence.value ^ sequence.value) == 0;
}

class DeadlineTest : public testing::Test {
 protected:
  TestNode& add_playing_player() {
    TestNode& player = cluster.add_player();
    cluster.run_for(3s);
    player.direct_request_edges.clear();
    return player;
  }

  SmallCluster cluster{{}, 100, 60, 2};
};

TEST_F(DeadlineTest, AsksTwoEdgesInTimeForChunksThatItHasNotHeardOf) {
  TestNode& player = add_playing_player();
  player.filter_datagram = drop_datagram;
  cluster.run_for(1s);
  EXPECT_TRUE(player.direct_request_edges.empty());
  cluster.run_for(800ms);  // The first lost chunk began up to 150 ms before the loss.
  EXPECT_EQ(player.direct_request_edges.size(), 2);
}

// Direct stripes start after the edge's latest chunk, so they do not supply these.
TEST_F(DeadlineTest, RequestsUnannouncedChunksByNumberOnceFromEachOfTwoEdges) {
  TestNode& player = add_playing_player();
  player.filter_datagram = drop_datagram;
  const SequenceNumber unannounced_sequence{player.last_sequence.value + 4};
  std::ptrdiff_t request_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    if (const auto* repair = find_repair_request(message))
      request_count +=
          std::ranges::count(repair->requests, unannounced_sequence, &StripeRequest::sequence);
  };
  cluster.run_for(1s);
  EXPECT_EQ(request_count, 0);
  cluster.run_for(900ms);
  EXPECT_EQ(request_count, 2);
}

TEST_F(DeadlineTest, RequestsNoUnannouncedChunksWhileTheOriginIsDown) {
  TestNode& player = add_playing_player();
  cluster.get_nodes().front().is_frozen = true;
  int request_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    request_count += find_repair_request(message) != nullptr ? 1 : 0;
  };
  cluster.run_for(4s);
  EXPECT_EQ(request_count, 0);
}

TEST_F(DeadlineTest, AsksTwoEdgesInTimeIfNoEdgeNamesTheStart) {
  cluster.run_for(700ms);  // The next keyframe is near, so the admission names no start.
  TestNode& player = cluster.add_player();
  player.filter_datagram = [&](const Address& /*source*/, Bytes& /*datagram*/) {
    return !player.notices.contains(PlayerNotice::admitted);
  };
  cluster.run_for(2s);
  EXPECT_EQ(player.played_count, 0);
  EXPECT_EQ(player.direct_request_edges.size(), 2);
}

TEST_F(DeadlineTest, StartsFromFogNodesIfNoEdgeNamesTheStart) {
  cluster.run_for(700ms);
  TestNode& player = cluster.add_player();
  player.filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
    return !cluster.is_edge(source) || !player.notices.contains(PlayerNotice::admitted);
  };
  cluster.run_for(3s);
  EXPECT_GT(player.played_count, 2 * 18);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST_F(DeadlineTest, LogsTheChunksThatItsEdgeMissedWhileSeekingTheStart) {
  cluster.run_for(700ms);
  TestNode& player = cluster.add_player();
  cluster.run_for(100ms);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::admitted));
  const std::vector<TestNode*> edges = cluster.get_edges();
  for (TestNode* edge : edges) edge->filter_datagram = drop_datagram;
  cluster.run_for(10s);
  for (TestNode* edge : edges) edge->filter_datagram = nullptr;
  cluster.run_for(5s);
  const int chunks_per_second = 18;
  EXPECT_GT(player.played_count, 0);
  EXPECT_GE(player.played_count + player.skipped_count, 14 * chunks_per_second);
}

TEST_F(DeadlineTest, FetchesAllOfACorruptChunkIfNoAuditIsAnswered) {
  TestNode& player = add_playing_player();
  const SequenceNumber corrupt_sequence{player.last_sequence.value + 5};
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (cluster.is_edge(source)) return is_stripe_packet(datagram);
    if (is_stripe_of(datagram, corrupt_sequence)) datagram.back() ^= 1;
    return true;
  };
  cluster.run_for(3s);
  EXPECT_GT(player.last_sequence, corrupt_sequence);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST_F(DeadlineTest, MixesNoFogStripeIntoAChunkWhoseAuditItHasAbandoned) {
  TestNode& player = add_playing_player();
  const SequenceNumber corrupt_sequence{player.last_sequence.value + 5};
  std::vector<std::pair<Address, Bytes>> corrupt_datagrams;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (!is_stripe_of(datagram, corrupt_sequence))
      return !cluster.is_edge(source) || is_stripe_packet(datagram);
    if (cluster.is_edge(source)) {
      // Fog nodes send their corrupt stripes again, ahead of each stripe from an edge.
      for (const auto& [address, bytes] : corrupt_datagrams)
        player.node->handle_datagram(cluster.get_time(), address, bytes);
    } else {
      datagram.back() ^= 1;
      corrupt_datagrams.emplace_back(source, datagram);
    }
    return true;
  };
  cluster.run_for(3s);
  EXPECT_GT(player.last_sequence, corrupt_sequence);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST_F(DeadlineTest, PlaysTheChunkAfterASkipByItsDeadline) {
  TestNode& player = add_playing_player();
  const SequenceNumber lost_sequence{player.last_sequence.value + 5};
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    // Only stripes come from edges, so that no status reports the chunk as expired.
    return !is_stripe_of(datagram, lost_sequence) && is_stripe_packet(datagram);
  };
  cluster.run_for(3s);
  EXPECT_EQ(player.skipped_count, 1);
  EXPECT_GT(player.max_delay, 1900ms);
  EXPECT_LE(player.max_delay, 2s);
}

TEST_F(DeadlineTest, LogsSkipsByTheStreamClockWhenStatusesAreQueued) {
  const TestNode& reference = cluster.add_player();
  TestNode& player = add_playing_player();
  player.access_delay = 1100ms;
  player.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  cluster.run_for(8s);
  int lag_sum = 0;
  const int sample_count = 40;
  for (int sample = 0; sample < sample_count; ++sample) {
    cluster.run_for(100ms);
    lag_sum += reference.played_count - player.played_count - player.skipped_count;
  }
  const Duration chunk_interval = 54ms;
  EXPECT_GT(lag_sum * chunk_interval / sample_count, 1900ms);
  EXPECT_LT(lag_sum * chunk_interval / sample_count, 2700ms);
}

// The player is at chunk 1:100. Epoch 1 ends at 1:109, and chunks up to 2:4 have expired.
class EpochEndTest : public DeadlineTest {
 protected:
  EpochEndTest() {
    assembler.start_playback(now, SequenceNumber::from_parts(1, 100));
    status.latest_sequence = SequenceNumber::from_parts(2, 40);
    status.expired_sequence = SequenceNumber::from_parts(2, 4);
    status.chunk_interval = 50ms;
    index.add_epoch(2, SequenceNumber::from_parts(1, 109));
  }
  // Delivers `status` with the answer to the player's request for the index.
  void receive_status(TimePoint time, Duration rtt) {
    index.answer_requests(log, assembler.get_next_sequence());
    stream.handle_status(time, status, rtt);
  }

  const TimePoint now{10s};
  std::shared_ptr<ClusterInfo> info = std::make_shared<ClusterInfo>();
  TestNode output{cluster, {}};
  StreamInfo stream{info->settings, TrackId{}};
  PlayerHooks hooks;
  PlaybackLog log{output, Settings{}.playout_deadline};
  ChunkAssembler assembler{*info, hooks, stream, log};
  EdgeStatus status;
  TestIndex index{{}};
};

TEST_F(EpochEndTest, LogsItIfARefusalPrecedesTheStatus) {
  stream.add_expired_sequence(status.expired_sequence);
  assembler.add_known_sequence(now, status.latest_sequence);
  assembler.release_chunks(now);
  receive_status(now + 300ms, 300ms);
  assembler.release_chunks(now + 300ms);
  EXPECT_EQ(output.skipped_count, 10 + 5);
}

TEST_F(EpochEndTest, LogsAnUnknownChunkBeforeKnownOnes) {
  stream.add_expired_sequence(SequenceNumber::from_parts(1, 102));
  assembler.add_known_sequence(now, SequenceNumber::from_parts(1, 105));
  receive_status(now, 30ms);
  assembler.add_known_sequence(now, status.latest_sequence);
  assembler.release_chunks(now);
  EXPECT_EQ(output.skipped_count, 10 + 5);
}

TEST_F(EpochEndTest, LogsEveryEpochThatPassedUnseen) {
  const std::uint32_t last_epoch = 36;
  for (std::uint32_t epoch = 3; epoch <= last_epoch; ++epoch)
    index.add_epoch(epoch, SequenceNumber::from_parts(epoch - 1, 109));
  status.latest_sequence = SequenceNumber::from_parts(last_epoch, 40);
  status.expired_sequence = SequenceNumber::from_parts(last_epoch, 4);
  for (int status_index = 0; status_index < 5; ++status_index) {
    receive_status(now, 30ms);
    assembler.add_known_sequence(now, status.latest_sequence);
    assembler.release_chunks(now);
  }
  EXPECT_EQ(output.skipped_count, 10 + 110 * (last_epoch - 2) + 5);
  // A failed origin may have published chunks that no edge can name.
  EXPECT_TRUE(output.notices.contains(PlayerNotice::gap));
}

TEST_F(EpochEndTest, LogsAGapUntilAnEdgeKnowsTheEnd) {
  stream.handle_status(now, status, 30ms);
  assembler.release_chunks(now);
  assembler.release_chunks(now + 1s);
  EXPECT_EQ(output.skipped_count, 5);
  EXPECT_EQ(output.notices[PlayerNotice::gap],
            std::to_string(SequenceNumber::from_parts(1, 100).value));
  receive_status(now + 9s, 30ms);
  assembler.release_chunks(now + 9s);
  EXPECT_EQ(output.skipped_count, 10 + 5);
}

TEST_F(EpochEndTest, LogsChunksAfterThePredecessorWhenAStaleEdgeNamesThem) {
  receive_status(now, 30ms);
  assembler.release_chunks(now);
  log.add_named_chunk({}, SequenceNumber::from_parts(1, 112));
  EXPECT_EQ(output.skipped_count, 13 + 5);
}

TEST_F(EpochEndTest, UndatedAnnouncementDoesNotMakeThePositionCurrent) {
  receive_status(now, 30ms);
  status.latest_sequence = SequenceNumber::from_parts(3, 1);
  for (int count = 0; count < 2; ++count) receive_status(now + 10s, 30ms);
  EXPECT_TRUE(stream.is_status_stale(now + 10s));
}

TEST_F(EpochEndTest, AfterAFailoverOnlyTheChunksOfTheOldEpochAreOverdue) {
  status.latest_age = status.origin_silence = 1800ms;
  receive_status(now, 30ms);
  const DeadlineEstimator& deadlines = stream.get_deadlines();
  EXPECT_TRUE(deadlines.is_request_due(now, {status.latest_sequence.get_next(), now}, now));
  EXPECT_FALSE(deadlines.is_request_due(now, {SequenceNumber::from_parts(3, 0), now}, now));
}

TEST_F(EpochEndTest, InheritedChunkIsOverdueAlthoughTheNewLeaderHasEndedTheSilence) {
  status.latest_age = 1800ms;
  receive_status(now, 30ms);
  const SequenceNumber inherited_sequence = status.latest_sequence.get_next();
  EXPECT_FALSE(stream.get_deadlines().is_request_due(now, {inherited_sequence, now}, now));
  stream.handle_status(now,
                       {.echoed_send_time = now.time_since_epoch() - 30ms,
                        .latest_sequence = SequenceNumber::from_parts(3, 0),
                        .chunk_interval = 50ms},
                       30ms);
  EXPECT_TRUE(stream.get_deadlines().is_request_due(now, {inherited_sequence, now}, now));
}

TEST_F(EpochEndTest, FollowsAnEdgeThatSetsItsClockBack) {
  status.echoed_send_time = 1us;
  receive_status(now, 10ms);
  status.stream_time = 960ms;
  receive_status(now + 1s, 14ms);
  EXPECT_EQ(stream.get_origin_time({.sequence = status.latest_sequence}), now + 33ms);
}

TEST_F(EpochEndTest, ChunkThatWasNamedBeforeTheStartDatesTheEarlierOnes) {
  assembler.cancel_start();
  receive_status(now, 30ms);
  assembler.add_known_sequence(now, status.latest_sequence);
  assembler.start_playback(now + 1s, SequenceNumber::from_parts(2, 31));
  assembler.release_chunks(now + 2s);
  EXPECT_EQ(output.skipped_count, 10);
}

TEST_F(DeadlineTest, LogsAGapWhileItHearsNothing) {
  TestNode& player = add_playing_player();
  player.filter_datagram = drop_datagram;
  cluster.run_for(1500ms);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::gap));
  cluster.run_for(600ms);
  EXPECT_EQ(player.notices[PlayerNotice::gap], std::to_string(player.last_sequence.value + 1));
}

TEST(MissingKeyTest, SkipsAVerifiedChunkNoSoonerThanItsOwnDeadline) {
  SmallCluster cluster{{.key_rotation_interval = 5s}, 100, 60};
  TestNode& player = cluster.add_player();
  cluster.run_for(2s);
  player.filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
    return !cluster.is_edge(source);
  };
  Duration stall_duration{};
  for (int step = 0; step < 15'000 && player.skipped_count == 0; ++step) {
    const int played_count = player.played_count;
    cluster.run_for(1ms);
    stall_duration = player.played_count == played_count ? stall_duration + 1ms : 0us;
  }
  ASSERT_GT(player.skipped_count, 0);
  // The skipped chunk began at least 40 ms after the last played one.
  EXPECT_GE(player.last_delay + stall_duration, 2s + 40ms);
}

TEST_F(DeadlineTest, CatchesUpWithoutOverflowingTheDownlinkQueue) {
  cluster.run_for(450ms);  // The start is this old.
  TestNode& player = cluster.add_player(true);
  int burst_count = 0;
  int max_burst_count = 0;
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    burst_count += is_stripe_packet(datagram) ? 1 : 0;
    return true;
  };
  for (int step = 0; step < 100; ++step) {
    cluster.run_for(20ms);
    max_burst_count = std::max(max_burst_count, std::exchange(burst_count, 0));
  }
  EXPECT_GT(player.played_count, 40);
  EXPECT_LE(max_burst_count, 4 * data_stripe_count);
}

TEST_F(DeadlineTest, WaitsForTheNextKeyframeOnlyIfTheDownlinkCannotFetchTheBacklog) {
  cluster.run_for(450ms);  // The start is this old.
  TestNode& narrow_player = cluster.add_player();
  narrow_player.kilobyte_duration = 1750us;  // 4.6 Mbps.
  TestNode& wide_player = cluster.add_player();
  wide_player.kilobyte_duration = 400us;
  cluster.run_for(400ms);
  EXPECT_EQ(narrow_player.played_count, 0);
  EXPECT_GT(wide_player.played_count, 0);
  cluster.run_for(5s);
  EXPECT_GT(narrow_player.played_count, 80);
  EXPECT_EQ(narrow_player.skipped_count, 0);
}

TEST_F(DeadlineTest, KeepsItsStartIfOneStallInterruptsTheFirstStripes) {
  cluster.run_for(450ms);
  TestNode& player = cluster.add_player(true);
  player.kilobyte_duration = 100us;
  int stripe_count = 0;
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    stripe_count += is_stripe_packet(datagram) ? 1 : 0;
    // The rest of the first burst is lost, so the measurement ends in the retry.
    return !is_stripe_packet(datagram) || stripe_count <= 10 || stripe_count > 40;
  };
  cluster.run_for(500ms);
  EXPECT_GT(player.played_count, 0);
}

class DistantJoinTest : public DeadlineTest, public testing::WithParamInterface<int> {};

TEST_P(DistantJoinTest, SkipsNothingAtAnyKeyframePhaseWhenOneStripeIsLost) {
  std::vector<TestNode*> players;
  for (int index = 0; index < 8; ++index) {
    TestNode& player = *players.emplace_back(&cluster.add_player());
    player.access_delay = GetParam() * 1ms / 2;
    player.filter_datagram = [stripe_count = 0](const Address& /*source*/,
                                                Bytes& datagram) mutable {
      return !is_stripe_packet(datagram) || ++stripe_count != 1;
    };
    cluster.run_for(125ms);
  }
  cluster.run_for(6s);
  for (const TestNode* player : players) {
    EXPECT_GT(player->played_count, 50);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(RoundTripMilliseconds, DistantJoinTest, testing::Values(300, 400, 500));

}  // namespace
}  // namespace fogrelay::player
