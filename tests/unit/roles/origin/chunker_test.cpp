#include "roles/origin/chunker.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "base/stripes.h"
#include "wire/stripe_packet.h"

namespace fogrelay::origin {
namespace {

class ChunkerTest : public testing::Test {
 protected:
  static constexpr std::size_t alignment = 188;
  Settings settings_{.pack_chunks = false};  // See packing_test.cpp for the default.
  Chunker chunker_{settings_, alignment, 7, settings_.max_chunk_duration};
  std::vector<ChunkDraft> drafts_;
  Chunker::DraftHandler handle_draft_ = [this](const ChunkDraft& draft) {
    drafts_.push_back(draft);
  };
};

TEST_F(ChunkerTest, FillsEveryChunkAndPreservesInputAndFirstRandomAccessPoints) {
  Random random{expand_test_seed(1)};
  Bytes input;
  std::set<std::uint64_t> random_access_offsets;
  const Bytes preamble(3 * alignment, 0x47);
  while (drafts_.size() < 2 * long_header_chunk_count) {
    Bytes run(alignment * (1 + random.generate_integer() % 200));
    random.fill_bytes(run);
    const bool is_random_access = random.generate_fraction() < 0.3;
    if (is_random_access) random_access_offsets.insert(input.size());
    chunker_.add_input({},
                       {.bytes = run,
                        .is_random_access = is_random_access,
                        .preamble = preamble,
                        .offset = input.size()},
                       handle_draft_);
    input.insert(input.end(), run.begin(), run.end());
  }
  std::uint64_t offset = 0;
  for (std::uint32_t index = 0; const ChunkDraft& draft : drafts_) {
    EXPECT_EQ(draft.sequence, SequenceNumber::from_parts(7, index++));
    EXPECT_EQ(draft.input_offset, offset);
    EXPECT_TRUE(
        std::ranges::equal(draft.payload, ByteView{input}.subspan(offset, draft.payload.size())));
    const std::uint64_t end_offset = offset + draft.payload.size();
    const auto point = random_access_offsets.lower_bound(offset);
    const bool has_point = point != random_access_offsets.end() && *point < end_offset;
    EXPECT_EQ(draft.random_access_offset,
              has_point ? std::optional{*point - offset} : std::nullopt);
    EXPECT_EQ(draft.preamble, has_point ? preamble : Bytes{});

    const std::size_t capacity = data_stripe_count * get_max_stripe_size(settings_, draft.sequence);
    const std::size_t size = chunk_overhead + draft.preamble.size() + draft.payload.size();
    const bool precedes_point = !has_point && random_access_offsets.contains(end_offset);
    EXPECT_LE(size, capacity);
    EXPECT_GT(size + alignment + (precedes_point ? preamble.size() : 0), capacity);
    EXPECT_EQ(draft.payload.size() % alignment, 0U);
    offset = end_offset;
  }
}

TEST_F(ChunkerTest, EmitsPartialChunkAtMaxChunkDuration) {
  const Bytes packet(alignment);
  chunker_.add_input(TimePoint{1s}, {packet}, handle_draft_);
  chunker_.add_input(TimePoint{1100ms}, {packet}, handle_draft_);
  const TimePoint deadline = TimePoint{1s} + settings_.max_chunk_duration;
  EXPECT_EQ(chunker_.get_next_timeout(), deadline);
  chunker_.handle_timeout(deadline - 1us, handle_draft_);
  EXPECT_TRUE(drafts_.empty());
  chunker_.handle_timeout(deadline, handle_draft_);
  ASSERT_EQ(drafts_.size(), 1U);
  EXPECT_EQ(drafts_[0].payload.size(), 2 * alignment);
  EXPECT_EQ(chunker_.get_next_timeout(), infinite_future);
}

TEST_F(ChunkerTest, StartsMarkedChunkAtDiscontinuity) {
  chunker_.add_input({}, {Bytes(200 * alignment)}, handle_draft_);
  chunker_.add_input({}, {.bytes = Bytes(alignment), .is_discontinuity = true}, handle_draft_);
  chunker_.handle_timeout(TimePoint{1s}, handle_draft_);
  ASSERT_EQ(drafts_.size(), 3U);
  EXPECT_FALSE(drafts_[1].is_discontinuity);
  EXPECT_TRUE(drafts_[2].is_discontinuity);
  EXPECT_EQ(drafts_[2].payload.size(), alignment);
}

}  // namespace
}  // namespace fogrelay::origin
