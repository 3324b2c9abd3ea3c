// Which chunks belong to the published stream, after faults that hide that from a new leader.
#include <gmock/gmock.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::size_t origin_count = 3;

std::set<SequenceNumber> list_received_sequences(const TestCluster& cluster) {
  std::set<SequenceNumber> sequences;
  for (const auto& [sequence, chunk] : cluster.sealed_chunks) {
    if (chunk.is_received) sequences.insert(sequence);
  }
  return sequences;
}

void expect_copy_has(const LogCopy& copy, const std::set<SequenceNumber>& sequences) {
  ASSERT_EQ(copy.error, "");
  ASSERT_THAT(sequences, testing::Not(IsEmpty()));
  EXPECT_EQ(std::ranges::count_if(
                sequences,
                [&](SequenceNumber sequence) { return !copy.sealed_chunks.contains(sequence); }),
            0);
}

void expect_copy_has_received_chunks(TestCluster& cluster, std::size_t origin_index) {
  const std::set<SequenceNumber> sequences = list_received_sequences(cluster);
  expect_copy_has(cluster.read_log(origin_index), sequences);
}

void run_until_next_seal(TestCluster& cluster) {
  const std::size_t chunk_count = cluster.sealed_chunks.size();
  while (cluster.sealed_chunks.size() == chunk_count) cluster.run_for(100us);
}

void block_paths(TestCluster& cluster, const std::vector<std::size_t>& first_indices,
                 const std::vector<std::size_t>& second_indices) {
  for (const std::size_t first : first_indices) {
    for (const std::size_t second : second_indices) {
      cluster.blocked_paths.insert({{first, second}, {second, first}});
    }
  }
}

bool is_edge_current(TestCluster& cluster, std::size_t edge_index) {
  const TestHost& edge = cluster.get_edge(edge_index);
  return edge.follower->is_current(edge.get_local_time());
}

// Overwrites `size` bytes of the largest segment with zeros, ending `end_offset` before its end.
void damage_log(fakes::VirtualDisk& disk, std::size_t end_offset, std::size_t size) {
  std::vector<Segment> segments = disk.read_segments();
  Segment& segment = *std::ranges::max_element(
      segments, {}, [](const Segment& candidate) { return candidate.contents.size(); });
  std::ranges::fill(MutableByteView{segment.contents}.last(end_offset + size).first(size), 0);
  disk.remove_segment(segment.id);
  disk.append_and_sync({}, segment.id, segment.contents);
  ASSERT_TRUE(disk.poll_write_result(TimePoint{1h}));
}

class PublishedChainTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.run_for(4s);
    leader_ = cluster_.get_leader_index();
    standby_ = (leader_ + 1) % origin_count;
    other_standby_ = (leader_ + 2) % origin_count;
  }

  // The leader publishes one more chunk to edge 0, and tells nobody else.
  void publish_to_one_edge() {
    run_until_next_seal(cluster_);
    for (const std::size_t destination : {standby_, other_standby_, far_edge}) {
      cluster_.blocked_paths.insert({{leader_, destination}, {near_edge, destination}});
    }
    cluster_.run_for(100ms);
  }

  // The leader's site, with edge 0, loses its input and then every other server.
  void isolate_leader_without_input() {
    cluster_.get_host(leader_).receives_input = false;
    cluster_.run_for(300ms);
    cluster_.get_host(leader_).election.set_reachable(false);
    block_paths(cluster_, {leader_, near_edge}, {standby_, other_standby_});
    block_paths(cluster_, {leader_}, {far_edge});
  }

  void set_input_enabled(bool is_enabled) {
    for (std::size_t index = 0; index < origin_count; ++index) {
      cluster_.get_host(index).receives_input = is_enabled;
    }
  }

  static constexpr std::size_t near_edge = origin_count;
  static constexpr std::size_t far_edge = origin_count + 1;
  TestCluster cluster_{{.origin_count = origin_count, .input_rate = Bitrate::from_mbps(1)}};
  std::size_t leader_ = 0;
  std::size_t standby_ = 0;
  std::size_t other_standby_ = 0;
};

TEST_F(PublishedChainTest, SlowElectionKeepsAChunkThatOneEdgeReceived) {
  cluster_.etcd.campaign_latency = 3s;
  publish_to_one_edge();
  cluster_.run_for(6s);
  cluster_.expect_unbroken_chain();
  expect_copy_has_received_chunks(cluster_, standby_);
}

TEST_F(PublishedChainTest, FailoverWithoutInputKeepsAChunkThatOneEdgeReceived) {
  publish_to_one_edge();
  set_input_enabled(false);
  cluster_.run_for(6s);
  expect_copy_has_received_chunks(cluster_, standby_);
  expect_copy_has_received_chunks(cluster_, other_standby_);
  set_input_enabled(true);
  cluster_.run_for(2s);
  cluster_.expect_unbroken_chain();
}

TEST_F(PublishedChainTest, RestartBesideAStaleEdgeAbandonsNothing) {
  cluster_.set_isolated(far_edge, true);
  cluster_.run_for(20s);
  for (std::size_t index = 0; index < origin_count; ++index) {
    cluster_.kill_origin(index, fakes::DiskState::kept);
  }
  cluster_.start_node(near_edge);
  cluster_.set_isolated(far_edge, false);
  cluster_.run_for(2s);
  for (std::size_t index = 0; index < origin_count; ++index) cluster_.start_node(index);
  cluster_.run_for(3s);
  cluster_.expect_unbroken_chain();
  expect_copy_has_received_chunks(cluster_, 0);
}

// The parameter is true if etcd answers, but has lost its data.
class ReplacedOriginTest : public PublishedChainTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(EtcdStates, ReplacedOriginTest, testing::Bool());

TEST_P(ReplacedOriginTest, AcknowledgesNothingUntilItKnowsTheNewestEpoch) {
  isolate_leader_without_input();
  cluster_.set_paused(leader_, true);  // It must still lead when the replaced origin reaches it.
  cluster_.run_for(5s);
  const std::size_t new_leader = cluster_.get_leader_index();
  const std::size_t replaced = new_leader == standby_ ? other_standby_ : standby_;
  const std::uint32_t new_epoch = cluster_.sealed_chunks.rbegin()->first.get_epoch();
  cluster_.kill_origin(replaced, fakes::DiskState::empty);
  cluster_.blocked_paths.clear();
  block_paths(cluster_, {new_leader, far_edge}, {leader_, replaced});
  block_paths(cluster_, {new_leader}, {near_edge});
  cluster_.get_host(replaced).election.set_reachable(GetParam());
  if (GetParam()) cluster_.etcd.epoch = 0;
  cluster_.start_node(replaced);
  cluster_.run_for(1500ms);
  const TimePoint resume_time = cluster_.now;
  cluster_.set_paused(leader_, false);
  cluster_.run_for(300ms);
  set_input_enabled(true);
  cluster_.run_for(5s);
  for (const RecordedChunk* chunk : cluster_.get_published_chunks()) {
    ASSERT_TRUE(chunk->publication_time < resume_time ||
                chunk->header.sequence.get_epoch() >= new_epoch);
  }
  EXPECT_EQ(cluster_.get_host(replaced).origin->is_ready(), GetParam());

  cluster_.get_host(replaced).election.set_reachable(true);
  cluster_.run_for(5s);
  EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, 1s);
}

TEST_F(PublishedChainTest, IsolatedLeaderAndItsEdgeCountAsLost) {
  isolate_leader_without_input();
  for (int step = 0; step < 160; ++step) {
    cluster_.run_for(10ms);
    ASSERT_FALSE(cluster_.get_host(leader_).origin->is_active() &&
                 (cluster_.get_host(standby_).origin->is_active() ||
                  cluster_.get_host(other_standby_).origin->is_active()));
  }
  EXPECT_TRUE(cluster_.get_host(leader_).has_logged("no other origin answers"));
  EXPECT_FALSE(cluster_.get_host(leader_).origin->is_ready());
  EXPECT_FALSE(is_edge_current(cluster_, 0));
  EXPECT_TRUE(is_edge_current(cluster_, 1));
  cluster_.blocked_paths.clear();
  cluster_.run_for(500ms);
  EXPECT_TRUE(cluster_.get_host(leader_).origin->is_ready());
  EXPECT_TRUE(is_edge_current(cluster_, 0));
}

TEST_F(PublishedChainTest, StandbyWithAFullDiskIsNotReady) {
  cluster_.get_host(standby_).disk.set_capacity(0);
  cluster_.run_for(1s);
  EXPECT_FALSE(cluster_.get_host(standby_).origin->is_ready());
  cluster_.get_host(standby_).disk.set_capacity(1U << 30);
  cluster_.run_for(1s);
  EXPECT_TRUE(cluster_.get_host(standby_).origin->is_ready());
}

TEST_F(PublishedChainTest, CopyOmitsChunksThatTheSurvivorNeverPublished) {
  cluster_.kill_origin(standby_, fakes::DiskState::kept);
  cluster_.kill_origin(other_standby_, fakes::DiskState::kept);
  cluster_.run_for(3s);
  const std::size_t published_count = cluster_.get_published_chunks().size();
  ASSERT_GT(cluster_.sealed_chunks.size(), published_count);
  EXPECT_EQ(cluster_.read_log(leader_, {}, true).sealed_chunks.size(), published_count);
  set_input_enabled(false);
  cluster_.start_node(standby_);
  cluster_.start_node(other_standby_);
  cluster_.run_for(3s);
  EXPECT_EQ(cluster_.read_log(standby_).sealed_chunks.size(), published_count);
}

TEST_F(PublishedChainTest, CopyWaitsForAChunkThatOnlyTheOtherStandbyHas) {
  block_paths(cluster_, {leader_}, {other_standby_});
  cluster_.run_for(1s);
  run_until_next_seal(cluster_);
  cluster_.get_host(standby_).max_send_size = 1200;  // It drops stripes, but no status.
  cluster_.blocked_paths.insert({leader_, standby_});
  const RecordedChunk& chunk = cluster_.sealed_chunks.rbegin()->second;
  cluster_.blocked_paths.insert({{near_edge, standby_},
                                 {near_edge, other_standby_},
                                 {far_edge, standby_},
                                 {far_edge, other_standby_}});
  cluster_.run_for(20ms);
  ASSERT_TRUE(chunk.is_received);
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.schedule_event(
      400ms, [this] { cluster_.get_host(standby_).max_send_size = max_datagram_size; });
  expect_copy_has_received_chunks(cluster_, other_standby_);
}

// Each origin runs for 26 ms per period. The periods differ, so the relative phases vary.
TEST_F(PublishedChainTest, CopyFromCpuLimitedOriginsHasEveryReceivedChunk) {
  for (const int index : {0, 1, 2}) {
    for (Duration start = 0ms; start < 60s; start += 100ms + index * 3ms) {
      cluster_.schedule_event(start, [this, index] { cluster_.set_paused(index, false); });
      cluster_.schedule_event(start + 26ms, [this, index] { cluster_.set_paused(index, true); });
    }
  }
  std::size_t lagging_origin_count = 0;
  for (std::size_t index = 0; cluster_.now < TimePoint{50s}; index = (index + 1) % origin_count) {
    run_until_next_seal(cluster_);
    const auto& [sequence, chunk] = *cluster_.sealed_chunks.rbegin();
    while (!chunk.is_received && cluster_.now < TimePoint{60s}) cluster_.run_for(1ms);
    if (!cluster_.get_host(index).origin->find_stored_chunk({}, sequence)) ++lagging_origin_count;
    expect_copy_has_received_chunks(cluster_, index);
  }
  EXPECT_GT(lagging_origin_count, 0U);
}

TEST_F(PublishedChainTest, CopyDuringAFailoverOmitsTheChunksThatTheLeaderAbandons) {
  cluster_.blocked_paths = {{standby_, leader_}, {other_standby_, leader_}};
  cluster_.run_for(600ms);
  const LogCopy copy = cluster_.read_log(standby_);
  ASSERT_EQ(copy.error, "");
  EXPECT_EQ(copy.unconfirmed_count, 0U);
  cluster_.run_for(3s);
  for (const auto& [sequence, chunk] : copy.sealed_chunks)
    EXPECT_TRUE(cluster_.sealed_chunks.at(sequence).is_received);
}

TEST_F(PublishedChainTest, CopyWithoutInputNeverHasTheChunksThatAnIsolatedLeaderAbandons) {
  cluster_.blocked_paths = {{standby_, leader_}, {other_standby_, leader_}};
  cluster_.run_for(200ms);
  set_input_enabled(false);
  cluster_.run_for(400ms);
  for (const bool is_isolated : {true, false}) {
    cluster_.set_isolated(leader_, is_isolated);
    cluster_.run_for(3s);
    for (const auto& [sequence, chunk] : cluster_.read_log(standby_).sealed_chunks)
      EXPECT_TRUE(cluster_.sealed_chunks.at(sequence).publication_time) << is_isolated;
  }
  set_input_enabled(true);
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.read_log(standby_).error, "");
}

TEST_F(PublishedChainTest, CopySucceedsWithoutInputAfterAllServersRestart) {
  set_input_enabled(false);
  cluster_.run_for(1s);
  for (const std::size_t index : {0, 1, 2}) cluster_.kill_origin(index, fakes::DiskState::kept);
  for (const std::size_t index : {leader_, standby_, other_standby_, near_edge, far_edge})
    cluster_.start_node(index);
  cluster_.run_for(3s);
  EXPECT_EQ(cluster_.read_log(standby_).sealed_chunks.size(),
            cluster_.get_published_chunks().size());
}

// journal/bugs/fetch-during-failover-lists-abandoned-chunks.md
TEST_F(PublishedChainTest, CopyWithoutInputHasExactlyThePublishedChunksAfterALeadersCrash) {
  cluster_.blocked_paths = {{standby_, leader_}, {other_standby_, leader_}};
  cluster_.run_for(200ms);
  set_input_enabled(false);
  cluster_.run_for(400ms);
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.run_for(3s);
  const auto expect_exact_copy = [this](std::size_t index) {
    const LogCopy copy = cluster_.read_log(index);
    EXPECT_EQ(copy.unconfirmed_count, 0U);
    EXPECT_EQ(copy.sealed_chunks.size(), cluster_.get_published_chunks().size());
    expect_copy_has(copy, list_received_sequences(cluster_));
  };
  for (const std::size_t index : {standby_, other_standby_}) expect_exact_copy(index);
  cluster_.blocked_paths.clear();
  cluster_.start_node(leader_);
  cluster_.run_for(3s);
  for (const std::size_t index : {leader_, standby_}) expect_exact_copy(index);
}

// No edge remembers the chunks that only the stopped leader still has.
TEST_F(PublishedChainTest, CopyFailsUntilTheOnlyHolderOfPublishedChunksReturns) {
  block_paths(cluster_, {standby_}, {leader_, other_standby_, near_edge, far_edge});
  cluster_.run_for(10s);
  const std::set<SequenceNumber> received_sequences = list_received_sequences(cluster_);
  cluster_.run_for(500ms);
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.kill_origin(other_standby_, fakes::DiskState::empty);
  cluster_.blocked_paths.clear();
  for (const std::size_t index : {other_standby_, near_edge, far_edge}) cluster_.start_node(index);
  cluster_.run_for(4s);
  EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, 1s);
  EXPECT_NE(cluster_.read_log(standby_).error, "");
  EXPECT_NE(cluster_.read_log(other_standby_).error, "");
  for (const fakes::DiskState state : {fakes::DiskState::kept, fakes::DiskState::empty}) {
    cluster_.kill_origin(other_standby_, state);
    cluster_.start_node(other_standby_);
    cluster_.run_for(3s);
    EXPECT_NE(cluster_.read_log(other_standby_).error, "");
  }
  cluster_.start_node(leader_);
  for (std::size_t index = 0; index < origin_count; ++index) {
    expect_copy_has(cluster_.read_log(index), received_sequences);
  }
}

TEST_F(PublishedChainTest, CopySucceedsWithoutInputAfterAReplacementWhileTheThirdOriginIsDown) {
  set_input_enabled(false);
  cluster_.run_for(3s);
  cluster_.kill_origin(standby_, fakes::DiskState::empty);
  cluster_.kill_origin(other_standby_, fakes::DiskState::kept);
  cluster_.run_for(3s);
  cluster_.start_node(standby_);
  cluster_.run_for(3s);
  for (const std::size_t index : {leader_, standby_}) {
    expect_copy_has(cluster_.read_log(index), list_received_sequences(cluster_));
  }
}

TEST_F(PublishedChainTest, OriginWithAnEmptyDiskCopiesMoreRangesThanOneStatusLists) {
  for (int restart_count = 0; restart_count < 90; ++restart_count) {
    TestHost& host = cluster_.get_host(cluster_.get_leader_index());
    host.origin->shut_down(host.get_local_time());
    cluster_.kill_origin(host.index, fakes::DiskState::kept);
    cluster_.start_node(host.index);
    cluster_.run_for(600ms);
  }
  const std::size_t index = (cluster_.get_leader_index() + 1) % origin_count;
  cluster_.kill_origin(index, fakes::DiskState::empty);
  cluster_.start_node(index);
  const TimePoint start_time = cluster_.now;
  while (!cluster_.get_host(index).origin->is_ready() && cluster_.now < start_time + 5s) {
    cluster_.run_for(1ms);
  }
  ASSERT_TRUE(cluster_.get_host(index).origin->is_ready());
  cluster_.run_for(10ms);
  cluster_.expect_complete_log(index);
}

TEST_F(PublishedChainTest, OriginThatCannotSendChunksDoesNotBlockTheOthers) {
  cluster_.get_host(standby_).max_send_size = 1200;
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.get_host(other_standby_).receives_input = false;  // The impaired one is then elected.
  cluster_.run_for(5s);
  cluster_.start_node(leader_);
  cluster_.run_for(4s);
  EXPECT_TRUE(cluster_.get_host(leader_).origin->is_ready());
  EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, 1s);
  cluster_.expect_unbroken_chain();
}

TEST_F(PublishedChainTest, CopyNeedsNoChunkThatAnImpairedLeaderAbandoned) {
  cluster_.get_host(leader_).max_send_size = 1200;
  cluster_.run_for(5s);
  expect_copy_has_received_chunks(cluster_, standby_);
  expect_copy_has_received_chunks(cluster_, other_standby_);
}

TEST_F(PublishedChainTest, RestartsOfAllServersPublishNoChunkOfAnEndedEpoch) {
  cluster_.kill_origin(standby_, fakes::DiskState::kept);
  cluster_.kill_origin(other_standby_, fakes::DiskState::kept);
  cluster_.run_for(2s);
  const SequenceNumber abandoned_sequence = cluster_.sealed_chunks.rbegin()->first;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    cluster_.kill_origin(leader_, fakes::DiskState::kept);
    for (const std::size_t index : {leader_, near_edge, far_edge}) cluster_.start_node(index);
    cluster_.run_for(100ms);
  }
  cluster_.start_node(standby_);
  cluster_.start_node(other_standby_);
  cluster_.run_for(4s);
  EXPECT_FALSE(cluster_.sealed_chunks.at(abandoned_sequence).publication_time);
  cluster_.expect_unbroken_chain();
  expect_copy_has_received_chunks(cluster_, standby_);
}

TEST_F(PublishedChainTest, NewLeaderWithoutInputConfirmsAnEdgesLatestChunk) {
  set_input_enabled(false);
  cluster_.run_for(1s);
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.run_for(1s);
  const TestHost& edge = cluster_.get_edge(0);
  EXPECT_LT(edge.get_local_time() - edge.follower->get_confirmation_time(), 150ms);
}

TEST(DistantOriginsTest, PublishAtARoundTripOf800Ms) {
  TestCluster cluster{{.origin_count = origin_count, .input_rate = Bitrate::from_mbps(1)}};
  cluster.latency = 400ms;
  cluster.run_for(20s);
  const std::size_t published_count = cluster.get_published_chunks().size();
  const std::size_t leader_index = cluster.get_leader_index();
  cluster.run_for(10s);
  EXPECT_GT(cluster.get_published_chunks().size(), published_count + 35);
  cluster.kill_origin(leader_index, fakes::DiskState::kept);
  cluster.run_for(10s);
  EXPECT_LT(cluster.now - cluster.get_published_chunks().back()->input_time, 1500ms);
  cluster.expect_unbroken_chain();
}

TEST(LoneOriginChainTest, EpochsThatCommitNothingNeitherExpireChunksNorAccumulate) {
  TestCluster cluster{
      {.input_rate = Bitrate::from_mbps(1), .settings = {.key_rotation_interval = 1h}}};
  fakes::VirtualDisk& disk = cluster.get_host(0).disk;
  cluster.run_for(60s);
  disk.set_sync_latency(1500ms);
  cluster.run_for(3s);
  const std::set<SequenceNumber> received_sequences = list_received_sequences(cluster);
  cluster.run_for(200s);
  const std::size_t used_size = disk.get_used_size();
  cluster.run_for(400s);
  ASSERT_EQ(list_received_sequences(cluster), received_sequences);
  EXPECT_LT(disk.get_used_size(), used_size + (5 << 20));  // One segment more.
  disk.set_sync_latency(1ms);
  cluster.run_for(5s);
  expect_copy_has(cluster.read_log(0), received_sequences);
  cluster.expect_unbroken_chain();
}

TEST(LoneOriginChainTest, RestartBesideAnEdgeThatLacksOneChunkAbandonsNothing) {
  TestCluster cluster{{}};
  cluster.run_for(4s);
  cluster.set_isolated(2, true);
  run_until_next_seal(cluster);
  cluster.run_for(10ms);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.start_node(1);
  cluster.set_isolated(2, false);
  cluster.run_for(5s);
  cluster.start_node(0);
  cluster.run_for(3s);
  cluster.expect_unbroken_chain();
  expect_copy_has_received_chunks(cluster, 0);
}

TEST(LoneOriginChainTest, CopyFailsOnAHoleInTheLastMinuteOnly) {
  TestCluster cluster{{.input_rate = Bitrate::from_mbps(1)}};
  cluster.run_for(20s);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.start_node(1);
  cluster.start_node(2);
  damage_log(cluster.get_host(0).disk, 150'000, 1000);  // Of about 1 s before the crash.
  cluster.start_node(0);
  cluster.run_for(3s);
  EXPECT_THAT(cluster.read_log(0).error, HasSubstr("lacks the published chunks"));
  const std::size_t published_count = cluster.get_published_chunks().size();
  const LogCopy accepted_copy = cluster.read_log(0, {}, true);
  EXPECT_THAT(accepted_copy.warning, HasSubstr("lacks the published chunks"));
  EXPECT_GE(accepted_copy.sealed_chunks.size() + 2, published_count);
  cluster.run_for(55s);
  EXPECT_EQ(cluster.read_log(0).error, "");
}

TEST(LoneOriginChainTest, CopyOverALinkSlowerThanTheStreamFails) {
  TestCluster cluster{{.edge_count = 0, .input_rate = Bitrate::from_mbps(1)}};
  cluster.run_for(80s);
  cluster.get_host(0).stripe_limit.emplace(100'000, 30'000);
  const LogCopy copy = cluster.read_log(0);
  EXPECT_THAT(copy.error, HasSubstr("too slow"));
  EXPECT_THAT(copy.sealed_chunks, IsEmpty());
}

TEST(LoneOriginChainTest, CopyKeepsUpWithTheStreamAtALongRoundTrip) {
  TestCluster cluster{{.edge_count = 0, .input_rate = Bitrate::from_mbps(8)}};
  cluster.run_for(78s);
  cluster.latency = 150ms;
  const LogCopy copy = cluster.read_log(0);
  ASSERT_EQ(copy.error, "");
  EXPECT_GE(cluster.sealed_chunks.at(copy.sealed_chunks.rbegin()->first).input_time -
                cluster.sealed_chunks.at(copy.sealed_chunks.begin()->first).input_time,
            60s);
}

TEST(LoneOriginChainTest, NewEdgeLearnsTheStartOfAnEpochWhoseFirstChunkHasExpired) {
  TestCluster cluster{{.input_rate = Bitrate::from_mbps(0.5)}};
  const auto restart_origin = [&] {
    cluster.kill_origin(0, fakes::DiskState::kept);
    cluster.start_node(0);
  };
  cluster.run_for(4s);
  restart_origin();
  cluster.run_for(200s);
  const ChunkHeader first_header =
      cluster.sealed_chunks
          .at(SequenceNumber::from_parts(cluster.sealed_chunks.rbegin()->first.get_epoch(), 0))
          .header;
  restart_origin();
  cluster.start_node(1);
  cluster.run_for(3s);
  ASSERT_FALSE(cluster.get_host(0).origin->find_stored_chunk({}, first_header.sequence));
  const IndexRecord* record =
      cluster.get_edge(0).follower->get_index().find_epoch_end({}, first_header.predecessor);
  ASSERT_NE(record, nullptr);
  EXPECT_EQ(record->first_sequence, first_header.sequence);
  EXPECT_EQ(record->predecessor, first_header.predecessor);
}

TEST(LoneOriginChainTest, LeavesAnEpochOfWhichALaterEdgeHasMoreChunks) {
  TestCluster cluster{{}};
  cluster.run_for(10s);
  const double old_epoch = cluster.get_host(0).get_metric("origin_epoch");
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.set_isolated(2, true);
  cluster.get_host(0).wall_clock_error = -10s;
  cluster.get_host(0).receives_input = false;
  for (const std::size_t index : {0, 1}) cluster.start_node(index);
  cluster.run_for(3s);
  ASSERT_EQ(cluster.get_host(0).get_metric("origin_epoch"), old_epoch);
  cluster.set_isolated(2, false);
  cluster.run_for(3s);
  EXPECT_GT(cluster.get_host(0).get_metric("origin_epoch"), old_epoch);
}

TEST(LoneOriginChainTest, LeavesAnEpochThatItsFirstEdgeAlreadyKnows) {
  TestCluster cluster{{.edge_count = 1}};
  cluster.run_for(10s);
  const SequenceNumber last_sequence = cluster.get_edge(0).received_chunks.rbegin()->first;
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.set_isolated(1, true);
  cluster.get_host(0).wall_clock_error = -10s;
  cluster.get_host(0).receives_input = false;
  cluster.start_node(0);
  cluster.run_for(3s);
  ASSERT_EQ(cluster.get_host(0).get_metric("origin_epoch"), last_sequence.get_epoch());
  cluster.set_isolated(1, false);
  cluster.run_for(3s);
  cluster.get_host(0).receives_input = true;
  cluster.run_for(1s);
  EXPECT_GT(cluster.get_edge(0).received_chunks.rbegin()->first.get_epoch(),
            last_sequence.get_epoch());
}

}  // namespace
}  // namespace fogrelay::origin
