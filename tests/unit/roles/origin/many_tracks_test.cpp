// The work for one track or one step does not grow with the other tracks, or with their history.
#include <gtest/gtest.h>

#include "roles/origin/chunk_log.h"
#include "roles/origin/late_chunk.h"
#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

TEST(ManyTracksTest, EncoderAboveTheTotalLimitCostsNoOtherTrackItsInput) {
  TestCluster cluster{{.edge_count = 0,
                       .input_rate = Bitrate::from_mbps(1),
                       .other_tracks = {{{1}, {Bitrate::from_mbps(1)}, "other"}}}};
  cluster.tracks.at({1}).origins_without_input = {0};
  cluster.stall_duration = 4s;  // For the backlog of the second track.
  cluster.run_for(2s);
  TestHost& host = cluster.get_host(0);
  const Bytes bytes(1000);
  // 400 Mbit/s just before each frame of the first track.
  host.modify_input = [&](InputData& /*input*/) {
    for (int count = 0; count < 2000; ++count)
      host.origin->handle_input(host.get_local_time(), {1}, {.bytes = bytes, .has_video = false});
  };
  cluster.run_for(1500ms);
  host.modify_input = {};
  cluster.run_for(1500ms);
  EXPECT_GT(host.get_metric("origin_discarded_input_bytes_total"), 0);
  for (const RecordedChunk* chunk : cluster.get_published_chunks(TrackId{}))
    EXPECT_TRUE(!chunk->header.is_discontinuity || !chunk->header.predecessor.is_set());
}

TEST(ManyTracksTest, OriginsPublishAllTracksSoonAfterALongPartition) {
  ClusterOptions options{
      .origin_count = 3, .edge_count = 0, .input_rate = Bitrate::from_mbps(0.05)};
  for (std::uint16_t id = 1; id < 60; ++id)
    options.other_tracks.push_back({{id}, {options.input_rate}, "match" + std::to_string(id % 30)});
  TestCluster cluster{options};
  cluster.run_for(3s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, true);
  cluster.run_for(5s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, false);
  cluster.run_for(2s);
  for (const auto& [track_id, track] : cluster.tracks)
    EXPECT_LT(cluster.now - cluster.get_published_chunks(track_id).back()->input_time, 1s);
  cluster.expect_unbroken_chain();
}

TEST(ManyTracksTest, EdgePollsEachTrackTwiceASecondAndMissesNoChunkInAFailover) {
  ClusterOptions options{
      .origin_count = 3, .edge_count = 1, .input_rate = Bitrate::from_mbps(0.05)};
  for (std::uint16_t id = 1; id < 60; ++id)
    options.other_tracks.push_back({{id}, {options.input_rate}, "match" + std::to_string(id % 30)});
  TestCluster cluster{options};
  cluster.run_for(3s);
  const TimePoint start_time = cluster.now;
  cluster.get_edge(0).poll_count = 0;
  cluster.run_for(3s);
  EXPECT_LE(cluster.get_edge(0).poll_count, 3 * 3 * (2 * cluster.tracks.size() + 10));

  cluster.loss_probability = 0.01;
  cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::kept);
  cluster.run_for(4s);
  cluster.expect_complete_edge(0, start_time);
}

TEST(ManyTracksTest, SuccessorStoresTheLateInputOfMoreGapsThanItSearchesAtItsStart) {
  ClusterOptions options{.origin_count = 3, .edge_count = 0, .input_rate = Bitrate::from_mbps(0.1)};
  constexpr TrackId last_id{59};
  for (std::uint16_t id = 1; id <= last_id.value; ++id)
    options.other_tracks.push_back({{id}, {options.input_rate}, "match" + std::to_string(id % 30)});
  TestCluster cluster{options};
  cluster.run_for(3s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, true);
  cluster.run_for(20s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, false);
  cluster.run_for(1800ms);
  cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::kept);
  cluster.run_for(5s);
  for (const TrackId track_id : {TrackId{}, last_id}) {
    LateInput input;
    std::set<SequenceNumber> anchors;
    Bytes buffer;
    for (const auto& [sequence, chunk] :
         cluster.read_log(cluster.get_leader_index(), get_late_track_id(track_id), true)
             .sealed_chunks) {
      const ChunkHeader header = parse_chunk_header(chunk).value();
      const ContentKey key = cluster.keys->derive_content_key(header.track_id, header.key_id);
      const LateContent content = open_late_chunk(chunk, key, buffer).value();
      input.add_chunk(content);
      anchors.insert(content.anchor);
    }
    ASSERT_FALSE(anchors.empty());
    EXPECT_GT(input.copy_gap(*anchors.begin(), std::nullopt).size(), 19 * 12'500U);
  }
}

TEST(ManyTracksTest, TracksWithoutLateInputDoNotSlowItsStorage) {
  TestCluster cluster{{.origin_count = 3,
                       .edge_count = 0,
                       .input_rate = Bitrate::from_mbps(1),
                       .other_tracks = {{{1}, {Bitrate::from_mbps(150)}, "other"}}}};
  cluster.tracks.erase({1});
  cluster.run_for(3s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, true);
  cluster.run_for(20s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, false);
  cluster.run_for(5s);
  std::size_t stored_size = 0;
  for (const auto& [sequence, chunk] :
       cluster.read_log(0, get_late_track_id({}), true).sealed_chunks)
    stored_size += chunk.size();
  EXPECT_GT(stored_size, 19 * 125'000U);
}

class FullIndexTest : public testing::Test, private Storage {
 protected:
  static constexpr std::uint16_t track_count = 32;

  // The records take over two segments.
  void fill_index(bool has_chunks) {
    config.cluster = std::make_shared<ClusterInfo>();
    SignedRecord record;
    record.signed_bytes.resize(250);
    for (std::uint32_t index = 1; index <= get_max_record_count(ChainKind::span); ++index) {
      record.previous_id = std::exchange(record.id, RecordId::from_parts(1, index));
      for (record.track_id = {}; record.track_id.value < track_count; ++record.track_id.value)
        log.add_record(record, RecordState::committed);
      if (has_chunks) add_chunk(index);
      complete_writes();
    }
    write_sizes.clear();
  }

  void add_chunk(std::uint32_t index) {
    log.open_track({}).add_chunk(now, {{.sequence = SequenceNumber::from_parts(1, index)}});
  }

  void complete_writes() {
    do {
      log.process_writes(now);
    } while (log.get_next_timeout() != infinite_future);
  }

  std::vector<std::size_t> write_sizes;
  std::size_t removed_count = 0;
  OriginConfig config;
  const TimePoint now{};
  ChunkLog log{config, *this, now};

 private:
  void recover_segments(const SegmentParser& /*parse*/) override {}
  void append_and_sync(TimePoint /*now*/, SegmentId /*id*/, Bytes bytes) override {
    write_sizes.push_back(bytes.size());
    is_writing_ = true;
  }
  std::optional<WriteResult> poll_write_result(TimePoint /*now*/) override {
    return std::exchange(is_writing_, false) ? std::optional{WriteResult{}} : std::nullopt;
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return now; }
  void remove_segment(SegmentId /*id*/) override { ++removed_count; }

  bool is_writing_ = false;
};

TEST_F(FullIndexTest, OriginWithoutInputWritesNoRecordAgain) {
  fill_index(/*has_chunks=*/false);
  log.remove_expired_chunks(now);
  complete_writes();
  EXPECT_TRUE(write_sizes.empty());
}

TEST_F(FullIndexTest, ExpiryOfManyTracksTakesSeveralCalls) {
  fill_index(/*has_chunks=*/false);
  for (std::uint16_t id = 0; id < 160; ++id) log.open_track({id});
  int call_count = 0;
  do {
    log.remove_expired_chunks(now);
    ++call_count;
  } while (log.is_expiry_in_progress());
  EXPECT_EQ(call_count, 5);
}

TEST_F(FullIndexTest, RecordsLeaveAnExpiredSegmentInSmallWrites) {
  fill_index(/*has_chunks=*/true);
  log.open_track({}).remove_chunks_before(SequenceNumber::from_parts(2, 0));
  log.remove_expired_chunks(now);
  complete_writes();
  ASSERT_FALSE(write_sizes.empty());
  EXPECT_LT(std::ranges::max(write_sizes), 100'000U);
  log.remove_expired_chunks(now);
  EXPECT_EQ(removed_count, 2U);
}

}  // namespace
}  // namespace fogrelay::origin
