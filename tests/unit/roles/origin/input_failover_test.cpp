// No input that an origin has received is lost or repeated.
#include <gmock/gmock.h>

#include "roles/origin/late_chunk.h"
#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

// Origin 0 leads first.
class InputFailoverTest : public testing::Test {
 protected:
  explicit InputFailoverTest(std::size_t origin_count = 3)
      : cluster{{.origin_count = origin_count,
                 .input_rate = Bitrate::from_mbps(1),
                 .payload_alignment = packable_packet_size}} {}

  void SetUp() override {
    cluster.run_for(6300ms);
    ASSERT_EQ(cluster.get_leader_index(), 0U);
  }

  [[nodiscard]] std::ptrdiff_t count_discontinuities() const {
    cluster.expect_unbroken_chain();
    const auto chunks = cluster.get_published_chunks();
    EXPECT_LT(cluster.now - chunks.back()->input_time, 2s);
    return std::count_if(chunks.begin() + 1, chunks.end(),
                         [](const RecordedChunk* chunk) { return chunk->header.is_discontinuity; });
  }

  [[nodiscard]] std::ptrdiff_t count_failovers() const {
    return std::ranges::count_if(cluster.get_published_chunks(), [](const RecordedChunk* chunk) {
      return chunk->header.sequence.get_index() == 0 && chunk->header.predecessor.is_set();
    });
  }

  LateInput read_late_input(std::size_t origin_index) {
    const LogCopy copy = cluster.read_log(origin_index, get_late_track_id({}), true);
    EXPECT_EQ(copy.error + copy.warning, "");
    EXPECT_FALSE(copy.sealed_chunks.empty());
    LateInput late_input;
    Bytes buffer;
    for (const auto& [sequence, sealed_chunk] : copy.sealed_chunks) {
      const ChunkHeader header = parse_chunk_header(sealed_chunk).value();
      const ContentKey key = cluster.keys->derive_content_key(header.track_id, header.key_id);
      late_input.add_chunk(open_late_chunk(sealed_chunk, key, buffer).value());
    }
    return late_input;
  }

  // The origin's late chunks have the size of each gap between two published chunks.
  void expect_stored_input(std::size_t origin_index, TimePoint start_time = {}) {
    const LateInput late_input = read_late_input(origin_index);
    const auto chunks = cluster.get_published_chunks();
    for (std::size_t index = 0; index + 1 < chunks.size(); ++index) {
      const RecordedChunk& chunk = *chunks[index];
      if (chunk.input_time < start_time) continue;
      const Bytes gap = late_input.copy_gap(chunk.header.sequence, chunks[index + 1]->header);
      EXPECT_EQ(chunk.input_offset + chunk.payload.size() + gap.size(),
                chunks[index + 1]->input_offset);
    }
  }

  // The input of each origin is held back for `duration`, and then arrives at once.
  void stall_input(Duration duration) {
    cluster.stall_duration = duration;
    cluster.schedule_event(duration + 100ms, [this] { cluster.stall_duration = 0us; });
    for (; duration >= 0us; duration -= 1ms) {
      for (std::size_t index = 0; index < cluster.options.origin_count; ++index)
        cluster.get_host(index).input_delay = duration;
      cluster.run_for(1ms);
    }
  }

  // Drops the second packet of every `frame_interval`-th frame.
  void damage_input(std::size_t origin_index, int frame_interval) {
    cluster.get_host(origin_index).modify_input = [frame_interval, frame_count = 0,
                                                   bytes = Bytes{}](InputData& input) mutable {
      if (++frame_count % frame_interval != 0) return;
      bytes.assign(input.bytes.begin(), input.bytes.end());
      bytes.erase(bytes.begin() + packable_packet_size, bytes.begin() + 2 * packable_packet_size);
      input.bytes = bytes;
      input.is_damaged = true;
    };
  }

  void restart_origin(std::size_t index) {
    TestHost& host = cluster.get_host(index);
    host.origin->shut_down(host.get_local_time());
    cluster.kill_origin(index, fakes::DiskState::kept);
    cluster.start_node(index);
  }

  TestCluster cluster;
};

TEST_F(InputFailoverTest, InputOfALongStallIsStoredButNotSent) {
  stall_input(3s);
  cluster.run_for(3s);
  EXPECT_EQ(count_discontinuities(), 1);
  EXPECT_EQ(count_failovers(), 0);
  for (const std::size_t index : {0, 1, 2}) expect_stored_input(index);
}

// The parameters are the number of origins, and the duration of a stall in seconds.
class ShutdownTest : public testing::WithParamInterface<std::pair<std::size_t, int>>,
                     public InputFailoverTest {
 protected:
  ShutdownTest() : InputFailoverTest{GetParam().first} {}
};

TEST_P(ShutdownTest, OriginsThatShutDownTogetherStoreTheirInput) {
  stall_input(std::chrono::seconds{GetParam().second});
  cluster.run_for(110ms);
  const std::uint64_t received_size = cluster.get_host(0).next_input_offsets.at({});
  for (std::size_t index = 0; index < GetParam().first; ++index) {
    TestHost& host = cluster.get_host(index);
    TimePoint time = host.get_local_time();
    host.origin->shut_down(time);
    while (!host.origin->poll_final_write(time)) time += 1ms;
    cluster.kill_origin(index, fakes::DiskState::kept);
  }
  const RecordedChunk& last_chunk = cluster.sealed_chunks.rbegin()->second;
  for (std::size_t index = 0; index < GetParam().first; ++index) {
    cluster.get_host(index).receives_input = false;
    cluster.start_node(index);
  }
  cluster.run_for(25s);
  const LateInput late_input = read_late_input(0);
  std::uint64_t stored_size = cluster.sealed_chunks.begin()->second.input_offset;
  for (const auto& [sequence, chunk] : cluster.sealed_chunks)
    stored_size += chunk.payload.size() + late_input.copy_gap(sequence, std::nullopt).size();
  // Of three origins, the leader leaves its unsealed live input to a successor.
  EXPECT_GE(stored_size, GetParam().first == 1 ? received_size : last_chunk.input_offset);
}

INSTANTIATE_TEST_SUITE_P(Origins, ShutdownTest,
                         testing::Values(std::pair{1, 0}, std::pair{1, 4}, std::pair{1, 30},
                                         std::pair{3, 4}));

// journal/bugs/shutdown-omits-sealed-chunk.md
TEST(ManyTracksShutdownTest, StoresEverySealedChunkOnASlowDisk) {
  for (Duration phase = 0ms; phase < 400ms; phase += 10ms) {
    TestCluster cluster{{.edge_count = 0,
                         .other_tracks = {{{1}, {Bitrate::from_mbps(3)}, "second"},
                                          {{2}, {Bitrate::from_mbps(2)}, "third"}}}};
    TestHost& host = cluster.get_host(0);
    host.disk.set_sync_latency(60ms);
    cluster.run_for(2s + phase);
    TimePoint time = host.get_local_time();
    host.origin->shut_down(time);
    while (!host.origin->poll_final_write(time)) time += 1ms;
    for (const auto& [track_id, track] : cluster.tracks)
      ASSERT_TRUE(host.origin->find_stored_chunk(track_id, track.sealed_chunks.rbegin()->first));
  }
}

TEST_F(InputFailoverTest, LateInputOutlastsRestartsAndExpiresWithThePublishedChunks) {
  stall_input(3s);
  cluster.run_for(3s);
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).receives_input = false;
  cluster.run_for(120s);
  cluster.kill_origin(1, fakes::DiskState::empty);
  cluster.start_node(1);
  for (const std::size_t index : {0, 2}) restart_origin(index);
  cluster.run_for(5s);
  expect_stored_input(1);

  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).receives_input = true;
  cluster.run_for(100s);
  EXPECT_FALSE(cluster.read_log(1).has_late_input);
}

// The parameter is the number of packets that the leader receives of its last frame, which has 13.
class FrameCutTest : public InputFailoverTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(EachPacket, FrameCutTest, testing::Range(1, 13));

TEST_P(FrameCutTest, FailoverBetweenDifferentBytesStoresTheRestOfAFrame) {
  // The leader's last chunk ends inside a frame, whose other bytes differ between the origins.
  cluster.get_host(0).modify_input = [this](InputData& input) {
    if (cluster.now < TimePoint{7300ms}) return;
    ASSERT_EQ(input.bytes.size(), 13 * packable_packet_size);
    input.bytes = input.bytes.first(static_cast<std::size_t>(GetParam()) * packable_packet_size);
    cluster.get_host(0).receives_input = false;
  };
  cluster.get_host(0).modify_frame = [](Bytes& frame) { ++frame.front(); };
  cluster.run_for(6s);
  ASSERT_EQ(count_discontinuities(), 1);
  expect_stored_input(1);
}

TEST_F(InputFailoverTest, FailoverAfterThePacketWithAFramesTimestampsStoresTheRest) {
  cluster.get_host(0).modify_input = [this](InputData& input) {
    if (cluster.now < TimePoint{7300ms}) return;
    input.bytes = input.bytes.first(packable_packet_size);
    cluster.get_host(0).receives_input = false;
  };
  cluster.get_host(0).modify_frame = [](Bytes& frame) { ++frame.at(9); };
  cluster.run_for(6s);
  expect_stored_input(1);
}

TEST_F(InputFailoverTest, FailoverDuringAStallStoresEachByteOnce) {
  stall_input(3s);
  cluster.run_for(150ms);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(4s);
  EXPECT_EQ(count_discontinuities(), 1);
  expect_stored_input(1);
}

TEST_F(InputFailoverTest, SuccessorStoresTheLateInputThatACrashedLeaderHadQueued) {
  for (const Duration delay : {1900ms, 2500ms, 3700ms}) {
    stall_input(40s);
    cluster.run_for(delay);
    const std::size_t leader_index = cluster.get_leader_index();
    cluster.kill_origin(leader_index, fakes::DiskState::kept);
    cluster.run_for(8s);
    cluster.start_node(leader_index);
    cluster.run_for(3s);
    const TimePoint start_time = cluster.now - 55s;
    for (const std::size_t index : {0, 1, 2}) expect_stored_input(index, start_time);
  }
}

TEST_F(InputFailoverTest, InputOfTwoSuccessiveFailoversIsStored) {
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(false);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.run_for(40s);
  cluster.start_node(0);
  cluster.get_host(0).receives_input = false;
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(true);
  const std::size_t chunk_count = cluster.get_published_chunks().size();
  for (int count = 0; count < 200 && cluster.get_published_chunks().size() < chunk_count + 5;
       ++count)
    cluster.run_for(50ms);
  const std::size_t leader_index = cluster.get_leader_index();
  restart_origin(leader_index);
  cluster.run_for(10s);
  expect_stored_input(3 - leader_index);
}

TEST_F(InputFailoverTest, InputOfALongFailoverIsStored) {
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(false);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(20s);
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(true);
  cluster.run_for(10s);
  EXPECT_EQ(count_discontinuities(), 1);
  expect_stored_input(2);
}

TEST_F(InputFailoverTest, InputThatEndsDuringAFailoverIsStored) {
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, true);
  cluster.run_for(6s);
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).receives_input = false;
  const std::uint64_t end_offset = cluster.tracks.at({}).input_offset;
  cluster.run_for(2s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, false);
  cluster.run_for(5s);
  const RecordedChunk& last = *cluster.get_published_chunks().back();
  EXPECT_EQ(last.input_offset + last.payload.size() +
                read_late_input(2).copy_gap(last.header.sequence, std::nullopt).size(),
            end_offset);
}

class RandomInputFaultTest : public InputFailoverTest, public testing::WithParamInterface<int> {};

// Each round has a stall of all inputs, and one fault of an origin before, in or after that stall.
TEST_P(RandomInputFaultTest, PublishedAndLateChunksHaveEachByteOnce) {
  Random random{expand_test_seed(GetParam())};
  const auto draw_duration = [&](Duration limit) {
    return floor<std::chrono::milliseconds>(scale_duration(limit, random.generate_fraction()));
  };
  for (int round = 0; round < 3; ++round) {
    const std::size_t index =
        (cluster.get_leader_index() + (random.generate_fraction() < 0.8 ? 0 : 1)) % 3;
    const auto kind = static_cast<int>(4 * random.generate_fraction());
    const Duration start_delay = draw_duration(5s);
    const Duration end_delay = start_delay + draw_duration(3s);
    cluster.schedule_event(start_delay, [=, this] {
      if (kind == 0) cluster.kill_origin(index, fakes::DiskState::kept);
      if (kind == 1) cluster.set_paused(index, true);
      if (kind == 2) cluster.set_isolated(index, true);
      if (kind == 3) restart_origin(index);
    });
    cluster.schedule_event(end_delay, [=, this] {
      if (kind == 0) cluster.start_node(index);
      if (kind == 1) cluster.set_paused(index, false);
      if (kind == 2) cluster.set_isolated(index, false);
    });
    cluster.run_for(1s);
    stall_input(draw_duration(2s) + (round == 0 ? 2s : 0s));
    cluster.run_for(100ms);
    cluster.stall_duration = 5s;  // A leader may be paused before it publishes the burst's start.
    cluster.run_for(12s);
  }
  cluster.expect_unbroken_chain();
  for (const std::size_t index : {0, 1, 2}) expect_stored_input(index);
}

// In most of these seeds, a successor does not know all late chunks of its predecessor.
INSTANTIATE_TEST_SUITE_P(Seeds, RandomInputFaultTest,
                         testing::Values(1, 2, 32, 37, 61, 129, 152, 192, 249, 262));

TEST_F(InputFailoverTest, LeaderThatReceivesNothingLosesNoInput) {
  cluster.blocked_paths = {{1, 0}, {2, 0}, {3, 0}, {4, 0}};
  cluster.run_for(4s);
  EXPECT_EQ(count_discontinuities(), 0);
  EXPECT_EQ(count_failovers(), 1);
}

TEST_F(InputFailoverTest, LeaderWhoseLargePacketsAreDroppedLosesNoInput) {
  for (int index = 0; index < 10; ++index) {
    TestHost& leader = cluster.get_host(cluster.get_leader_index());
    leader.max_send_size = 1000;
    cluster.run_for(4s);
    leader.max_send_size = max_datagram_size;
    cluster.run_for(5023ms);
  }
  EXPECT_EQ(count_discontinuities(), 0);
  EXPECT_EQ(count_failovers(), 10);
}

TEST_F(InputFailoverTest, RollingRestartLosesNoInputIfTheEncoderReconnectsSlowly) {
  for (const std::size_t index : {1, 2, 0}) {
    TestHost& host = cluster.get_host(index);
    restart_origin(index);
    host.receives_input = false;
    cluster.schedule_event(3s, [&host] { host.receives_input = true; });
    for (int count = 0; count < 500 && !host.origin->is_ready(); ++count) cluster.run_for(10ms);
    ASSERT_TRUE(host.origin->is_ready());
  }
  EXPECT_EQ(count_discontinuities(), 0);
}

TEST_F(InputFailoverTest, StandbyWithoutEarlierInputLeavesTheTakeoverToTheOther) {
  restart_origin(1);
  cluster.get_host(1).receives_input = false;
  cluster.run_for(3s);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(200ms);
  cluster.get_host(1).receives_input = true;
  cluster.run_for(4s);
  EXPECT_EQ(count_discontinuities(), 0);
}

TEST_F(InputFailoverTest, NewLeaderDoesNotRepeatTheQueueOfAReconnectingEncoder) {
  for (const std::size_t index : {1, 2}) {
    restart_origin(index);
    cluster.get_host(index).input_delay = 1500ms;
    cluster.run_for(500ms);
  }
  cluster.get_host(0).receives_input = false;
  restart_origin(0);
  cluster.run_for(4s);
  EXPECT_EQ(count_discontinuities(), 0);
  EXPECT_EQ(count_failovers(), 1);
}

TEST_F(InputFailoverTest, StandbyWithOtherTimestampsForTheSameFramesRepeatsNothing) {
  for (const Duration offset : {2s, -2s}) {
    const std::size_t leader_index = cluster.get_leader_index();
    for (const std::size_t index : {0, 1, 2}) {
      TestHost& host = cluster.get_host(index);
      host.modify_frame = [index](Bytes& frame) {
        frame.back() = static_cast<std::uint8_t>(index);
      };
      host.modify_input = [=](InputData& input) {
        if (index != leader_index) input.media_time = input.media_time.value() + offset;
      };
    }
    cluster.run_for(10s);
    restart_origin(leader_index);
    cluster.run_for(4s);
  }
  const auto chunks = cluster.get_published_chunks();
  EXPECT_TRUE(std::ranges::is_sorted(chunks, {}, &RecordedChunk::input_offset));
  EXPECT_LT(cluster.get_longest_gap(), 1s);
}

// The parameters are the stall's duration in seconds, and the offset of the standbys' timestamps.
class StalledStandbyTest : public InputFailoverTest,
                           public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(StalledStandbyTest, SuccessorDoesNotRepeatTheInputOfItsStall) {
  const std::chrono::seconds stall_duration{std::get<0>(GetParam())};
  for (const std::size_t index : {1, 2}) {
    cluster.get_host(index).modify_input = [](InputData& input) {
      input.media_time = input.media_time.value() + std::chrono::seconds{std::get<1>(GetParam())};
    };
  }
  cluster.run_for(10s);
  cluster.stall_duration = stall_duration;
  for (Duration delay = stall_duration; delay >= 0us; delay -= 1ms) {
    for (const std::size_t index : {1, 2}) cluster.get_host(index).input_delay = delay;
    if (delay == 1s) cluster.kill_origin(0, fakes::DiskState::kept);
    cluster.run_for(1ms);
  }
  cluster.run_for(5s);
  EXPECT_EQ(count_failovers(), 1);
  EXPECT_EQ(count_discontinuities(), 0);
}

INSTANTIATE_TEST_SUITE_P(Stalls, StalledStandbyTest,
                         testing::Combine(testing::Values(7, 20), testing::Values(0, -100)));

TEST_F(InputFailoverTest, LeaderWithDamagedInputIsReplacedOnceWithoutLoss) {
  damage_input(0, 3);
  cluster.run_for(6s);
  EXPECT_EQ(cluster.get_leader_index(), 1U);
  cluster.get_host(0).modify_input = nullptr;
  cluster.run_for(70s);
  EXPECT_EQ(count_failovers(), 1);
  const auto chunks = cluster.get_published_chunks();
  for (std::size_t index = 1; index < chunks.size(); ++index) {
    const RecordedChunk& previous = *chunks[index - 1];
    ASSERT_FALSE(chunks[index]->header.is_discontinuity);
    // The difference is the packets that the leader never received.
    ASSERT_LE(chunks[index]->input_offset - previous.input_offset - previous.payload.size(),
              5 * packable_packet_size);
  }
}

TEST_F(InputFailoverTest, OnlyTheStandbyWithCleanInputTakesOver) {
  for (const std::size_t index : {0, 1}) damage_input(index, 10);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_leader_index(), 2U);
  EXPECT_EQ(count_failovers(), 1);
}

TEST_F(InputFailoverTest, RareOrSimilarDamageCausesNoFailover) {
  damage_input(0, 1000);
  cluster.run_for(70s);
  for (const int index : {0, 1, 2}) damage_input(index, 50 + 40 * index);
  cluster.run_for(40s);
  restart_origin(1);
  cluster.run_for(40s);
  EXPECT_EQ(count_failovers(), 0);
}

TEST_F(InputFailoverTest, SegmentsThatReachTheOriginsAtDifferentTimesCauseNoFailover) {
  const auto send_segments = [&](Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      for (const int index : {0, 1, 2}) {
        const Duration phase = (cluster.now.time_since_epoch() + index * 530ms) % 1600ms;
        cluster.get_host(index).input_delay = 1600ms - phase;
      }
      cluster.run_for(1ms);
    }
  };
  send_segments(10s);
  const std::ptrdiff_t failover_count = count_failovers();
  send_segments(20s);
  EXPECT_EQ(count_failovers(), failover_count);
}

// Origin 0 may have published further chunks together with origin 1, for all that origin 2 knows.
TEST_F(InputFailoverTest, CopyIsRefusedAfterAReplacementWhileTheLastLeaderIsDown) {
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).receives_input = false;
  cluster.run_for(3s);
  const LogCopy expected = cluster.read_log(0);
  ASSERT_FALSE(expected.sealed_chunks.empty());
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.kill_origin(1, fakes::DiskState::empty);
  cluster.run_for(3s);
  cluster.start_node(1);
  cluster.run_for(100s);
  EXPECT_THAT(cluster.read_log(2).error, testing::HasSubstr("caught up"));
  EXPECT_TRUE(cluster.read_log(2, {}, true).sealed_chunks == expected.sealed_chunks);

  cluster.start_node(0);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.read_log(2).sealed_chunks == expected.sealed_chunks);
}

}  // namespace
}  // namespace fogrelay::origin
