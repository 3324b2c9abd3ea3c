// Open bugs of the origin time, from which players derive a chunk's deadline. See
// journal/avoidable-skips.md.
#include <gtest/gtest-spi.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

constexpr int max_error_ms = 100;
const ClusterOptions cluster_options{.origin_count = 3, .payload_alignment = packable_packet_size};

// The result is the largest interval from a chunk's input to the origin time that an edge has for
// it, among the chunks whose input followed `start_time`.
double measure_error_ms(TestCluster& cluster, TimePoint start_time) {
  Duration max_error{};
  int chunk_count = 0;
  for (const auto& [sequence, chunk] : cluster.get_edge(0).received_chunks) {
    const TimePoint input_time = cluster.sealed_chunks.at(sequence).input_time;
    if (input_time < start_time) continue;
    ++chunk_count;
    max_error = std::max(max_error, chunk.origin_time - input_time);
  }
  EXPECT_GT(chunk_count, 20);
  return 1000 * to_seconds(max_error);
}

// The leader runs for 10 ms after each pause of `pause_duration`, as under a CPU quota.
double measure_error_ms_under_cpu_limit(Duration pause_duration) {
  TestCluster cluster{cluster_options};
  cluster.run_for(4300ms);
  const TimePoint start_time = cluster.now;
  while (cluster.now < start_time + 5s) {
    cluster.set_paused(0, true);
    cluster.run_for(pause_duration);
    cluster.set_paused(0, false);
    cluster.run_for(10ms);
  }
  EXPECT_EQ(cluster.get_leader_index(), 0U);
  return measure_error_ms(cluster, start_time);
}

// The leader reads only the first 0.1 s of the input of its last 0.45 s, and is then killed.
// If `is_leader_paused`, it reads that input just before it is killed. The result covers the
// successor's chunks from 5 s after the kill.
double measure_error_ms_after_failover(bool is_leader_paused) {
  TestCluster cluster{cluster_options};
  cluster.run_for(4300ms);
  EXPECT_EQ(cluster.get_leader_index(), 0U);
  cluster.set_paused(0, is_leader_paused);
  cluster.run_for(100ms);
  cluster.get_host(0).receives_input = false;
  cluster.run_for(340ms);
  cluster.set_paused(0, false);
  cluster.run_for(10ms);
  cluster.kill_origin(0, fakes::DiskState::kept);
  const TimePoint start_time = cluster.now + 5s;
  cluster.run_for(8s);
  cluster.expect_unbroken_chain();
  return measure_error_ms(cluster, start_time);
}

TEST(OriginTimeTest, OpenBugLeaderThatLacksCpuTimeDatesChunksByTheirArrival) {
  ASSERT_LE(measure_error_ms_under_cpu_limit(0ms), max_error_ms);
  const double error_ms = measure_error_ms_under_cpu_limit(350ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(error_ms, max_error_ms), "error_ms");
}

TEST(OriginTimeTest, OpenBugSuccessorOfAPausedLeaderDatesChunksByTheirArrival) {
  ASSERT_LE(measure_error_ms_after_failover(/*is_leader_paused=*/false), max_error_ms);
  const double error_ms = measure_error_ms_after_failover(/*is_leader_paused=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(error_ms, max_error_ms), "error_ms");
}

}  // namespace
}  // namespace fogrelay::origin
