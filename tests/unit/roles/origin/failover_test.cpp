#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

constexpr std::size_t origin_count = 3;

class FailoverTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.run_for(4s);
    leader_ = cluster_.get_leader_index();
    standby_ = (leader_ + 1) % origin_count;
    other_standby_ = (leader_ + 2) % origin_count;
  }

  void expect_intact_stream(Duration max_gap) {
    EXPECT_LE(cluster_.get_longest_gap(), max_gap);
    cluster_.expect_unbroken_chain();
    cluster_.expect_complete_edge(0, {});
    for (std::size_t index = 0; index < origin_count; ++index) {
      if (cluster_.get_host(index).origin) cluster_.expect_complete_log(index);
    }
  }

  static constexpr Duration no_gap = 130ms;
  TestCluster cluster_{{.origin_count = origin_count}};
  std::size_t leader_ = 0;
  std::size_t standby_ = 0;
  std::size_t other_standby_ = 0;
};

TEST_F(FailoverTest, ReplacesKilledLeaderWhichThenCatchesUpBeforeItIsReady) {
  for (const fakes::DiskState state :
       {fakes::DiskState::empty, fakes::DiskState::stale, fakes::DiskState::kept}) {
    const std::size_t index = cluster_.get_leader_index();
    cluster_.kill_origin(index, state);
    cluster_.run_for(3s);
    cluster_.start_node(index);
    const TimePoint start_time = cluster_.now;
    while (!cluster_.get_host(index).origin->is_ready()) cluster_.run_for(1ms);
    EXPECT_LT(cluster_.now - start_time, 500ms);
    cluster_.run_for(3ms);  // One sync.
    cluster_.expect_complete_log(index);
    cluster_.run_for(2s);
    EXPECT_NE(cluster_.get_leader_index(), index);
  }
  expect_intact_stream(800ms);
}

TEST_F(FailoverTest, OnlyAPublishingLeaderConfirmsAnEdgesLatestChunk) {
  TestHost& edge = cluster_.get_edge(0);
  const TimePoint failure_time = edge.get_local_time();
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.run_for(300ms);
  ASSERT_TRUE(edge.follower->is_current(edge.get_local_time()));
  EXPECT_LE(edge.follower->get_confirmation_time(), failure_time);
  cluster_.run_for(2s);
  EXPECT_LT(edge.get_local_time() - edge.follower->get_confirmation_time(), 150ms);
}

TEST_F(FailoverTest, EdgeFetchesTheChunksOfAShortPartitionInOneRoundTrip) {
  const auto& chunks = cluster_.get_edge(0).received_chunks;
  cluster_.set_isolated(origin_count, true);
  cluster_.run_for(500ms);
  for (std::size_t index = 0; index < origin_count; ++index) {
    cluster_.get_host(index).receives_input = false;
  }
  cluster_.run_for(400ms);
  const SequenceNumber first_missing = chunks.rbegin()->first.get_next();
  cluster_.set_isolated(origin_count, false);
  cluster_.run_for(300ms);
  EXPECT_LE(chunks.at(first_missing).arrival_time, chunks.rbegin()->second.arrival_time);
}

// The link's rate as a multiple of the stream's, and its queue.
class SlowCatchUpTest : public FailoverTest,
                        public testing::WithParamInterface<std::tuple<double, Duration>> {};
INSTANTIATE_TEST_SUITE_P(Links, SlowCatchUpTest,
                         testing::Combine(testing::Values(2.5, 5),
                                          testing::Values(20ms, 100ms, 1s)));

TEST_P(SlowCatchUpTest, DelaysNoAcknowledgementOfTheOnlyStandby) {
  cluster_.run_for(16s);
  cluster_.kill_origin(standby_, fakes::DiskState::empty);
  TestHost& host = cluster_.get_host(standby_);
  host.downlink_rate = std::get<0>(GetParam()) * cluster_.options.input_rate.get_bytes_per_second();
  host.downlink_queue_duration = std::get<1>(GetParam());
  cluster_.start_node(standby_);
  cluster_.run_for(1s);
  cluster_.kill_origin(other_standby_, fakes::DiskState::kept);
  cluster_.run_for(25s);
  EXPECT_FALSE(cluster_.get_host(leader_).has_logged("resigned"));
  expect_intact_stream(no_gap);
}

TEST_F(FailoverTest, FencesPausedLeader) {
  cluster_.set_paused(leader_, true);
  cluster_.run_for(8s);
  cluster_.set_paused(leader_, false);
  cluster_.run_for(3s);
  EXPECT_FALSE(cluster_.get_host(leader_).origin->is_active());
  expect_intact_stream(800ms);
}

TEST_F(FailoverTest, StandbysThatStallTwiceASecondReplaceAKilledLeader) {
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  const std::size_t published_count = cluster_.get_published_chunks().size();
  for (int step = 0; step < 20; ++step) {
    for (const std::size_t index : {standby_, other_standby_})
      cluster_.set_paused(index, step % 2 == 0);
    cluster_.run_for(step % 2 == 0 ? 200ms : 300ms);
  }
  EXPECT_GT(cluster_.get_published_chunks().size(), published_count + 10);
}

TEST_F(FailoverTest, HandsOverAtOnceOnShutdown) {
  TestHost& host = cluster_.get_host(leader_);
  host.origin->shut_down(host.get_local_time());
  cluster_.kill_origin(leader_, fakes::DiskState::kept);
  cluster_.run_for(3s);
  expect_intact_stream(200ms);
}

TEST_F(FailoverTest, PublishesNothingThatIsOnOneDiskOnly) {
  cluster_.get_host(standby_).disk.set_capacity(0);
  cluster_.kill_origin(other_standby_, fakes::DiskState::kept);
  cluster_.run_for(10ms);
  const std::size_t published_count = cluster_.get_published_chunks().size();
  cluster_.run_for(5s);
  EXPECT_EQ(cluster_.get_published_chunks().size(), published_count);
  cluster_.get_host(standby_).disk.set_capacity(1U << 30);
  cluster_.run_for(3s);
  expect_intact_stream(6s);
}

TEST_F(FailoverTest, IsUnaffectedBySlowOrFullDiskOfLeader) {
  cluster_.get_host(leader_).disk.set_sync_latency(2s);
  cluster_.run_for(4s);
  cluster_.get_host(leader_).disk.set_sync_latency(1ms);
  cluster_.get_host(leader_).disk.set_capacity(0);
  cluster_.run_for(6s);
  EXPECT_LT(cluster_.get_host(leader_).get_metric("origin_publication_delay_seconds"), 0.07);
  cluster_.get_host(leader_).disk.set_capacity(1U << 30);
  cluster_.run_for(2s);
  expect_intact_stream(no_gap);
}

TEST_F(FailoverTest, KeepsPublishingWithoutEtcdWhileOneReplicaAcknowledges) {
  for (std::size_t index = 0; index < origin_count; ++index) {
    cluster_.get_host(index).election.set_reachable(false);
  }
  cluster_.kill_origin(standby_, fakes::DiskState::empty);
  cluster_.run_for(3s);
  cluster_.start_node(standby_);
  cluster_.run_for(3s);
  cluster_.kill_origin(other_standby_, fakes::DiskState::kept);
  cluster_.run_for(3s);
  expect_intact_stream(no_gap);
}

TEST_F(FailoverTest, ReplacesIsolatedLeaderAndNeverPublishesItsLastChunks) {
  cluster_.set_isolated(leader_, true);
  cluster_.run_for(3s);
  cluster_.set_isolated(leader_, false);
  cluster_.run_for(3s);
  EXPECT_GT(cluster_.sealed_chunks.size(), cluster_.get_published_chunks().size() + 10);
  expect_intact_stream(800ms);
}

TEST_F(FailoverTest, ReplacesLeaderThatSendsButCannotReceive) {
  cluster_.blocked_paths = {{standby_, leader_}, {other_standby_, leader_}};
  cluster_.run_for(4s);
  EXPECT_NE(cluster_.get_leader_index(), leader_);
  // The second of chunks that it never published must not delay the new leader's stream.
  EXPECT_LT(
      cluster_.get_host(cluster_.get_leader_index()).get_metric("origin_publication_delay_seconds"),
      0.07);
  cluster_.blocked_paths.clear();
  cluster_.run_for(3s);
  expect_intact_stream(1500ms);
}

TEST_F(FailoverTest, KeepsLeaderThatOnlyOneStandbyHasLost) {
  cluster_.blocked_paths = {{standby_, leader_}, {leader_, standby_}};
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.get_leader_index(), leader_);
  expect_intact_stream(no_gap);
}

TEST_F(FailoverTest, RelaysToEdgeThatCannotReachLeader) {
  cluster_.blocked_paths = {{origin_count, leader_}, {leader_, origin_count}};
  cluster_.run_for(5s);
  expect_intact_stream(no_gap);
  const auto& [sequence, received] = *cluster_.get_edge(0).received_chunks.rbegin();
  EXPECT_EQ(received.arrival_time - 2 * cluster_.latency,
            cluster_.sealed_chunks.at(sequence).publication_time);
}

TEST_F(FailoverTest, ReplacesLeaderThatLostItsInput) {
  cluster_.get_host(leader_).receives_input = false;
  cluster_.run_for(4s);
  expect_intact_stream(1300ms);
}

TEST_F(FailoverTest, RecoversFromPowerLossOfAllOrigins) {
  for (std::size_t index = 0; index < origin_count; ++index) {
    cluster_.kill_origin(index,
                         index == leader_ ? fakes::DiskState::empty : fakes::DiskState::kept);
  }
  cluster_.etcd.epoch = 0;
  cluster_.run_for(2s);
  for (std::size_t index = 0; index < origin_count; ++index) cluster_.start_node(index);
  cluster_.run_for(4s);
  expect_intact_stream(3s);
}

// Applies one fault to `index`, and schedules its end.
void inject_fault(TestCluster& cluster, std::size_t index, Duration duration, bool may_lose_disk) {
  TestHost& host = cluster.get_host(index);
  const auto schedule_undo = [&](std::function<void()> undo) {
    cluster.schedule_event(duration, std::move(undo));
  };
  const std::size_t other_index = cluster.random.generate_integer() % (origin_count + 1);
  const std::uint64_t kind = cluster.random.generate_integer() % 9;
  host.log_messages.push_back(fmt::format("{:.3f} fault {} for {:.3f} s, other_index {}",
                                          to_seconds(cluster.now.time_since_epoch()), kind,
                                          to_seconds(duration), other_index));
  switch (kind) {
    case 0:
    case 1:
      cluster.kill_origin(index, static_cast<fakes::DiskState>(
                                     may_lose_disk ? cluster.random.generate_integer() % 3 : 0));
      host.wall_clock_error = from_seconds(7200 * (cluster.random.generate_fraction() - 0.5));
      return schedule_undo([&cluster, index] { cluster.start_node(index); });
    case 2:
      cluster.set_paused(index, true);
      return schedule_undo([&cluster, index] { cluster.set_paused(index, false); });
    case 3:
      cluster.set_isolated(index, true);
      return schedule_undo([&cluster, index] { cluster.set_isolated(index, false); });
    case 4:
      for (std::size_t peer = 0; peer < origin_count; ++peer) {
        cluster.blocked_paths.insert(other_index % 2 == 0 ? std::pair{index, peer}
                                                          : std::pair{peer, index});
      }
      return schedule_undo([&cluster, index] { cluster.set_isolated(index, false); });
    case 5:
      cluster.blocked_paths.emplace(index, other_index);
      return schedule_undo([&cluster, index] { cluster.set_isolated(index, false); });
    case 6:
      host.disk.set_capacity(0);
      return schedule_undo([&host] { host.disk.set_capacity(1U << 30); });
    case 7:
      host.disk.set_sync_latency(from_seconds(cluster.random.generate_fraction()));
      return schedule_undo([&host] { host.disk.set_sync_latency(1ms); });
    default:
      host.receives_input = false;
      host.election.set_reachable(other_index % 2 == 0);
      return schedule_undo([&host] {
        host.receives_input = true;
        host.election.set_reachable(true);
      });
  }
}

// Rounds of one to three overlapping faults, on a network that loses and reorders packets.
void run_fault_schedule(std::uint64_t seed, const std::vector<TrackConfig>& other_tracks = {},
                        bool is_etcd_down = false) {
  TestCluster cluster{{.seed = seed,
                       .origin_count = origin_count,
                       .input_rate = Bitrate::from_mbps(2),
                       .other_tracks = other_tracks}};
  const auto draw_duration = [&](double max_seconds) {
    const double fraction = cluster.random.generate_fraction();
    return from_seconds(max_seconds * fraction * fraction);
  };
  cluster.latency = 200us + draw_duration(0.02);
  cluster.jitter = draw_duration(0.004);
  cluster.loss_probability = to_seconds(draw_duration(0.03));
  cluster.run_for(3s);
  if (is_etcd_down) {
    cluster.etcd.is_down = true;
    cluster.run_for(draw_duration(12));
  }
  for (int round = 0; round < 3 && !testing::Test::HasFailure(); ++round) {
    const std::size_t leader_index = cluster.get_leader_index();
    const std::size_t fault_count = 1 + cluster.random.generate_integer() % origin_count;
    const std::size_t stride = 1 + cluster.random.generate_integer() % 2;
    const std::size_t disk_loss_index = cluster.random.generate_integer() % fault_count;
    for (std::size_t fault = 0; fault < fault_count; ++fault) {
      inject_fault(cluster, (leader_index + fault * stride) % origin_count, draw_duration(3),
                   fault == disk_loss_index);
      cluster.run_for(draw_duration(1));
    }
    if (is_etcd_down) cluster.etcd.is_down = cluster.random.generate_fraction() < 0.7;
    cluster.run_for(7s);
    EXPECT_LT(cluster.now - cluster.get_published_chunks().back()->input_time, 1300ms);
    cluster.expect_complete_edge(1, cluster.now - 3s);
    for (std::size_t index = 0; index < origin_count; ++index) cluster.expect_complete_log(index);
  }
  cluster.expect_unbroken_chain();
  if (!testing::Test::HasFailure()) return;
  for (std::size_t index = 0; index < origin_count; ++index) {
    ADD_FAILURE() << "origin " << index << ": "
                  << testing::PrintToString(cluster.get_host(index).log_messages);
  }
}

std::uint64_t get_schedule_count() {
  const char* text =
      std::getenv("FOGRELAY_ORIGIN_SCHEDULE_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? 20 : std::stoull(text);
}

class RandomFaultTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomFaultTest, KeepsEveryPublishedChunkOnOneChain) { run_fault_schedule(GetParam()); }

TEST_P(RandomFaultTest, KeepsEveryTrackOnOneChain) {
  run_fault_schedule(GetParam(),
                     {{{1}, {Bitrate::from_mbps(0.4)}}, {{256}, {Bitrate::from_mbps(1)}, "other"}});
}

TEST_P(RandomFaultTest, KeepsOneChainThroughOutagesOfEtcd) {
  run_fault_schedule(GetParam(), {}, true);
}

// 94: the new leader learns of a published chunk only after its activation.
// 175: the log was written before the wall clock was set back.
INSTANTIATE_TEST_SUITE_P(Regressions, RandomFaultTest, testing::Values(94, 175));
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest,
                         testing::Range<std::uint64_t>(0, get_schedule_count()));

}  // namespace
}  // namespace fogrelay::origin
