// Each expectation here is expected to fail. journal/bugs/ describes the bugs.
#include <gtest/gtest-spi.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

// journal/bugs/lone-origin-repeats-an-epoch.md
TEST(OpenOriginBugTest, LoneOriginWithoutDiskClockOrEdgeTakesANewEpoch) {
  TestCluster cluster{{.edge_count = 1}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(10s);
  const double old_epoch = host.get_metric("origin_epoch");
  cluster.kill_origin(0, fakes::DiskState::empty);
  host.wall_clock_error = -10s;
  host.receives_input = false;
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(3s);
  ASSERT_TRUE(host.origin->is_active());
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(host.get_metric("origin_epoch"), old_epoch), "old_epoch");
}

// journal/bugs/fetch-refused-without-input.md
TEST(OpenOriginBugTest, CopySucceedsWithoutInputAfterAReplacementWhileTheLastLeaderIsDown) {
  TestCluster cluster{{.origin_count = 3}};
  cluster.run_for(4s);
  for (const std::size_t index : {0, 1, 2}) cluster.get_host(index).receives_input = false;
  cluster.run_for(3s);
  ASSERT_EQ(cluster.read_log(0).error, "");
  ASSERT_EQ(cluster.get_leader_index(), 0U);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.kill_origin(1, fakes::DiskState::empty);
  cluster.run_for(3s);
  cluster.start_node(1);
  cluster.run_for(100s);
  const std::string copy_error = cluster.read_log(2).error;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copy_error, ""), "caught up");
}

}  // namespace
}  // namespace fogrelay::origin
