// An election also gives its winner the next epochs, with which it resumes while etcd is down and
// the votes do not suffice.
#include <gtest/gtest.h>

#include "roles/origin/leadership.h"
#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

class ReservedEpochTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.run_for(4s);
    ASSERT_EQ(cluster_.get_leader_index(), 0U);
    cluster_.disable_elections_without_etcd();
    set_etcd_reachable(false);
  }

  void set_etcd_reachable(bool is_reachable) {
    for (const std::size_t index : {0, 1, 2})
      cluster_.get_host(index).election.set_reachable(is_reachable);
  }

  // Statuses pass, so each election succeeds, and its winner resigns.
  void drop_stripes(Duration duration) {
    for (const std::size_t index : {0, 1, 2}) cluster_.get_host(index).stripe_limit.emplace(0, 0);
    cluster_.run_for(duration);
    for (const std::size_t index : {0, 1, 2}) cluster_.get_host(index).stripe_limit.reset();
  }

  void pause_leader() {
    cluster_.set_paused(0, true);
    cluster_.run_for(2s);
    cluster_.set_paused(0, false);
    cluster_.run_for(5s);
  }

  void expect_live_stream() {
    EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, 1s);
    cluster_.expect_unbroken_chain();
  }

  TestCluster cluster_{{.origin_count = 3, .input_rate = Bitrate::from_mbps(0.5)}};
  TestHost& leader_ = cluster_.get_host(0);
};

TEST_F(ReservedEpochTest, LeaderContinuesAfterAPauseWhileEtcdIsDown) {
  pause_leader();
  EXPECT_TRUE(leader_.origin->is_active());
  expect_live_stream();
  cluster_.kill_origin(2, fakes::DiskState::kept);
  pause_leader();
  expect_live_stream();
  EXPECT_EQ(cluster_.read_log(1).error, "");
}

TEST_F(ReservedEpochTest, OriginWithASlowClockProposesNoReservedEpoch) {
  const double epoch = leader_.get_metric("origin_epoch");
  TestHost& successor = cluster_.get_host(1);
  cluster_.kill_origin(1, fakes::DiskState::kept);
  successor.wall_clock_error = -1h;
  cluster_.start_node(1);
  successor.election.set_reachable(true);
  cluster_.run_for(5s);
  pause_leader();
  EXPECT_EQ(cluster_.get_leader_index(), 1U);
  EXPECT_GT(successor.get_metric("origin_epoch"), epoch + reserved_epoch_count);
  expect_live_stream();

  const double successor_epoch = successor.get_metric("origin_epoch");
  cluster_.kill_origin(1, fakes::DiskState::kept);
  cluster_.run_for(5s);
  EXPECT_EQ(leader_.get_metric("origin_epoch"), successor_epoch);
}

// journal/bugs/leader-pause-without-etcd-stops-stream.md
TEST_F(ReservedEpochTest, LeaderNeedsEtcdAfterItsLastReservedEpoch) {
  const double epoch = leader_.get_metric("origin_epoch");
  for (std::uint32_t count = 0; count < reserved_epoch_count; ++count) pause_leader();
  expect_live_stream();
  pause_leader();
  EXPECT_EQ(leader_.get_metric("origin_epoch"), epoch + reserved_epoch_count);
  leader_.election.set_reachable(true);
  cluster_.run_for(5s);
  expect_live_stream();
}

TEST_F(ReservedEpochTest, LeaderUsesOnlyTheEpochsThatItsElectionReserved) {
  drop_stripes(40s);
  EXPECT_GT(leader_.get_metric("origin_epoch"), cluster_.etcd.epoch);
  EXPECT_LE(leader_.get_metric("origin_epoch"), cluster_.etcd.epoch + reserved_epoch_count);
}

// Origins that replace these, with a new etcd, would take their epoch from the wall clock.
TEST_F(ReservedEpochTest, RepeatedElectionsStayNearTheWallClock) {
  const double epoch = leader_.get_metric("origin_epoch");
  set_etcd_reachable(true);
  drop_stripes(60s);
  EXPECT_NEAR(leader_.get_metric("origin_epoch"), epoch + 64, reserved_epoch_count);
  cluster_.run_for(5s);
  expect_live_stream();
}

TEST_F(ReservedEpochTest, EpochAheadOfTheWallClockReservesNoSuccessor) {
  set_etcd_reachable(true);
  cluster_.etcd.epoch += 1000;
  pause_leader();
  const double epoch = leader_.get_metric("origin_epoch");
  set_etcd_reachable(false);
  drop_stripes(5s);
  EXPECT_EQ(leader_.get_metric("origin_epoch"), epoch);
}

}  // namespace
}  // namespace fogrelay::origin
