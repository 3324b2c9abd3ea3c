#include <gtest/gtest.h>

#include "roles/origin/track_log.h"

namespace fogrelay::origin {
namespace {

// Adds the chunks from 0 to `last_index` of `epoch`, 100 ms apart.
void add_epoch(TrackLog& log, std::uint32_t epoch, SequenceNumber predecessor,
               std::uint32_t last_index, std::optional<std::uint32_t> lost_index = {}) {
  for (std::uint32_t index = 0; index <= last_index; ++index) {
    const auto sequence = SequenceNumber::from_parts(epoch, index);
    const ChunkHeader header{sequence, std::exchange(predecessor, sequence), index * 100ms};
    if (index != lost_index) log.add_chunk({}, {header});
  }
}

TEST(InheritanceTest, LoneOriginNamesNoChunkAfterAWriteThatItsCrashLost) {
  for (const auto& [lost_index, expected_index] : {std::pair{14U, 13U}, {17U, 16U}}) {
    TrackLog log;
    add_epoch(log, 1, {}, 16, lost_index);
    log.observe_publication(SequenceNumber::from_parts(1, 10));
    EXPECT_EQ(log.find_chain_end({}), SequenceNumber::from_parts(1, expected_index));
  }
}

// Earlier releases did not store the published sequence.
TEST(InheritanceTest, ADeepHoleIsALossAndEndsNoChain) {
  for (const SequenceNumber reported_sequence : {{}, SequenceNumber::from_parts(1, 5)}) {
    TrackLog log;
    add_epoch(log, 1, {}, 100, 50);
    log.observe_publication(reported_sequence);
    EXPECT_EQ(log.find_chain_end({}), SequenceNumber::from_parts(1, 100));
  }
}

TEST(InheritanceTest, FollowsAnEndedEpochOnlyIfALaterOneHasInheritedIt) {
  TrackLog log;
  add_epoch(log, 1, {}, 12);
  add_epoch(log, 2, SequenceNumber::from_parts(1, 11), 5);
  log.observe_publication(SequenceNumber::from_parts(1, 10));
  log.observe_epoch_end(2);
  EXPECT_EQ(log.find_chain_end({}), SequenceNumber::from_parts(1, 11));
  log.observe_epoch_end(1);
  EXPECT_EQ(log.find_chain_end({}), SequenceNumber::from_parts(1, 10));
  add_epoch(log, 3, SequenceNumber::from_parts(2, 5), 1);
  EXPECT_EQ(log.find_chain_end({}), SequenceNumber::from_parts(3, 1));
}

TEST(RetentionTest, CountsTheIntervalsBetweenBurstsButNoPause) {
  for (const Duration spacing : {1ms, 100ms}) {
    TrackLog log;
    SequenceNumber predecessor;
    // Each group has 4 s of input. It is one burst, or it is paced and precedes a pause.
    const Duration group_interval = spacing == 1ms ? 4s : 10s;
    for (std::uint32_t index = 0; index < 4000; ++index) {
      const auto sequence = SequenceNumber::from_parts(1, index);
      const ChunkHeader header{.sequence = sequence,
                               .predecessor = std::exchange(predecessor, sequence),
                               .origin_time = index / 40 * group_interval + index % 40 * spacing,
                               .declared_mean_rate = Bitrate::from_mbps(0.08),
                               .media_time = MediaTime{} + index * 100ms};
      log.add_chunk({}, {.header = header, .sealed_chunk = Bytes(1000 + chunk_overhead)});
    }
    log.observe_publication(predecessor);
    log.remove_expired_chunks({});
    EXPECT_NEAR(static_cast<double>(log.get_chunks().size()), 750, 100);
  }
}

// Each burst has 2 s of input at `rate_ratio` times the declared rate, in chunks of 100 ms. A pause
// of 16 s follows every tenth.
std::size_t count_retained_chunks(double rate_ratio) {
  TrackLog log;
  SequenceNumber predecessor;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    const auto sequence = SequenceNumber::from_parts(1, index);
    const ChunkHeader header{.sequence = sequence,
                             .predecessor = std::exchange(predecessor, sequence),
                             .origin_time = index / 200 * 16s + index / 20 * 2s + index % 20 * 1ms,
                             .declared_mean_rate = Bitrate::from_mbps(0.08 / rate_ratio),
                             .media_time = MediaTime{} + index * 100ms};
    log.add_chunk({}, {.header = header, .sealed_chunk = Bytes(1000 + chunk_overhead)});
  }
  log.observe_publication(predecessor);
  log.remove_expired_chunks({});
  return log.get_chunks().size();
}

TEST(RetentionTest, CountsNoPauseBetweenBurstsAboveTheDeclaredRate) {
  EXPECT_GE(count_retained_chunks(2), 600U);
}

TEST(RetentionTest, CountsNoPauseBetweenBurstsAtEightTimesTheDeclaredRate) {
  EXPECT_GE(count_retained_chunks(8), 600U);
}

TEST(RetentionTest, WrongTimestampsNeitherShortenNorProlongTheLog) {
  for (const Duration step : {0ms, -100ms, 900ms, 60'000ms}) {
    TrackLog log;
    SequenceNumber predecessor;
    for (std::uint32_t index = 0; index < 2000; ++index) {
      const auto sequence = SequenceNumber::from_parts(1, index);
      log.add_chunk({}, {{.sequence = sequence,
                          .predecessor = std::exchange(predecessor, sequence),
                          .origin_time = index * 100ms,
                          .media_time = MediaTime{} + index * step}});
    }
    log.observe_publication(predecessor);
    log.remove_expired_chunks({});
    EXPECT_EQ(log.get_chunks().size(), 751U) << step;
  }
}

}  // namespace
}  // namespace fogrelay::origin
