// Origins with several tracks: two renditions of the stream "main", and the stream "other".
#include <gmock/gmock.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

using testing::ElementsAre;

constexpr TrackId top_id{0};
constexpr TrackId low_id{1};
constexpr TrackId other_id{2};

class OriginLadderTest : public testing::Test {
 protected:
  OriginLadderTest() { cluster.run_for(4s); }

  [[nodiscard]] std::vector<TrackId> list_renditions(std::string_view stream_name) {
    const Catalog& catalog = cluster.get_edge(0).follower->get_catalog_store().get_catalog();
    std::vector<TrackId> ids;
    for (const CatalogTrack& track : find_stream(catalog, stream_name)->renditions) {
      ids.push_back(track.id);
    }
    return ids;
  }
  void expect_both_renditions_for(Duration duration) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time;) {
      cluster.run_for(10ms);
      ASSERT_THAT(list_renditions("main"), ElementsAre(top_id, low_id));
    }
  }
  [[nodiscard]] TestHost& get_leader() { return cluster.get_host(cluster.get_leader_index()); }
  void stop_input(TrackId track_id) { cluster.tracks[track_id].origins_without_input = {0, 1, 2}; }
  void resume_input(TrackId track_id) { cluster.tracks[track_id].origins_without_input.clear(); }
  void restart_without_track(std::size_t index, TrackId track_id, fakes::DiskState disk_state) {
    cluster.kill_origin(index, disk_state);
    cluster.get_host(index).omitted_track_ids = {track_id};
    cluster.start_node(index);
    cluster.run_for(2s);
  }

  TestCluster cluster{{.origin_count = 3,
                       .edge_count = 1,
                       .input_rate = Bitrate::from_mbps(2),
                       .other_tracks = {{low_id, {Bitrate::from_mbps(0.5)}, "main", "low"},
                                        {other_id, {Bitrate::from_mbps(1)}, "other"}}}};
};

TEST_F(OriginLadderTest, KeyframesOfRenditionsStartChunksWithEqualSwitchPoints) {
  cluster.run_for(2500ms);
  const auto list_switch_points = [&](TrackId track_id) {
    std::map<std::uint32_t, Duration> origin_times;
    for (const RecordedChunk* chunk : cluster.get_published_chunks(track_id)) {
      const ChunkHeader header = *parse_chunk_header(chunk->sealed_chunk);
      if (!header.switch_point) continue;
      EXPECT_EQ(header.random_access_offset, 0U);
      origin_times[*header.switch_point] = header.origin_time;
    }
    return origin_times;
  };
  EXPECT_GE(list_switch_points(top_id).size(), 5U);
  EXPECT_EQ(list_switch_points(top_id), list_switch_points(low_id));
  EXPECT_THAT(list_switch_points(other_id), testing::IsEmpty());
}

TEST_F(OriginLadderTest, StoppedRenditionLeavesTheCatalogAndReturns) {
  EXPECT_THAT(list_renditions(""), ElementsAre(top_id, low_id));
  stop_input(top_id);
  cluster.run_for(850ms);
  EXPECT_THAT(list_renditions("main"), ElementsAre(low_id));
  EXPECT_EQ(get_leader().get_metric("origin_rendition_stopped"), 1);
  EXPECT_TRUE(get_leader().has_logged("main/2000k: there is no input"));
  resume_input(top_id);
  cluster.run_for(300ms);
  EXPECT_THAT(list_renditions("main"), ElementsAre(low_id));
  cluster.run_for(500ms);
  EXPECT_THAT(list_renditions("main"), ElementsAre(top_id, low_id));

  stop_input(top_id);
  cluster.run_for(850ms);
  resume_input(top_id);
  cluster.run_for(1s);
  EXPECT_THAT(list_renditions("main"), ElementsAre(low_id));
  cluster.run_for(1300ms);
  EXPECT_THAT(list_renditions("main"), ElementsAre(top_id, low_id));
}

TEST_F(OriginLadderTest, StoppedStreamKeepsItsRenditionsAndLeavesTheOtherStreamAlone) {
  stop_input(top_id);
  cluster.run_for(100ms);
  stop_input(low_id);
  cluster.run_for(3s);
  EXPECT_THAT(list_renditions("main"), ElementsAre(top_id, low_id));
  EXPECT_THAT(list_renditions("other"), ElementsAre(other_id));
  EXPECT_LT(cluster.get_longest_gap(other_id), 500ms);
}

TEST_F(OriginLadderTest, MisalignedRenditionsAreNamed) {
  cluster.run_for(10s);
  EXPECT_FALSE(get_leader().has_logged("misaligned"));
  cluster.tracks[low_id].keyframe_phase = 3;
  cluster.run_for(9s);
  EXPECT_EQ(get_leader().get_metric("origin_rendition_misaligned"), 1);
  EXPECT_TRUE(get_leader().has_logged("renditions 2000k and low of stream main are misaligned"));
  cluster.tracks[low_id].keyframe_phase = 0;
  cluster.run_for(3s);
  EXPECT_EQ(get_leader().get_metric("origin_rendition_misaligned"), 0);
}

TEST_F(OriginLadderTest, StandbyWithMoreInputsTakesOver) {
  const std::size_t leader_index = cluster.get_leader_index();
  cluster.tracks[other_id].origins_without_input = {leader_index};
  cluster.run_for(4s);
  EXPECT_NE(cluster.get_leader_index(), leader_index);
  EXPECT_LT(cluster.get_longest_gap(other_id), 1500ms);
  EXPECT_LT(cluster.get_longest_gap(top_id), 300ms);
  cluster.expect_unbroken_chain();
  cluster.expect_complete_edge(0, {});
}

TEST_F(OriginLadderTest, RenditionThatOnlyTheLeaderLacksStaysInTheCatalog) {
  for (const TrackId track_id : {top_id, low_id}) {
    const std::size_t leader_index = cluster.get_leader_index();
    cluster.tracks[track_id].origins_without_input = {leader_index};
    expect_both_renditions_for(3s);
    EXPECT_NE(cluster.get_leader_index(), leader_index);
    EXPECT_LT(cluster.get_longest_gap(track_id), 1500ms);
    resume_input(track_id);
    expect_both_renditions_for(1s);
  }
}

TEST_F(OriginLadderTest, NewLeaderKeepsARenditionWhoseInputItHasJustRegained) {
  const std::size_t leader_index = cluster.get_leader_index();
  cluster.tracks[top_id].origins_without_input = {(leader_index + 1) % 3, (leader_index + 2) % 3};
  cluster.run_for(2s);
  resume_input(top_id);
  cluster.kill_origin(leader_index, fakes::DiskState::kept);
  expect_both_renditions_for(3s);
  EXPECT_NE(cluster.get_leader_index(), leader_index);
}

TEST_F(OriginLadderTest, RenditionLeavesTheCatalogIfTheTakeoverFails) {
  cluster.disable_elections_without_etcd();
  for (std::size_t index = 0; index < 3; ++index)
    cluster.get_host(index).election.set_reachable(false);
  cluster.tracks[top_id].origins_without_input = {cluster.get_leader_index()};
  cluster.run_for(2200ms);
  EXPECT_THAT(list_renditions("main"), ElementsAre(low_id));
}

TEST_F(OriginLadderTest, OriginReplicatesATrackThatItsConfigurationLacks) {
  const std::size_t leader_index = cluster.get_leader_index();
  const std::size_t standby_index = (leader_index + 1) % 3;
  restart_without_track(standby_index, other_id, fakes::DiskState::empty);
  cluster.kill_origin((leader_index + 2) % 3, fakes::DiskState::kept);
  cluster.run_for(3s);
  EXPECT_LT(cluster.get_longest_gap(other_id), 500ms);
  cluster.expect_complete_log(standby_index);
  EXPECT_GT(cluster.read_log(standby_index, other_id).sealed_chunks.size(), 30U);
}

TEST_F(OriginLadderTest, StoppedTrackKeepsItsLogAndARemovedTrackExpires) {
  for (std::size_t index = 0; index < 3; ++index) {
    restart_without_track(index, other_id, fakes::DiskState::kept);
  }
  stop_input(low_id);
  const auto has_last_chunk = [&](TrackId track_id) {
    const SequenceNumber sequence = cluster.get_published_chunks(track_id).back()->header.sequence;
    return cluster.get_host(0).origin->find_stored_chunk(track_id, sequence).has_value();
  };
  cluster.run_for(60s);
  EXPECT_TRUE(has_last_chunk(other_id));
  cluster.run_for(100s);
  EXPECT_FALSE(has_last_chunk(other_id));
  EXPECT_TRUE(has_last_chunk(low_id));
  EXPECT_LT(cluster.get_host(0).disk.get_used_size(), 32'000'000U);  // 160 s are 40 MB.
}

}  // namespace
}  // namespace fogrelay::origin
