// Open bugs in which an origin has lost the only record of a fact.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roles/origin/track_log.h"
#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

// journal/bugs/lone-origin-without-witness-repeats-numbers.md
TEST(LostEvidenceTest, OpenBugLoneOriginWithoutDiskClockOrEdgeTakesANewEpoch) {
  TestCluster cluster{{.edge_count = 0}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(10s);
  const double old_epoch = host.get_metric("origin_epoch");
  cluster.kill_origin(0, fakes::DiskState::empty);
  host.wall_clock_error = -10s;
  host.receives_input = false;
  cluster.start_node(0);
  cluster.run_for(3s);
  ASSERT_TRUE(host.origin->is_active());
  const double new_epoch = host.get_metric("origin_epoch");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(new_epoch, old_epoch), "new_epoch");
}

// journal/bugs/damaged-last-writes-hide-published-chunks.md
TEST(LostEvidenceTest, OpenBugPublishedChunkAfterADamagedWriteStaysInTheChain) {
  // Chunks 0 to 12 were published. The write of chunk 11 is damaged, and shared with that of 12.
  TrackLog log;
  SequenceNumber sequence;
  for (std::uint32_t index = 0; index <= 12; ++index) {
    const SequenceNumber predecessor =
        std::exchange(sequence, SequenceNumber::from_parts(1, index));
    if (index != 11) log.add_chunk({}, {{sequence, predecessor, index * 100ms}});
  }
  log.observe_publication(SequenceNumber::from_parts(1, 10));
  const SequenceNumber chain_end = log.find_chain_end({});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chain_end, sequence), "chain_end");
}

}  // namespace
}  // namespace fogrelay::origin
