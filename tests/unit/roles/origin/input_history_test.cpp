#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

// The parameter is Settings::shape_input. Origin 0 leads first, and a keyframe starts each second.
class InputHistoryTest : public testing::TestWithParam<bool> {
 protected:
  static ClusterOptions create_options() {
    ClusterOptions options{.origin_count = 3,
                           .other_tracks = {{{1}, {Bitrate::from_mbps(0.4)}}},
                           .payload_alignment = packable_packet_size};
    options.settings.shape_input = GetParam();
    return options;
  }

  void start_stream(Duration duration = 4300ms) {
    cluster_.run_for(duration);
    ASSERT_EQ(cluster_.get_leader_index(), 0U);
  }

  void start_skewed_stream(Duration skew) {
    leader_.input_delay = 300ms;
    start_stream();
    for (; leader_.input_delay < skew; leader_.input_delay += 100ms) cluster_.run_for(1s);
    start_stream();
  }

  void set_input_enabled(bool is_enabled) {
    for (TestHost* host : {&leader_, standbys_[0], standbys_[1]}) host->receives_input = is_enabled;
  }

  void shut_down_leader() {
    leader_.origin->shut_down(leader_.get_local_time());
    cluster_.kill_origin(0, fakes::DiskState::kept);
  }

  std::vector<const RecordedChunk*> finish_failover(Duration max_age = 1s) {
    cluster_.run_for(3s);
    EXPECT_NE(cluster_.get_leader_index(), 0U);
    EXPECT_LT(cluster_.now - cluster_.get_published_chunks().back()->input_time, max_age);
    cluster_.expect_unbroken_chain();
    cluster_.expect_complete_edge(0, {});
    auto discontinuities = cluster_.get_published_chunks_of_all_tracks();
    std::erase_if(discontinuities, [](const RecordedChunk* chunk) {
      return !chunk->header.is_discontinuity || !chunk->header.predecessor.is_set();
    });
    return discontinuities;
  }

  void expect_lossless_failover() {
    EXPECT_EQ(finish_failover().size(), 0U);
    if (!GetParam() && standbys_[0]->input_delay == 0us) {
      EXPECT_LE(cluster_.get_longest_gap(), 130ms);
    }
  }

  // The skew must not become a backlog, and the delay that replaces it must decrease to zero.
  void expect_lossless_failover_with_delay() {
    for (int second = 0; second < 65; ++second) {
      cluster_.run_for(1s);
      ASSERT_LT(standbys_[0]->get_metric("origin_backlog_seconds"), 0.95) << "second " << second;
      if (second < 2) continue;  // The failover may take 3 s, as in finish_failover.
      const Duration age = cluster_.now - cluster_.get_published_chunks().back()->input_time;
      ASSERT_LT(age, 1500ms) << "second " << second;
    }
    const RecordedChunk& chunk = *cluster_.get_published_chunks().back();
    EXPECT_LT(chunk.publication_time.value() - chunk.input_time, 400ms);
    EXPECT_EQ(finish_failover().size(), 0U);
  }

  Duration get_publication_skew() {
    std::map<TrackId, Duration> delays;
    for (const RecordedChunk* chunk : cluster_.get_published_chunks_of_all_tracks()) {
      delays[chunk->header.track_id] = chunk->publication_time.value() - chunk->input_time;
    }
    return std::chrono::abs(delays.at({0}) - delays.at({1}));
  }

  TestCluster cluster_{create_options()};
  TestHost& leader_ = cluster_.get_host(0);
  std::array<TestHost*, 2> standbys_{&cluster_.get_host(1), &cluster_.get_host(2)};
};

TEST_P(InputHistoryTest, FailoverPublishesTheInputThatTheStandbysReceived) {
  start_stream();
  cluster_.set_paused(0, true);
  cluster_.run_for(700ms);
  cluster_.set_paused(0, false);
  expect_lossless_failover();
}

TEST_P(InputHistoryTest, KilledLeaderLosesNoInput) {
  start_stream();
  cluster_.kill_origin(0, fakes::DiskState::empty);
  expect_lossless_failover();
}

TEST_P(InputHistoryTest, KeyframesOfTheFailoverStartOnePeriodForAllRenditions) {
  TestHost& packager = cluster_.get_edge(1);
  packager.timeline_cursor.emplace();
  start_stream(4800ms);
  cluster_.kill_origin(0, fakes::DiskState::kept);
  expect_lossless_failover();
  EXPECT_EQ(packager.get_newest_period({0}), packager.get_newest_period({1}));
}

TEST_P(InputHistoryTest, LeaderWithoutOneInputLosesNoInput) {
  start_stream();
  cluster_.tracks.at({1}).origins_without_input = {0};
  expect_lossless_failover();
}

TEST_P(InputHistoryTest, LeaderWithLaterInputPublishesTheFirstKeyframe) {
  set_input_enabled(false);
  leader_.input_delay = 300ms;
  start_stream(3990ms);
  const double epoch = leader_.get_metric("origin_epoch");
  set_input_enabled(true);
  cluster_.run_for(3s);
  EXPECT_EQ(leader_.get_metric("origin_epoch"), epoch);
  EXPECT_EQ(cluster_.get_published_chunks().at(0)->input_time, TimePoint{4s});
}

TEST_P(InputHistoryTest, GapsInSkewedInputsCauseNoFailover) {
  start_stream();
  const double epoch = leader_.get_metric("origin_epoch");
  for (const Duration skew : {300ms, 450ms, -300ms, -450ms}) {
    for (const Duration gap : {600ms, 760ms, 900ms, 2000ms}) {
      for (const Duration input_duration : {40ms, 40ms, 3000ms}) {
        set_input_enabled(false);
        cluster_.run_for(gap);
        leader_.input_delay = std::max(skew, 0us);
        for (TestHost* standby : standbys_) standby->input_delay = std::max(-skew, 0us);
        set_input_enabled(true);
        cluster_.run_for(input_duration);
        ASSERT_EQ(leader_.get_metric("origin_epoch"), epoch) << "skew " << skew << ", gap " << gap;
      }
    }
  }
}

TEST_P(InputHistoryTest, StandbyWithEarlierInputOmitsNothing) {
  leader_.input_delay = 300ms;
  start_stream();
  shut_down_leader();
  expect_lossless_failover();
}

TEST_P(InputHistoryTest, StandbyWithMuchEarlierInputOmitsNothing) {
  start_skewed_stream(1300ms);
  shut_down_leader();
  expect_lossless_failover_with_delay();
}

TEST_P(InputHistoryTest, KilledLeaderWithLaterInputLosesNoInput) {
  start_skewed_stream(800ms);
  cluster_.kill_origin(0, fakes::DiskState::kept);
  expect_lossless_failover_with_delay();
}

TEST_P(InputHistoryTest, LeaderWithOneLateRenditionDoesNotMisalignItsSuccessor) {
  cluster_.tracks.at({1}).ignores_input_delay = true;
  start_skewed_stream(1600ms);
  shut_down_leader();
  finish_failover(1800ms);  // The skew, and one chunk.
  EXPECT_LT(get_publication_skew(), 500ms);
}

TEST_P(InputHistoryTest, LeaderWithOneLateRenditionLosesNoInput) {
  cluster_.tracks.at({1}).ignores_input_delay = true;
  start_skewed_stream(1600ms);
  shut_down_leader();
  EXPECT_EQ(finish_failover(1800ms).size(), 0U);
}

TEST_P(InputHistoryTest, LeaderWithOneSlightlyLateRenditionLosesNoInput) {
  cluster_.tracks.at({1}).ignores_input_delay = true;
  start_skewed_stream(800ms);
  shut_down_leader();
  EXPECT_EQ(finish_failover().size(), 0U);
}

TEST_P(InputHistoryTest, RenditionThatResumesAfterAFailoverHasTheDelayOfTheOthers) {
  start_skewed_stream(1600ms);
  cluster_.tracks.at({1}).origins_without_input = {0, 1, 2};
  cluster_.run_for(5s);
  shut_down_leader();
  cluster_.run_for(1s);
  cluster_.tracks.at({1}).origins_without_input.clear();
  cluster_.run_for(5s);
  EXPECT_LT(get_publication_skew(), 500ms);
}

TEST_P(InputHistoryTest, RenditionThatResumesJustBeforeAFailoverCostsTheOthersNoInput) {
  start_skewed_stream(1600ms);
  cluster_.tracks.at({1}).origins_without_input = {0, 1, 2};
  cluster_.run_for(8s);
  cluster_.tracks.at({1}).origins_without_input.clear();
  cluster_.run_for(300ms);
  shut_down_leader();
  cluster_.run_for(6s);
  EXPECT_LT(get_publication_skew(), 500ms);
  for (const RecordedChunk* chunk : cluster_.get_published_chunks()) {
    EXPECT_FALSE(chunk->header.is_discontinuity && chunk->header.predecessor.is_set());
  }
}

TEST_P(InputHistoryTest, RenditionWithDifferentBytesCostsTheOthersNoInput) {
  // Only the frames of track 1 are that small.
  leader_.modify_frame = [](Bytes& frame) {
    if (frame.size() <= 2000) ++frame.back();
  };
  start_skewed_stream(1600ms);
  shut_down_leader();
  cluster_.run_for(3s);
  const auto discontinuity_count =
      std::ranges::count_if(cluster_.get_published_chunks(), [](const RecordedChunk* chunk) {
        return chunk->header.is_discontinuity && chunk->header.predecessor.is_set();
      });
  EXPECT_EQ(discontinuity_count, 0);
  const auto chunks = cluster_.get_published_chunks(TrackId{1});
  const auto first = std::ranges::find(
      chunks, chunks.back()->header.sequence.get_epoch(),
      [](const RecordedChunk* chunk) { return chunk->header.sequence.get_epoch(); });
  EXPECT_LT(first[0]->publication_time.value() - first[-1]->publication_time.value(), 1s);
}

TEST_P(InputHistoryTest, StandbyWithLaterInputRepeatsNothing) {
  for (TestHost* standby : standbys_) standby->input_delay = 400ms;
  start_stream();
  shut_down_leader();
  expect_lossless_failover();
}

TEST_P(InputHistoryTest, StandbyWithMuchLaterInputRepeatsNothing) {
  for (TestHost* standby : standbys_) standby->input_delay = 3s;
  start_stream(8s);
  shut_down_leader();
  const std::uint32_t epoch = cluster_.get_published_chunks().back()->header.sequence.get_epoch();
  cluster_.run_for(2500ms);
  EXPECT_EQ(cluster_.get_leader_index(), 1U);
  EXPECT_EQ(cluster_.get_published_chunks().back()->header.sequence.get_epoch(), epoch);
}

TEST_P(InputHistoryTest, LaterInputThatDepartsFromTheChainIsADiscontinuity) {
  for (TestHost* standby : standbys_) standby->input_delay = 600ms;
  start_stream();
  shut_down_leader();
  cluster_.run_for(200ms);
  for (TestHost* standby : standbys_) standby->modify_frame = [](Bytes& frame) { ++frame.back(); };
  EXPECT_EQ(finish_failover().size(), 2U);
}

TEST_P(InputHistoryTest, ContinuityCountersMayDifferBetweenOrigins) {
  leader_.modify_frame = [](Bytes& frame) { frame[3] ^= 0x0f; };
  start_stream();
  cluster_.kill_origin(0, fakes::DiskState::kept);
  expect_lossless_failover();
}

TEST_P(InputHistoryTest, DifferentInputContinuesAtTheKeyframeThatArrivedDuringTheFailover) {
  leader_.modify_frame = [](Bytes& frame) { ++frame.back(); };
  start_stream(4700ms);
  cluster_.kill_origin(0, fakes::DiskState::kept);
  const auto discontinuities = finish_failover();
  ASSERT_EQ(discontinuities.size(), 2U);
  for (const RecordedChunk* chunk : discontinuities) EXPECT_EQ(chunk->input_time, TimePoint{5s});
}

TEST_P(InputHistoryTest, OpenBugTermWithoutARecentKeyframeContinuesAtTheNextOne) {
  start_stream(4100ms);
  for (const std::size_t index : {0, 1, 2}) cluster_.set_isolated(index, true);
  cluster_.run_for(2400ms);
  for (const std::size_t index : {0, 1, 2}) cluster_.set_isolated(index, false);
  cluster_.run_for(3s);
  const auto chunks = cluster_.get_published_chunks();
  const auto first = std::find_if(chunks.rbegin(), chunks.rend(), [](const RecordedChunk* chunk) {
    return chunk->header.is_discontinuity;
  });
  ASSERT_NE(first, chunks.rend());
  const TimePoint input_time = (*first)->input_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(input_time, TimePoint{7s}), "input_time");
}

TEST_P(InputHistoryTest, AmbiguousPositionIsADiscontinuity) {
  for (TestHost* host : {&leader_, standbys_[0], standbys_[1]}) {
    host->modify_frame = [](Bytes& frame) { std::ranges::fill(frame, 1); };
  }
  start_stream();
  cluster_.kill_origin(0, fakes::DiskState::kept);
  EXPECT_EQ(finish_failover().size(), 2U);
}

INSTANTIATE_TEST_SUITE_P(ShapeInput, InputHistoryTest, testing::Bool());

}  // namespace
}  // namespace fogrelay::origin
