// Elections while etcd is down. See journal/election-without-etcd.md.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

class EpochVotesTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.run_for(4s);
    ASSERT_EQ(cluster_.get_leader_index(), 0U);
    cluster_.etcd.is_down = true;
  }

  void TearDown() override {
    if (!HasFailure()) return;
    for (const std::size_t index : {0, 1, 2})
      ADD_FAILURE() << testing::PrintToString(cluster_.get_host(index).log_messages);
  }

  void wait_for_waiver() { cluster_.run_for(cluster_.etcd.detection_delay + 1s); }

  void expect_live_stream() {
    EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, 1s);
    cluster_.expect_unbroken_chain();
  }

  // Origins 1 and 2 replace the paused origin 0. Origin 1 then fails, origin 2 loses its disk, and
  // etcd returns without a record of their epoch. No edge can tell of it.
  void lose_unrecorded_epoch() {
    wait_for_waiver();
    cluster_.set_paused(0, true);
    cluster_.set_isolated(0, true);
    cluster_.run_for(10s);
    ASSERT_EQ(cluster_.get_leader_index(), 1U);
    for (const std::size_t index : {1, 3, 4}) cluster_.set_isolated(index, true);
    cluster_.kill_origin(2, fakes::DiskState::empty);
    cluster_.etcd.is_down = false;
    cluster_.run_for(1s);
    cluster_.blocked_paths.erase({0, 2});
    cluster_.blocked_paths.erase({2, 0});
    cluster_.get_host(0).election.set_reachable(true);
    cluster_.start_node(2);
    cluster_.set_paused(0, false);
  }

  TestCluster cluster_{{.origin_count = 3, .input_rate = Bitrate::from_mbps(0.5)}};
};

TEST_F(EpochVotesTest, LeaderResumesAfterALongReplicationFault) {
  for (const std::size_t index : {0, 1, 2}) cluster_.get_host(index).stripe_limit.emplace(0, 0);
  cluster_.run_for(40s);
  for (const std::size_t index : {0, 1, 2}) cluster_.get_host(index).stripe_limit.reset();
  cluster_.run_for(3s);
  expect_live_stream();
}

TEST_F(EpochVotesTest, StandbysReplaceEachKilledLeaderWithinASecond) {
  wait_for_waiver();
  for (int round = 0; round < 10; ++round) {
    const std::size_t index = cluster_.get_leader_index();
    cluster_.kill_origin(index, round % 2 == 0 ? fakes::DiskState::kept : fakes::DiskState::empty);
    cluster_.run_for(1s);
    EXPECT_NE(cluster_.get_leader_index(), index);
    cluster_.start_node(index);
    cluster_.run_for(5s);
  }
  EXPECT_LT(cluster_.get_longest_gap(), 1s);
  expect_live_stream();
  for (const std::size_t index : {0, 1, 2}) cluster_.expect_complete_log(index);
}

TEST_F(EpochVotesTest, AllOriginsRestart) {
  for (const std::size_t index : {0, 1, 2}) cluster_.kill_origin(index, fakes::DiskState::kept);
  cluster_.run_for(1s);
  for (const std::size_t index : {0, 1, 2}) cluster_.start_node(index);
  cluster_.run_for(3s);
  expect_live_stream();
}

TEST_F(EpochVotesTest, LeaderWithoutAWaiverIsReplacedOnlyWhenItVotes) {
  cluster_.kill_origin(0, fakes::DiskState::kept);
  cluster_.run_for(10s);
  EXPECT_THROW(std::ignore = cluster_.get_leader_index(), std::exception);
  cluster_.start_node(0);
  cluster_.run_for(3s);
  EXPECT_NE(cluster_.get_leader_index(), 0U);
  expect_live_stream();
}

TEST_F(EpochVotesTest, RegisterLearnsTheEpochWhenEtcdReturns) {
  wait_for_waiver();
  cluster_.kill_origin(0, fakes::DiskState::kept);
  cluster_.run_for(3s);
  const double epoch = cluster_.get_host(1).get_metric("origin_epoch");
  ASSERT_LT(cluster_.etcd.epoch, epoch);
  cluster_.etcd.is_down = false;
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.etcd.epoch, epoch);
  EXPECT_EQ(cluster_.get_host(1).get_metric("origin_epoch"), epoch);
}

TEST_F(EpochVotesTest, ReplacedOriginDoesNotTrustALeaderThatHasWaivedItsVote) {
  lose_unrecorded_epoch();
  const std::uint32_t lost_epoch =
      cluster_.get_published_chunks().back()->header.sequence.get_epoch();
  const TimePoint resume_time = cluster_.now;
  cluster_.run_for(5s);
  for (const RecordedChunk* chunk : cluster_.get_published_chunks()) {
    ASSERT_EQ(chunk->publication_time > resume_time,
              chunk->header.sequence.get_epoch() > lost_epoch);
  }
  EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, 1s);
  EXPECT_NE(cluster_.read_log(0).error, "");
  EXPECT_NE(cluster_.read_log(2).error, "");
}

// journal/bugs/restarted-origin-wins-late-election.md
TEST_F(EpochVotesTest, RestartedOriginLeavesALateElectionToAStandbyWithOlderInput) {
  cluster_.kill_origin(2, fakes::DiskState::kept);
  cluster_.kill_origin(0, fakes::DiskState::kept);
  cluster_.etcd.is_down = false;
  cluster_.get_host(1).election.set_reachable(false);
  cluster_.start_node(0);
  const std::uint32_t epoch = cluster_.etcd.epoch;
  for (int step = 0; step < 1000 && cluster_.etcd.epoch == epoch; ++step) cluster_.run_for(10ms);
  ASSERT_GT(cluster_.etcd.epoch, epoch);
  cluster_.get_host(1).election.set_reachable(true);
  cluster_.run_for(3s);
  EXPECT_EQ(cluster_.get_leader_index(), 1U);
  expect_live_stream();
}

TEST_F(EpochVotesTest, RestartedOriginLeadsIfNoOtherCanBeElected) {
  cluster_.kill_origin(2, fakes::DiskState::kept);
  cluster_.kill_origin(0, fakes::DiskState::kept);
  cluster_.etcd.is_down = false;
  cluster_.get_host(1).election.set_reachable(false);
  cluster_.start_node(0);
  cluster_.run_for(12s);
  EXPECT_EQ(cluster_.get_leader_index(), 0U);
  expect_live_stream();
}

}  // namespace
}  // namespace fogrelay::origin
