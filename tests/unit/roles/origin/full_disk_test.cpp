// Origins whose own logs fill their disks.
#include <gmock/gmock.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

// The parameter is the origin count.
class FullDiskTest : public testing::TestWithParam<std::size_t> {
 protected:
  // The encoder exceeds its rate until the disks are full, and then returns to the declared rate.
  void SetUp() override {
    set_capacity(20 << 20);
    cluster_.run_for(3s);
    cluster_.input_ratio = 20;
    while (cluster_.get_host(0).get_metric("origin_storage_errors_total") == 0) {
      cluster_.run_for(500ms);
    }
    cluster_.input_ratio = 1;
  }

  void set_capacity(std::size_t byte_count) {
    for (std::size_t index = 0; index < GetParam(); ++index) {
      cluster_.get_host(index).disk.set_capacity(byte_count);
    }
  }

  void restart_origins(Duration downtime, Duration wall_clock_error = {}) {
    for (std::size_t index = 0; index < GetParam(); ++index) {
      cluster_.kill_origin(index, fakes::DiskState::kept);
      cluster_.get_host(index).wall_clock_error = wall_clock_error;
    }
    cluster_.run_for(downtime);
    for (std::size_t index = 0; index < GetParam(); ++index) cluster_.start_node(index);
  }

  bool is_stored_on_majority(const RecordedChunk& chunk) {
    std::size_t copy_count = 0;
    for (std::size_t index = 0; index < GetParam(); ++index) {
      if (cluster_.get_host(index).origin->find_stored_chunk(chunk.header.track_id,
                                                             chunk.header.sequence))
        ++copy_count;
    }
    return 2 * copy_count > GetParam();
  }

  void run_with_audits(Duration duration) {
    for (const TimePoint end_time = cluster_.now + duration; cluster_.now < end_time;) {
      cluster_.run_for(500ms);
      for (const auto& [track_id, track] : cluster_.tracks) {
        for (const RecordedChunk* chunk : cluster_.get_published_chunks(track_id)) {
          ASSERT_TRUE(chunk->publication_time < cluster_.now - 60s ||
                      is_stored_on_majority(*chunk));
        }
      }
    }
  }

  void expect_continuous_stream(Duration duration) {
    TimePoint previous_time = cluster_.now;
    run_with_audits(duration);
    for (const RecordedChunk* chunk : cluster_.get_published_chunks()) {
      ASSERT_LT(chunk->input_time - previous_time, 300ms);
      previous_time = std::max(previous_time, chunk->input_time);
    }
    EXPECT_LT(cluster_.now - previous_time, 1s);
    cluster_.expect_unbroken_chain();
  }

  TestCluster cluster_{{.origin_count = GetParam(),
                        .edge_count = 1,
                        .input_rate = Bitrate::from_mbps(1),
                        .other_tracks = {{{1}, {Bitrate::from_mbps(0.1)}}}}};
};

TEST_P(FullDiskTest, ResumesOnceTheOldestSegmentIsPastTheGuaranteedRetention) {
  run_with_audits(62s);
  expect_continuous_stream(90s);
}

TEST_P(FullDiskTest, ResumesAfterRestartWithClockSetBack) {
  restart_origins(1s, -1h);
  run_with_audits(62s);
  expect_continuous_stream(40s);
}

TEST_P(FullDiskTest, ResumesAfterRestartWithClockSetForward) {
  restart_origins(1s, 1h);
  run_with_audits(62s);
  expect_continuous_stream(40s);
}

TEST_P(FullDiskTest, KeepsTheNewestChunkIfNoRemovalFreesSpace) {
  set_capacity(0);
  run_with_audits(90s);
  restart_origins(1s);
  EXPECT_TRUE(is_stored_on_majority(*cluster_.get_published_chunks().back()));
  set_capacity(20 << 20);
  run_with_audits(3s);
  expect_continuous_stream(5s);
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, FullDiskTest, testing::Values(1, 3));

// journal/bugs/late-input-fills-the-disk.md
TEST(LateInputDiskTest, LateInputFitsIntoTheSpaceOfThePublishedChunks) {
  TestCluster cluster{{.origin_count = 3, .edge_count = 0}};
  for (const std::size_t index : {0, 1, 2})
    cluster.get_host(index).disk.set_capacity(38'000'000 + (8 << 20));
  cluster.run_for(3s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, true);
  cluster.run_for(50s);
  for (const std::size_t index : {0, 1, 2}) cluster.set_isolated(index, false);
  cluster.run_for(5s);
  for (int second = 0; second < 75; ++second) {
    cluster.run_for(1s);
    ASSERT_LT(cluster.now - cluster.get_published_chunks().back()->input_time, 1s) << second;
  }
  EXPECT_TRUE(cluster.get_host(0).has_logged("the disk is full"));
}

TEST(StoppedTrackDiskTest, KeepsItsLastChunksInTheirOwnSpaceWhileAnotherTrackContinues) {
  constexpr TrackId stopped_id{1};
  const Bitrate rate = Bitrate::from_mbps(4);
  TestCluster cluster{{.edge_count = 0, .other_tracks = {{stopped_id, {rate, rate}, "early"}}}};
  TestHost& host = cluster.get_host(0);
  host.disk.set_capacity(2 * 40'000'000 + (8 << 20));
  cluster.run_for(78s);
  cluster.tracks.at(stopped_id).origins_without_input = {0};
  cluster.run_for(90s);
  EXPECT_EQ(host.get_metric("origin_storage_errors_total"), 0);

  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.start_node(0);
  const std::vector<const RecordedChunk*> chunks = cluster.get_published_chunks(stopped_id);
  for (const RecordedChunk* chunk : chunks) {
    if (chunk->input_time < chunks.back()->input_time - 74s) continue;
    ASSERT_TRUE(host.origin->find_stored_chunk(stopped_id, chunk->header.sequence));
  }
}

}  // namespace
}  // namespace fogrelay::origin
