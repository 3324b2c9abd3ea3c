// Viewers have the current content key and the next one. Neither may decrypt a later match.
#include <gtest/gtest.h>

#include "roles/origin/chunk_sealer.h"
#include "unit/roles/origin/test_cluster.h"
#include "wire/stream_access.h"

namespace fogrelay::origin {
namespace {

class ContentKeyTest : public testing::Test {
 protected:
  ContentKeyTest() {
    config.cluster = std::make_shared<ClusterInfo>();
    config.tracks = {{}};
    sealer.emplace(config);
  }
  std::uint32_t seal_chunk_at(Duration time) {
    const Bytes payload(188);
    ChunkHeader header;
    (void)sealer->seal_draft(TimePoint{time}, {.payload = payload},
                             config.matches->get_match("main"), header);
    return header.key_id;
  }

  OriginConfig config;
  std::optional<ChunkSealer> sealer;
};

TEST_F(ContentKeyTest, EachMatchStartsWithAKeyThatNoViewerHas) {
  const std::uint32_t first_id = seal_chunk_at(1s);
  config.matches->set_serial("other", 2);
  EXPECT_EQ(seal_chunk_at(2s), first_id);
  config.matches->set_serial("main", 2);
  EXPECT_EQ(seal_chunk_at(3s), first_id + 2);
  EXPECT_EQ(seal_chunk_at(4s), first_id + 2);
}

TEST_F(ContentKeyTest, NextKeyExpiresWhileThereIsNoInput) {
  const std::uint32_t first_id = seal_chunk_at(0s);
  EXPECT_EQ(seal_chunk_at(5min), first_id + 1);
  EXPECT_EQ(seal_chunk_at(15min), first_id + 3);
}

TEST_F(ContentKeyTest, RestartedOriginUsesNoKeyOfItsLog) {
  sealer->observe_key(TimePoint{1s}, 70);
  EXPECT_EQ(seal_chunk_at(2s), 72);
}

TEST_F(ContentKeyTest, RestartedOriginResumesOnlyTheNewestKeyOfTheSameMatch) {
  const auto restart_sealer = [&](std::uint32_t observed_id, Duration seal_time) {
    sealer.emplace(config);
    sealer->observe_key(TimePoint{1s}, observed_id);
    sealer->resume_span(TimePoint{1s}, {.match = {derive_stream_id("main"), 0}, .key_id = 70});
    return seal_chunk_at(seal_time);
  };
  EXPECT_EQ(restart_sealer(70, 30s), 70);
  EXPECT_EQ(restart_sealer(70, 31s), 72);
  EXPECT_EQ(restart_sealer(74, 2s), 76);
  config.matches->set_serial("main", 1);
  EXPECT_EQ(restart_sealer(70, 2s), 72);
}

TEST(RestartKeyTest, LoneOriginKeepsItsKeyOnlyWithinAMatch) {
  for (const std::uint32_t serial : {0, 1, 2}) {
    TestCluster cluster{{.origin_count = 1}};
    cluster.run_for(6s);
    cluster.kill_origin(0, fakes::DiskState::kept);
    cluster.matches->set_serial("main", serial);
    cluster.run_for(2s);
    cluster.start_node(0);
    cluster.run_for(4s);
    const auto chunks = cluster.get_published_chunks();
    const ChunkHeader& first = chunks.front()->header;
    ASSERT_NE(chunks.back()->header.sequence.get_epoch(), first.sequence.get_epoch());
    EXPECT_EQ(chunks.back()->header.key_id, first.key_id + (serial == 0 ? 0 : 2)) << serial;
  }
}

TEST_F(ContentKeyTest, StandbyKeepsAKeyBelowThatOfTheWallClock) {
  sealer->observe_key(TimePoint{10h}, 70);
  sealer->continue_match();
  const IndexRecord span{.match = config.matches->get_match("main"), .key_id = 70};
  sealer->inherit_key(&span);
  EXPECT_EQ(seal_chunk_at(10h), 70);
  EXPECT_EQ(seal_chunk_at(10h + 5min), 71);
}

TEST(StandbyKeyTest, FailoverKeepsTheKey) {
  TestCluster cluster{{.origin_count = 3}};
  cluster.run_for(6s);
  cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::kept);
  cluster.run_for(6s);
  const auto chunks = cluster.get_published_chunks();
  ASSERT_NE(chunks.back()->header.sequence.get_epoch(),
            chunks.front()->header.sequence.get_epoch());
  EXPECT_EQ(chunks.back()->header.key_id, chunks.front()->header.key_id);
}

// The standbys get end-match, and then the last chunk of a leader that has missed it.
TEST(StandbyKeyTest, FailoverAtTheEndOfAMatchChangesTheKey) {
  TestCluster cluster{{.origin_count = 3, .edge_count = 1, .input_rate = Bitrate::from_mbps(1)}};
  cluster.run_for(6s);
  const std::size_t sealed_count = cluster.sealed_chunks.size();
  while (cluster.sealed_chunks.size() == sealed_count) cluster.run_for(100us);
  cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::kept);
  cluster.matches->end_match("main");
  cluster.run_for(6s);
  const auto chunks = cluster.get_published_chunks();
  EXPECT_EQ(chunks.back()->header.key_id, chunks.front()->header.key_id + 2);
}

// The standby commits the break before its first chunk, so that span names the key of the match
// too.
TEST(StandbyKeyTest, KeyOfAMatchSealsNoChunkOfABreakThatStartsWithoutInput) {
  TestCluster cluster{{.origin_count = 3, .edge_count = 1, .input_rate = Bitrate::from_mbps(1)}};
  cluster.run_for(6s);
  const std::size_t sealed_count = cluster.sealed_chunks.size();
  while (cluster.sealed_chunks.size() == sealed_count) cluster.run_for(100us);
  cluster.run_for(50ms);
  cluster.matches->end_match("main");
  const auto has_break = [&] {
    return cluster.get_host(cluster.get_leader_index())
        .origin->get_committed_matches()
        .has_ended("main");
  };
  while (!has_break()) cluster.run_for(100us);
  cluster.kill_origin(cluster.get_leader_index(), fakes::DiskState::kept);
  *cluster.matches = {};  // The standbys lack the request.
  cluster.run_for(6s);
  EXPECT_TRUE(has_break());
  const auto chunks = cluster.get_published_chunks();
  EXPECT_GE(chunks.back()->header.key_id, chunks.front()->header.key_id + 2);
}

TEST(MatchSerialTest, OriginWithoutItsControlsContinuesTheSerialOfTheIndex) {
  TestCluster cluster{{.origin_count = 1}};
  cluster.matches->set_serial("main", 4);
  cluster.run_for(4s);
  cluster.kill_origin(0, fakes::DiskState::kept);
  *cluster.matches = {};
  cluster.start_node(0);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_host(0).origin->get_committed_matches().get_match("main").serial, 4);
}

TEST(StandbyKeyTest, RollingRestartDoesNotProlongTheKey) {
  constexpr Duration interval = 100s;
  for (const auto& [restart_time, disk_state] :
       {std::pair{90s, fakes::DiskState::kept}, std::pair{30s, fakes::DiskState::empty}}) {
    TestCluster cluster{{.origin_count = 3,
                         .edge_count = 1,
                         .input_rate = Bitrate::from_mbps(1),
                         .settings = {.key_rotation_interval = interval}}};
    cluster.run_for(restart_time);
    const std::size_t leader_index = cluster.get_leader_index();
    for (const std::size_t offset : {1, 2, 0}) {
      cluster.kill_origin((leader_index + offset) % 3, disk_state);
      cluster.start_node((leader_index + offset) % 3);
      cluster.run_for(2s);
    }
    cluster.run_for(TimePoint{interval + 2s} - cluster.now);
    const auto chunks = cluster.get_published_chunks();
    EXPECT_EQ(chunks.back()->header.key_id, chunks.front()->header.key_id + 1) << restart_time;
  }
}

TEST_F(ContentKeyTest, OriginThatMovesBackUsesNoKeyOfItsReplacement) {
  const std::uint32_t logged_id = seal_chunk_at(1h);
  sealer.emplace(config);
  const std::uint32_t replacement_id = seal_chunk_at(2h);
  sealer.emplace(config);
  sealer->observe_key(TimePoint{1h}, logged_id);
  EXPECT_GT(seal_chunk_at(3h), replacement_id + 1);
}

}  // namespace
}  // namespace fogrelay::origin
