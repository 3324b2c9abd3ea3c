#include "roles/edge/stream/chunk_sequencer.h"

#include <gmock/gmock.h>

namespace fogrelay::edge {
namespace {

using testing::ElementsAre;

struct ChunkSequencerTest : testing::Test, ChunkListener {
  void handle_chunk(TimePoint /*now*/, const ChunkHeader& header, TimePoint /*origin_time*/,
                    Bytes /*sealed_chunk*/) override {
    indices.push_back(header.sequence.get_index());
  }
  void add_chunks(std::initializer_list<std::uint32_t> chunk_indices, TrackId track_id = {}) {
    for (const std::uint32_t index : chunk_indices) {
      ChunkHeader header{.sequence = SequenceNumber::from_parts(1, index),
                         .predecessor = SequenceNumber::from_parts(1, index - 1)};
      header.track_id = track_id;
      sequencer.handle_chunk(now, header, now, {});
    }
  }
  void advance_time(Duration duration) { sequencer.run_tick(now += duration); }

  TimePoint now{1s};
  ChunkSequencer sequencer{{}, *this};
  std::vector<std::uint32_t> indices;
};

TEST_F(ChunkSequencerTest, WaitsAsLongAsAGapShrinks) {
  add_chunks({1, 5, 6});
  advance_time(200ms);
  add_chunks({4});
  advance_time(200ms);
  EXPECT_THAT(indices, ElementsAre(1));
  add_chunks({3, 2});
  EXPECT_THAT(indices, ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(ChunkSequencerTest, GivesUpOnAGapAndStillPassesItsChunk) {
  add_chunks({1, 3, 4});
  advance_time(300ms);
  add_chunks({2, 5});
  EXPECT_THAT(indices, ElementsAre(1, 3, 4, 2, 5));
}

TEST_F(ChunkSequencerTest, AGapDelaysNoOtherTrack) {
  add_chunks({1, 3});
  add_chunks({10, 11}, TrackId{1});
  EXPECT_THAT(indices, ElementsAre(1, 10, 11));
}

}  // namespace
}  // namespace fogrelay::edge
