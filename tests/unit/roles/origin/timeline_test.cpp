// The periods and cues that an origin records.
#include <gtest/gtest.h>

#include "roles/origin/timeline_sequencer.h"
#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

TEST(TimelineSequencerTest, RecordsAnImmediateCopyOfACueOnlyAfterAnotherCue) {
  TimelineSequencer sequencer;
  const auto count_records = [&](Duration wall_time, std::uint8_t content) {
    return sequencer.add_input(wall_time, {}, {.cues = {{Bytes(30, content)}}}).size();
  };
  EXPECT_EQ(count_records(10s, 1), 1U);
  EXPECT_EQ(count_records(11s, 1), 0U);
  EXPECT_EQ(count_records(12s, 1), 1U);
  EXPECT_EQ(count_records(12s, 2), 1U);
  EXPECT_EQ(count_records(12s, 1), 1U);
}

// Origin 0 receives its input `delay` later than the others. Steps of 100 ms cause no failover.
void delay_leader_input(TestCluster& cluster, Duration delay) {
  TestHost& leader = cluster.get_host(0);
  cluster.run_for(4s);
  for (; leader.input_delay < delay; leader.input_delay += 100ms) cluster.run_for(1s);
  cluster.run_for(4300ms);
  ASSERT_EQ(cluster.get_leader_index(), 0U);
}

// Returns the number of discontinuities that the new leader publishes.
std::ptrdiff_t run_failover(TestCluster& cluster) {
  TestHost& leader = cluster.get_host(0);
  leader.origin->shut_down(leader.get_local_time());
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.run_for(4s);
  EXPECT_NE(cluster.get_leader_index(), 0U);
  cluster.expect_unbroken_chain();
  return std::ranges::count_if(
      cluster.get_published_chunks_of_all_tracks(), [](const RecordedChunk* chunk) {
        return chunk->header.is_discontinuity && chunk->header.predecessor.is_set();
      });
}

// journal/bugs/hls-timestamps-decrease-at-skewed-failover.md
TEST(TimelineFailoverTest, StandbyWithEarlierInputKeepsTheTimelineMonotonic) {
  // Returns the change of the timeline's PTS minus the encoder's PTS at the failover.
  const auto measure_step_ms = [](Duration delay) {
    TestCluster cluster{{.origin_count = 3}};
    TestHost& packager = cluster.get_edge(1);
    packager.timeline_cursor.emplace();
    delay_leader_input(cluster, delay);
    const TimelinePeriod old_period = packager.get_newest_period({0});
    // As in a SegmentGrid, time_offset is that of the latest keyframe, which `delay` affects.
    packager.timeline_cursor = {
        .discontinuity_sequence = old_period.discontinuity_sequence,
        .next_segment_index = old_period.first_segment_index + 1,
        .time_offset =
            duration_cast<Duration>(Ticks{old_period.timeline_pts}) - old_period.wall_time - delay};
    cluster.run_for(1s);
    EXPECT_EQ(run_failover(cluster), 0);
    const TimelinePeriod new_period = packager.get_newest_period({0});
    EXPECT_EQ(new_period.discontinuity_sequence, old_period.discontinuity_sequence + 1);
    return (Ticks{new_period.timeline_pts - old_period.timeline_pts} -
            Ticks{new_period.encoder_pts - old_period.encoder_pts}) /
           1ms;
  };
  ASSERT_GE(measure_step_ms(0ms), 0);
  EXPECT_GE(measure_step_ms(1300ms), 0);
}

}  // namespace
}  // namespace fogrelay::origin
