#include "apps/packager/chunk_sequencer.h"

#include <gmock/gmock.h>

namespace fogrelay::packager {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST(ChunkSequencerTest, WaitsForAPredecessorUntilTheDeadline) {
  ChunkSequencer sequencer;
  // Returns the sequence number and follows_skip of each released chunk.
  const auto add_chunk = [&](Duration now, std::uint64_t sequence, std::uint64_t predecessor) {
    sequencer.add_chunk({.header = {.sequence = {sequence}, .predecessor = {predecessor}},
                         .deadline = TimePoint{now + 2s}});
    std::vector<std::pair<std::uint64_t, bool>> released;
    while (const auto chunk = sequencer.release_chunk(TimePoint{now})) {
      released.emplace_back(chunk->header.sequence.value, chunk->follows_skip);
    }
    return released;
  };
  EXPECT_THAT(add_chunk(0s, 2, 1), IsEmpty());
  EXPECT_THAT(add_chunk(0s, 1, 0), ElementsAre(Pair(1, false), Pair(2, false)));
  EXPECT_THAT(add_chunk(1s, 4, 3), IsEmpty());
  EXPECT_THAT(add_chunk(3s, 5, 4), ElementsAre(Pair(4, true), Pair(5, false)));
  EXPECT_THAT(add_chunk(3s, 3, 2), IsEmpty());
  // A new epoch whose origin does not know the previous chunk.
  EXPECT_THAT(add_chunk(3s, 100, 0), ElementsAre(Pair(100, true)));
}

TEST(ChunkSequencerTest, AKeyframeWaitsUntilItsPeriodIsKnown) {
  ChunkSequencer sequencer;
  sequencer.add_chunk(
      {.header = {.sequence = {1}, .random_access_offset = 0}, .deadline = TimePoint{2s}});
  EXPECT_FALSE(sequencer.release_chunk(TimePoint{1s}));
  sequencer.confirm_periods({1});
  EXPECT_TRUE(sequencer.release_chunk(TimePoint{1s}));
}

TEST(ChunkSequencerTest, AChunkThatCanChangeTheMatchWaitsForNewerControls) {
  ChunkSequencer sequencer;
  std::uint64_t sequence = 0;
  for (const std::uint32_t key_id : {70, 71, 73}) {
    sequencer.add_chunk(
        {.header = {.sequence = {sequence + 1}, .predecessor = {sequence}, .key_id = key_id},
         .arrival_time = TimePoint{key_id * 1s}});
    ++sequence;
  }
  const TimePoint now{100s};
  EXPECT_FALSE(sequencer.release_chunk(now));
  sequencer.confirm_controls(TimePoint{70s});
  EXPECT_TRUE(sequencer.release_chunk(now).value().can_change_match);
  EXPECT_FALSE(sequencer.release_chunk(now).value().can_change_match);
  EXPECT_FALSE(sequencer.release_chunk(now));
  sequencer.confirm_controls(TimePoint{73s});
  EXPECT_TRUE(sequencer.release_chunk(now).value().can_change_match);
}

}  // namespace
}  // namespace fogrelay::packager
