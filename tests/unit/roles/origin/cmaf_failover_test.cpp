// A failover neither loses nor repeats a byte of a CMAF source's objects.
#include <gtest/gtest.h>

#include "base/byte_writer.h"
#include "roles/origin/late_chunk.h"
#include "test_cluster.h"
#include "wire/coding/object_record.h"

namespace fogrelay::origin {
namespace {

constexpr Duration frame_interval = 40ms;
constexpr std::size_t frames_per_segment = 50;
constexpr std::array<std::size_t, 2> frame_sizes{5000, 400};  // Video and audio.

// One origin's download of one representation. It starts with the next segment.
struct Download {
  std::optional<std::size_t> next_frame_index;
  Duration delay{};
};

// Origin 0 leads first. The source is chunked, and each origin divides the frames differently.
class CmafFailoverTest : public testing::Test {
 protected:
  void SetUp() override { start_first_term(); }

  void start_first_term() {
    pull_source();
    cluster.run_for(2s);
    is_source_stalled = false;
    cluster.run_for(7s);
    ASSERT_EQ(cluster.get_leader_index(), 0U);
  }

  static Bytes create_frame(std::size_t representation, std::size_t frame_index, int generation) {
    Bytes frame(frame_sizes.at(representation));
    Random{expand_test_seed((((frame_index * 2) + representation) * 8) + generation)}.fill_bytes(
        frame);
    return frame;
  }

  static ObjectId get_object_id(std::size_t representation, std::size_t frame_index) {
    return (frame_index / frames_per_segment * 2) + representation;
  }

  void send_record(std::size_t origin_index, const ObjectRecord& record, InputData input) {
    Bytes bytes;
    append_object_record(bytes, record);
    input.bytes = bytes;
    input.is_late = late_origin_indices.contains(origin_index);
    TestHost& host = cluster.get_host(origin_index);
    host.origin->handle_input(host.get_local_time(), {}, input);
  }

  void send_frame(std::size_t origin_index, std::size_t representation, std::size_t frame_index) {
    const Bytes frame = create_frame(representation, frame_index, source_generation);
    const std::size_t index = frame_index % frames_per_segment;
    const bool is_video = representation == 0;
    if (index == 0 && is_video) {
      send_record(origin_index, {RecordKind::padding},
                  {.is_random_access = true, .switch_point = frame_index * 3600});
    }
    const ObjectRecord record{.object_id = get_object_id(representation, frame_index),
                              .offset = index * frame.size(),
                              .body = frame,
                              .is_last = index + 1 == frames_per_segment};
    const std::size_t size = 100 * (origin_index + 1);
    send_record(origin_index, record.get_prefix(size), {.has_video = is_video});
    send_record(origin_index, record.remove_prefix(size), {.has_video = is_video});
  }

  void pull_source() {
    source_frame_count += is_source_stalled ? 0 : 1;
    for (const std::size_t origin_index : {0, 1, 2}) {
      if (const TestHost& host = cluster.get_host(origin_index); !host.origin || host.is_paused)
        continue;
      for (const std::size_t representation : {1, 0}) {
        Download& download = downloads.at(origin_index).at(representation);
        std::size_t index =
            download.next_frame_index.value_or((source_frame_count + frames_per_segment - 2) /
                                               frames_per_segment * frames_per_segment);
        for (; index + (download.delay / frame_interval) < source_frame_count; ++index)
          send_frame(origin_index, representation, index);
        download.next_frame_index = index;
      }
    }
    cluster.schedule_event(frame_interval, [this] { pull_source(); });
  }

  // Steps of one frame cause no failover.
  void delay_downloads(std::size_t origin_index, Duration video_delay, Duration audio_delay) {
    auto& [video, audio] = downloads.at(origin_index);
    while (video.delay < video_delay || audio.delay < audio_delay) {
      video.delay = std::min(video_delay, video.delay + frame_interval);
      audio.delay = std::min(audio_delay, audio.delay + frame_interval);
      cluster.run_for(2 * frame_interval);
    }
  }

  void restart_origin(std::size_t index) {
    TestHost& host = cluster.get_host(index);
    host.origin->shut_down(host.get_local_time());
    cluster.kill_origin(index, fakes::DiskState::kept);
    cluster.start_node(index);
    downloads.at(index) = {};
  }

  // The source reuses its names for other bytes.
  void restart_source() {
    ++source_generation;
    source_frame_count = 0;
    downloads = {};
    for (const std::size_t index : {0, 1, 2}) {
      if (!cluster.get_host(index).origin) continue;
      send_record(index, {RecordKind::reset}, {.is_discontinuity = true, .has_video = false});
    }
  }

  [[nodiscard]] std::ptrdiff_t count_discontinuities() const {
    const auto chunks = cluster.get_published_chunks(TrackId{});
    return std::count_if(chunks.begin() + 1, chunks.end(),
                         [](const RecordedChunk* chunk) { return chunk->header.is_discontinuity; });
  }

  std::map<SequenceNumber, Bytes> read_late_input(std::size_t origin_index) {
    std::map<SequenceNumber, Bytes> payloads;
    Bytes buffer;
    for (const auto& [sequence, sealed_chunk] :
         cluster.read_log(origin_index, get_late_track_id({}), true).sealed_chunks) {
      const ChunkHeader header = parse_chunk_header(sealed_chunk).value();
      const ContentKey key = cluster.keys->derive_content_key(header.track_id, header.key_id);
      const LateContent content = open_late_chunk(sealed_chunk, key, buffer).value();
      ByteView records = content.payload;
      while (!records.empty() && read_object_record(records)) continue;
      EXPECT_TRUE(records.empty()) << "a record spans two late chunks";
      append_bytes(payloads[content.anchor], content.payload);
    }
    return payloads;
  }

  // Each record continues its object, and each object equals the source's.
  void expect_exact_objects(std::map<SequenceNumber, Bytes> late_input = {}) {
    std::map<ObjectId, Bytes> objects;
    std::set<std::uint32_t> switch_points;
    int reset_count = 0;
    for (const RecordedChunk* chunk : cluster.get_published_chunks(TrackId{})) {
      if (const auto switch_point = chunk->header.switch_point) {
        ASSERT_TRUE(switch_points.insert(*switch_point).second) << *switch_point;
      }
      Bytes payload = std::exchange(late_input[{}], {});  // It precedes the first chunk.
      append_bytes(payload, chunk->payload);
      append_bytes(payload, late_input[chunk->header.sequence]);
      for (ByteView bytes = payload; !bytes.empty();) {
        const ObjectRecord record = read_object_record(bytes).value();
        if (record.kind == RecordKind::reset) {
          ++reset_count;
          objects.clear();
          switch_points.clear();
        }
        if (record.kind != RecordKind::data) continue;
        ASSERT_EQ(record.offset, objects[record.object_id].size()) << record.object_id;
        append_bytes(objects[record.object_id], record.body);
      }
    }
    ASSERT_EQ(reset_count, source_generation);
    ASSERT_GT(source_frame_count, 3 * frames_per_segment);
    for (std::size_t first = 0; first + (3 * frames_per_segment) < source_frame_count;
         first += frames_per_segment) {
      for (const std::size_t representation : {0, 1}) {
        Bytes expected;
        for (std::size_t index = first; index < first + frames_per_segment; ++index)
          append_bytes(expected, create_frame(representation, index, source_generation));
        const ObjectId id = get_object_id(representation, first);
        ASSERT_TRUE(objects[id] == expected) << "object " << id << ": " << objects[id].size();
      }
    }
  }

  // The second rendition makes chunks carry switch points.
  TestCluster cluster{{.origin_count = 3,
                       .input_rate = Bitrate::from_mbps(1.2),
                       .other_tracks = {{{1}, {Bitrate::from_mbps(0.4)}}},
                       .format = TrackFormat::cmaf}};
  std::array<std::array<Download, 2>, 3> downloads;
  std::set<std::size_t> late_origin_indices;
  std::size_t source_frame_count = 0;
  int source_generation = 0;
  bool is_source_stalled = true;
};

TEST_F(CmafFailoverTest, CrashesAtAnyPointOfASegmentLoseAndRepeatNothing) {
  for (int count = 0; count < 8; ++count) {
    const std::size_t leader_index = cluster.get_leader_index();
    cluster.kill_origin(leader_index, fakes::DiskState::kept);
    cluster.run_for(2s);
    cluster.start_node(leader_index);
    downloads.at(leader_index) = {};
    cluster.run_for(6270ms);
  }
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, StandbyThatIsBehindRepeatsNoByteAndNoSwitchPoint) {
  for (const std::size_t index : {1, 2}) delay_downloads(index, 3s, 3s);
  restart_origin(0);
  cluster.run_for(10s);
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, LeaderThatIsBehindInOneRepresentationLosesNothing) {
  delay_downloads(0, 0s, 3s);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(8s);
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, RollingRestartLosesNothingIfAudioIsJoinedASegmentLater) {
  for (const std::size_t index : {2, 1, 0}) {
    restart_origin(index);
    downloads.at(index).at(1).next_frame_index =
        ((source_frame_count / frames_per_segment) + 2) * frames_per_segment;
    const Origin& origin = *cluster.get_host(index).origin;
    for (int count = 0; count < 500 && !origin.is_ready(); ++count) cluster.run_for(10ms);
    ASSERT_TRUE(origin.is_ready());
  }
  cluster.run_for(6s);
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, StandbyThatHasJustStartedLeavesTheTakeoverToTheOther) {
  restart_origin(1);
  downloads.at(1).at(1).next_frame_index = 6 * frames_per_segment;
  cluster.run_for(1500ms);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(8s);
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, SuccessorThatLacksAnObjectMarksADiscontinuity) {
  for (const std::size_t index : {1, 2}) {
    restart_origin(index);
    downloads.at(index).at(1).next_frame_index = 6 * frames_per_segment;
    cluster.run_for(900ms);
  }
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(3s);
  EXPECT_EQ(count_discontinuities(), 1);
}

TEST_F(CmafFailoverTest, FailoverAsAStalledSourceResumesLosesNothing) {
  is_source_stalled = true;
  cluster.run_for(20s);
  is_source_stalled = false;
  cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::empty);
  cluster.run_for(8s);
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, RestartOfTheSourceIsPublishedOnceIfItPrecedesAFailover) {
  restart_source();
  cluster.run_for(3s);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(8s);
  EXPECT_EQ(count_discontinuities(), 1);
  expect_exact_objects();
}

TEST_F(CmafFailoverTest, PreviousRunIsNotReplayedIfTheChainLacksTheReset) {
  late_origin_indices = {0};
  restart_source();
  late_origin_indices.clear();
  cluster.run_for(4500ms);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.run_for(8s);
  expect_exact_objects(read_late_input(cluster.get_leader_index()));
}

TEST_F(CmafFailoverTest, RestartOfTheSourceDuringAFailoverReplacesTheObjects) {
  for (const std::size_t index : {0, 1}) {
    is_source_stalled = true;
    cluster.run_for(1s);
    is_source_stalled = false;
    cluster.kill_origin(index, fakes::DiskState::kept);
    restart_source();
    cluster.run_for(2s);
    cluster.start_node(index);
    cluster.run_for(8s);
    expect_exact_objects();
  }
}

TEST_F(CmafFailoverTest, RestartOfAllOriginsAndTheSourceOmitsNoByteOfARecurringName) {
  for (const std::size_t index : {0, 1, 2}) cluster.kill_origin(index, fakes::DiskState::kept);
  is_source_stalled = true;
  restart_source();
  for (const std::size_t index : {0, 1, 2}) cluster.start_node(index);
  cluster.run_for(2s);
  is_source_stalled = false;
  cluster.run_for(8s);
  std::map<ObjectId, Bytes> objects;
  for (const RecordedChunk* chunk : cluster.get_published_chunks(TrackId{})) {
    for (ByteView bytes = chunk->payload; !bytes.empty();) {
      const ObjectRecord record = read_object_record(bytes).value();
      if (record.kind != RecordKind::data) continue;
      objects[record.object_id].resize(record.offset);
      append_bytes(objects[record.object_id], record.body);
    }
  }
  Bytes expected;
  for (std::size_t index = 2 * frames_per_segment; index < 3 * frames_per_segment; ++index)
    append_bytes(expected, create_frame(0, index, source_generation));
  EXPECT_TRUE(objects[get_object_id(0, 2 * frames_per_segment)] == expected);
}

class RandomCmafFaultTest : public CmafFailoverTest, public testing::WithParamInterface<int> {};

TEST_P(RandomCmafFaultTest, OriginsWithDifferentDelaysPublishEachByteOnce) {
  Random random{expand_test_seed(GetParam())};
  const auto draw_duration = [&](Duration limit) {
    return scale_duration(limit, random.generate_fraction());
  };
  cluster.stall_duration = 4s;  // A paused leader publishes its last chunk when it resumes.
  for (int round = 0; round < 3; ++round) {
    for (const std::size_t index : {0, 1, 2}) {
      const Duration video_delay = draw_duration(1500ms);
      delay_downloads(index, video_delay, draw_duration(1500ms));
    }
    const std::size_t index = cluster.get_leader_index();
    const auto kind = static_cast<int>(4 * random.generate_fraction());
    if (kind == 0) cluster.kill_origin(index, fakes::DiskState::kept);
    if (kind == 1) cluster.set_paused(index, true);
    if (kind == 2) cluster.set_isolated(index, true);
    if (kind == 3) restart_origin(index);
    cluster.run_for(draw_duration(3s));
    if (kind == 0) cluster.start_node(index);
    if (kind == 0) downloads.at(index) = {};
    if (kind == 1) cluster.set_paused(index, false);
    if (kind == 2) cluster.set_isolated(index, false);
    cluster.run_for(8s);
  }
  EXPECT_EQ(count_discontinuities(), 0);
  expect_exact_objects();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCmafFaultTest, testing::Range(0, 6));

TEST_F(CmafFailoverTest, InputOfALongFailoverIsStored) {
  cluster.stall_duration = 26s;  // The successor publishes the last chunk that it has inherited.
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(false);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.run_for(25s);
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(true);
  cluster.run_for(10s);
  EXPECT_EQ(count_discontinuities(), 1);
  expect_exact_objects(read_late_input(2));
}

TEST_F(CmafFailoverTest, SuccessorStoresTheVideoThatTheLeaderHasLackedForLong) {
  cluster.disable_elections_without_etcd();
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(false);
  downloads[0][0].delay = 1h;
  cluster.run_for(16s);
  ASSERT_EQ(cluster.get_leader_index(), 0U);
  for (const std::size_t index : {1, 2}) cluster.get_host(index).election.set_reachable(true);
  cluster.run_for(10s);
  expect_exact_objects(read_late_input(2));
}

TEST_F(CmafFailoverTest, InputThatTheIngestMarksAsLateIsStoredButNotSent) {
  late_origin_indices = {0};
  cluster.run_for(400ms);
  late_origin_indices.clear();
  cluster.run_for(7s);
  EXPECT_EQ(count_discontinuities(), 1);
  expect_exact_objects(read_late_input(1));
}

class CmafFirstTermTest : public CmafFailoverTest {
  void SetUp() override {}
};

TEST_F(CmafFirstTermTest, InputFromBeforeTheFirstElectionIsPublished) {
  cluster.disable_elections_without_etcd();
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).election.set_reachable(false);
  pull_source();
  cluster.run_for(2s);
  is_source_stalled = false;
  cluster.run_for(3s);
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).election.set_reachable(true);
  cluster.run_for(9s);
  expect_exact_objects();
}

TEST_F(CmafFirstTermTest, InputFromLongBeforeTheFirstElectionIsStored) {
  cluster.disable_elections_without_etcd();
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).election.set_reachable(false);
  pull_source();
  cluster.run_for(2s);
  is_source_stalled = false;
  cluster.run_for(45s);
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).election.set_reachable(true);
  cluster.run_for(12s);
  expect_exact_objects(read_late_input(1));
}

// The parameter is the time in milliseconds from the end of the outage to the leader's crash.
class CmafLateInputTest : public CmafFailoverTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {}

  void set_election_reachable(bool is_reachable) {
    cluster.disable_elections_without_etcd();
    for (const std::size_t index : {0, 1, 2})
      cluster.get_host(index).election.set_reachable(is_reachable);
  }

  void expect_no_loss_in_a_crash_after(Duration outage_duration) {
    cluster.stall_duration = outage_duration + 5s;
    cluster.run_for(outage_duration);
    set_election_reachable(true);
    cluster.run_for(std::chrono::milliseconds{GetParam()});
    cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::kept);
    cluster.run_for(12s);
    expect_exact_objects(read_late_input(cluster.get_leader_index()));
  }
};

INSTANTIATE_TEST_SUITE_P(Delays, CmafLateInputTest, testing::Values(900, 1500, 3100));

TEST_P(CmafLateInputTest, SuccessorStoresTheRestOfTheInputFromBeforeTheFirstElection) {
  set_election_reachable(false);
  pull_source();
  cluster.run_for(2s);
  is_source_stalled = false;
  expect_no_loss_in_a_crash_after(50s);
}

TEST_P(CmafLateInputTest, SuccessorStoresTheRestOfTheInputOfALongFailover) {
  start_first_term();
  set_election_reachable(false);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.start_node(0);
  downloads.at(0) = {};
  expect_no_loss_in_a_crash_after(50s);
}

}  // namespace
}  // namespace fogrelay::origin
