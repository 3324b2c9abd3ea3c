#include <gmock/gmock.h>

#include "test_cluster.h"
#include "wire/credentials.h"

namespace fogrelay::origin {
namespace {

std::uint32_t get_newest_epoch(const TestCluster& cluster) {
  return cluster.get_published_chunks().back()->header.sequence.get_epoch();
}

// The most payload that was published within `window`, in seconds of input.
double get_largest_burst(const TestCluster& cluster, Duration window) {
  const auto chunks = cluster.get_published_chunks();
  std::size_t largest_size = 0;
  for (auto first = chunks.begin(); first != chunks.end(); ++first) {
    const TimePoint end_time = (*first)->publication_time.value_or(infinite_past) + window;
    std::size_t size = 0;
    for (auto next = first; next != chunks.end() && (*next)->publication_time < end_time; ++next) {
      size += (*next)->payload.size();
    }
    largest_size = std::max(largest_size, size);
  }
  return static_cast<double>(largest_size) / cluster.options.input_rate.get_bytes_per_second();
}

TEST(LoneOriginTest, PublishesEachChunkOneSyncAfterItIsFull) {
  TestCluster cluster{{}};
  cluster.run_for(10s);
  cluster.expect_unbroken_chain();
  cluster.expect_complete_edge(0, {});
  EXPECT_TRUE(cluster.get_edge(0).follower->is_current(cluster.get_edge(0).get_local_time()));
  EXPECT_LE(cluster.get_published_chunks().front()->input_time, TimePoint{1500ms});
  for (const auto& [sequence, received] : cluster.get_edge(0).received_chunks) {
    const TimePoint input_time = cluster.sealed_chunks.at(sequence).input_time;
    EXPECT_LE(received.arrival_time - input_time, 60ms + 1250us + cluster.latency);
    EXPECT_LE(std::chrono::abs(received.origin_time - input_time), 1ms);
  }
  EXPECT_EQ(cluster.get_host(0).get_metric("origin_fetches_total"), 0);
}

TEST(LoneOriginTest, KeepsSixtySecondsThroughCrashAndLongDowntime) {
  TestCluster cluster{{.input_rate = Bitrate::from_mbps(1)}};
  cluster.run_for(70s);
  const auto chunks_before_crash = cluster.get_published_chunks();
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.run_for(120s);
  cluster.start_node(0);
  cluster.run_for(5s);
  for (const RecordedChunk* chunk : chunks_before_crash) {
    if (chunk->input_time < TimePoint{10s}) continue;
    ASSERT_TRUE(cluster.get_host(0).origin->find_stored_chunk(chunk->header.track_id,
                                                              chunk->header.sequence));
  }
  EXPECT_GT(get_newest_epoch(cluster), chunks_before_crash.back()->header.sequence.get_epoch());
  cluster.expect_unbroken_chain();
}

TEST(LoneOriginTest, RemovesExpiredSegments) {
  TestCluster cluster{{.edge_count = 0}};
  cluster.run_for(190s);
  cluster.expect_complete_log(0);
  EXPECT_LT(cluster.get_host(0).disk.get_used_size(), 56'000'000U);  // 75 s and one segment.
}

TEST(LoneOriginTest, NeverReusesEpochAfterQuickRestartsWithEmptyDisk) {
  TestCluster cluster{{.edge_count = 0}};
  std::set<std::uint32_t> epochs;
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    while (!cluster.get_host(0).origin->is_active()) cluster.run_for(10ms);
    cluster.run_for(100ms);
    EXPECT_TRUE(epochs.empty() || get_newest_epoch(cluster) > *epochs.rbegin());
    epochs.insert(get_newest_epoch(cluster));
    cluster.kill_origin(0, fakes::DiskState::empty);
    cluster.start_node(0);
  }
}

TEST(LoneOriginTest, KeepsRisingWhenClockIsSetBack) {
  for (const fakes::DiskState state :
       {fakes::DiskState::kept, fakes::DiskState::stale, fakes::DiskState::empty}) {
    TestCluster cluster{{}};
    cluster.run_for(4s);
    const std::uint32_t old_epoch = get_newest_epoch(cluster);
    cluster.kill_origin(0, state);
    cluster.get_host(0).wall_clock_error = -1h;
    cluster.start_node(0);
    cluster.run_for(4s);
    EXPECT_GT(get_newest_epoch(cluster), old_epoch);
    cluster.expect_unbroken_chain();
  }
}

TEST(LoneOriginTest, PublishesNothingWhileDiskIsFullAndThenResumes) {
  TestCluster cluster{{}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(3s);
  host.disk.set_capacity(host.disk.get_used_size() + 1000);
  const std::size_t published_count = cluster.get_published_chunks().size();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_published_chunks().size(), published_count);
  EXPECT_TRUE(host.has_logged("No space left on device"));
  EXPECT_EQ(host.get_metric("origin_storage_healthy"), 0);
  EXPECT_FALSE(host.origin->is_ready());

  host.disk.set_capacity(1U << 30);
  cluster.run_for(3s);
  EXPECT_GT(cluster.get_published_chunks().size(), published_count + 20);
  cluster.expect_unbroken_chain();
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.start_node(0);
  cluster.expect_complete_log(0);
}

TEST(LoneOriginTest, LosesNoInputOnSlowDisk) {
  TestCluster cluster{{}};
  cluster.run_for(3s);
  cluster.get_host(0).disk.set_sync_latency(300ms);
  cluster.run_for(10s);
  cluster.get_host(0).disk.set_sync_latency(1ms);
  cluster.run_for(1s);
  EXPECT_LE(cluster.get_longest_gap(), 120ms);
  EXPECT_LT(get_largest_burst(cluster, 200ms), to_seconds(get_backlog_budget({})));
  EXPECT_LT(cluster.get_host(0).get_metric("origin_publication_delay_seconds"), 0.065);
}

// Delays one write by 0.75 to 1.25 times `latency`.
void stall_one_write(TestCluster& cluster, Duration latency) {
  fakes::VirtualDisk& disk = cluster.get_host(0).disk;
  disk.set_sync_latency(latency);
  cluster.run_for(200ms);
  disk.set_sync_latency(1ms);
  cluster.run_for(latency + 3s);
}

TEST(LoneOriginTest, DiskStallOfASecondDelaysChunksAndLosesNone) {
  Duration longest_delay{};
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    TestCluster cluster{{.seed = seed}};
    cluster.run_for(3s);
    const std::uint32_t epoch = get_newest_epoch(cluster);
    stall_one_write(cluster, 990ms);
    EXPECT_EQ(get_newest_epoch(cluster), epoch) << seed;
    EXPECT_LE(cluster.get_longest_gap(), 120ms) << seed;
    cluster.expect_unbroken_chain();
    cluster.expect_complete_edge(0, {});
    for (const RecordedChunk* chunk : cluster.get_published_chunks())
      longest_delay = std::max(longest_delay, chunk->publication_time.value() - chunk->input_time);
  }
  EXPECT_GT(longest_delay, 1150ms);
}

TEST(LoneOriginTest, LogsAndCountsTheInputThatALongDiskStallLoses) {
  TestCluster cluster{{}};
  cluster.run_for(3s);
  stall_one_write(cluster, 3s);
  std::uint64_t omitted_size = 0;
  const auto chunks = cluster.get_published_chunks();
  for (std::size_t index = 1; index < chunks.size(); ++index) {
    const RecordedChunk& previous = *chunks[index - 1];
    omitted_size += chunks[index]->input_offset - previous.input_offset - previous.payload.size();
  }
  EXPECT_GT(omitted_size, 1'000'000U);
  EXPECT_EQ(cluster.get_host(0).get_metric("origin_discarded_input_bytes_total"), omitted_size);
  EXPECT_TRUE(cluster.get_host(0).has_logged(std::to_string(omitted_size) + " bytes"));
}

TEST(LoneOriginTest, PacesBacklogOfShortPause) {
  TestCluster cluster{{.settings = {.shape_input = true}}};
  cluster.run_for(3s);
  cluster.set_paused(0, true);
  cluster.run_for(400ms);
  cluster.set_paused(0, false);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_host(0).get_metric("origin_discarded_input_bytes_total"), 0);
  EXPECT_LT(get_largest_burst(cluster, 200ms), 0.33);
  cluster.expect_unbroken_chain();
}

TEST(LoneOriginTest, DoesNotBackdateLiveInputAfterPauseThatLostItsBacklog) {
  TestCluster cluster{{}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(3s);
  host.receives_input = false;
  cluster.set_paused(0, true);
  cluster.run_for(300ms);
  host.receives_input = true;
  cluster.set_paused(0, false);
  cluster.run_for(1s);
  for (const auto& [sequence, received] : cluster.get_edge(0).received_chunks) {
    EXPECT_LE(cluster.sealed_chunks.at(sequence).input_time - received.origin_time, 1ms);
  }
}

TEST(LoneOriginTest, DiscardsBacklogOfLongPause) {
  TestCluster cluster{{}};
  cluster.run_for(3s);
  cluster.set_paused(0, true);
  cluster.run_for(8s);
  cluster.set_paused(0, false);
  cluster.run_for(3s);
  EXPECT_LT(cluster.get_longest_gap(), 8400ms);
  EXPECT_LT(get_largest_burst(cluster, 200ms), 0.33);
  cluster.expect_unbroken_chain();
  cluster.expect_complete_edge(0, {});
}

TEST(LoneOriginTest, RotatesKeyByOneAndToTheClockIdAcrossRestart) {
  TestCluster cluster{{.settings = {.key_rotation_interval = 3s}}};
  cluster.run_for(9s);
  cluster.kill_origin(0, fakes::DiskState::kept);
  cluster.run_for(10s);
  cluster.start_node(0);
  cluster.run_for(6s);
  cluster.expect_unbroken_chain();
  const auto chunks = cluster.get_published_chunks();
  // The clock's id has advanced by 10 at the restart, and one rotation follows.
  EXPECT_EQ(chunks.back()->header.key_id - chunks.front()->header.key_id, 11U);
}

TEST(LoneOriginTest, RaisesAndClearsRateAlarm) {
  TestCluster cluster{{.edge_count = 0}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(5s);
  EXPECT_EQ(host.get_metric("origin_input_rate_alarm"), 0);
  cluster.input_ratio = 1.3;
  cluster.run_for(3s);
  EXPECT_EQ(host.get_metric("origin_input_rate_alarm"), 1);
  EXPECT_TRUE(host.has_logged("exceeds the declared peak rate of 4000 kbit/s"));
  cluster.input_ratio = 0.9;
  cluster.run_for(13s);
  EXPECT_EQ(host.get_metric("origin_input_rate_alarm"), 0);
  cluster.input_ratio = 1.1;
  cluster.run_for(31s);
  EXPECT_TRUE(host.has_logged("exceeds the declared mean rate"));
}

TEST(LoneOriginTest, MeasuresTheContractAndAlarmsAboveTheDeclaredBuffer) {
  TestCluster cluster{{.edge_count = 0, .buffer_size = 200'000}};
  TestHost& host = cluster.get_host(0);
  const auto run_peak = [&](Duration duration) {
    for (const double ratio : {1.25, 0.75}) {
      cluster.input_ratio = ratio;
      cluster.run_for(duration);
    }
    cluster.input_ratio = 1;
    cluster.run_for(2s);
  };
  run_peak(1500ms);
  EXPECT_NEAR(host.get_metric("origin_required_buffer_bytes"), 197'500, 5'000);
  EXPECT_NEAR(host.get_metric("origin_required_bytes_per_second"), 500'000, 2'000);
  EXPECT_EQ(host.get_metric("origin_input_rate_alarm"), 0);
  run_peak(4s);
  EXPECT_NEAR(host.get_metric("origin_required_buffer_bytes"), 510'000, 5'000);
  EXPECT_NEAR(host.get_metric("origin_required_bytes_per_second"), 550'000, 5'000);
  EXPECT_EQ(host.get_metric("origin_input_rate_alarm"), 1);
  EXPECT_TRUE(host.has_logged("exceeds the declared buffer of 1600 kbit"));
  cluster.run_for(40s);
  EXPECT_EQ(host.get_metric("origin_input_rate_alarm"), 0);
}

TEST(LoneOriginTest, ShapedChunksAreFullAndKeepTheirArrivalTimes) {
  TestCluster cluster{{.settings = {.shape_input = true}, .buffer_size = 400'000}};
  cluster.run_for(3s);
  cluster.input_ratio = 1.35;
  cluster.run_for(2s);
  cluster.input_ratio = 0.65;
  cluster.run_for(700ms);
  EXPECT_GT(cluster.get_host(0).get_metric("origin_publication_delay_seconds"), 0.6);
  cluster.run_for(3s);
  EXPECT_LT(get_largest_burst(cluster, 1s), 1.12);
  for (const auto& [sequence, received] : cluster.get_edge(0).received_chunks) {
    const RecordedChunk& chunk = cluster.sealed_chunks.at(sequence);
    EXPECT_GT(chunk.payload.size(), 26'000U);
    EXPECT_LE(std::chrono::abs(received.origin_time - chunk.input_time), 1ms);
  }
}

TEST(LoneOriginTest, LoweringInputAndDeclaredRateTogetherRaisesNoAlarm) {
  TestCluster cluster{{.edge_count = 0}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(35'500ms);
  cluster.input_ratio = 0.25;
  host.origin->set_contract({}, {Bitrate::from_mbps(1), Bitrate::from_mbps(1.25)});
  cluster.run_for(35s);
  EXPECT_FALSE(host.has_logged("exceeds the declared"));
}

TEST(OriginFollowerTest, RepairsLossWithinFewRoundTrips) {
  for (const std::uint32_t datagram_count : {1U, 2U}) {
    TestCluster cluster{{.settings = {.datagrams_per_stripe = datagram_count}}};
    cluster.run_for(2s);
    cluster.loss_probability = 0.02;
    cluster.run_for(10s);
    cluster.expect_complete_edge(0, {});
    std::vector<Duration> delays;
    for (const auto& [sequence, received] : cluster.get_edge(0).received_chunks) {
      delays.push_back(received.arrival_time -
                       cluster.sealed_chunks.at(sequence).publication_time.value_or(TimePoint{}));
    }
    std::ranges::sort(delays);
    EXPECT_LE(delays[delays.size() * 9 / 10], 2ms + 3 * cluster.latency);
  }
}

TEST(OriginFollowerTest, FetchesLastThreeSecondsAfterColdStart) {
  TestCluster cluster{{}};
  cluster.run_for(10s);
  cluster.start_node(1);
  TestHost& edge = cluster.get_edge(0);
  while (!edge.follower->is_current(edge.get_local_time())) cluster.run_for(1ms);
  EXPECT_LT(cluster.now, TimePoint{10200ms});
  cluster.expect_complete_edge(0, TimePoint{7200ms});
  EXPECT_LT(edge.received_chunks.size(), 60U);
}

TEST(OriginFollowerTest, FillsGapAfterPartitionAndReportsItMeanwhile) {
  TestCluster cluster{{}};
  TestHost& edge = cluster.get_edge(0);
  cluster.run_for(3s);
  cluster.set_isolated(1, true);
  cluster.run_for(2s);
  EXPECT_FALSE(edge.follower->is_current(edge.get_local_time()));
  cluster.set_isolated(1, false);
  cluster.run_for(300ms);
  EXPECT_TRUE(edge.follower->is_current(edge.get_local_time()));
  cluster.expect_complete_edge(0, {});
}

TEST(OriginFollowerTest, BecomesCurrentAlthoughOriginLostTheGap) {
  TestCluster cluster{{}};
  cluster.run_for(3s);
  cluster.kill_origin(0, fakes::DiskState::empty);
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.get_edge(0).follower->is_current(cluster.get_edge(0).get_local_time()));
}

}  // namespace
}  // namespace fogrelay::origin
