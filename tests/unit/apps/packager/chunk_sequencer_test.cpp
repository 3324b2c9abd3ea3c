#include "apps/packager/chunk_sequencer.h"

#include <gmock/gmock.h>

namespace fogrelay::packager {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// One span has all chunks up to `last_sequence`.
StreamIndex make_index(SequenceNumber last_sequence) {
  StreamIndex index;
  index.add_record({{.id = {1}, .first_sequence = {1}}, {}});
  index.add_checkpoint({}, ChainKind::span, {{1}, last_sequence});
  return index;
}

TEST(ChunkSequencerTest, WaitsForAPredecessorUntilTheDeadline) {
  ChunkSequencer sequencer;
  // Returns the sequence number and follows_skip of each released chunk.
  const auto add_chunk = [&](Duration now, std::uint64_t sequence, std::uint64_t predecessor) {
    sequencer.add_chunk({.header = {.sequence = {sequence}, .predecessor = {predecessor}},
                         .deadline = TimePoint{now + 2s}});
    std::vector<std::pair<std::uint64_t, bool>> released;
    while (const auto chunk = sequencer.release_chunk(TimePoint{now}, make_index({100}))) {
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
  EXPECT_FALSE(sequencer.release_chunk(TimePoint{1s}, make_index({100})));
  sequencer.confirm_periods({1});
  EXPECT_TRUE(sequencer.release_chunk(TimePoint{1s}, make_index({100})));
}

TEST(ChunkSequencerTest, AChunkWaitsForItsSpanAndForEveryEarlierCue) {
  ChunkSequencer sequencer;
  sequencer.add_chunk({.header = {.sequence = {2}}, .deadline = TimePoint{2s}});
  const TimePoint now{1s};
  EXPECT_FALSE(sequencer.release_chunk(now, {}));
  EXPECT_FALSE(sequencer.release_chunk(now, make_index({1})));
  StreamIndex index = make_index({2});
  index.add_record(
      {{.kind = ChainKind::cue, .id = {3}, .previous_id = {2}, .first_sequence = {1}}, {}});
  EXPECT_FALSE(sequencer.release_chunk(now, index));
  index.add_record({{.kind = ChainKind::cue, .id = {2}, .first_sequence = {1}}, {}});
  EXPECT_TRUE(sequencer.release_chunk(now, index));
}

}  // namespace
}  // namespace fogrelay::packager
