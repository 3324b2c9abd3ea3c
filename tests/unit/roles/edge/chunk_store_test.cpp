#include "roles/edge/stream/chunk_store.h"

#include <gtest/gtest.h>

#include <numeric>

namespace fogrelay::edge {
namespace {

TEST(ChunkStoreTest, FreesOldParityOnceItsSenderEndsAndComputesItAgain) {
  const Settings settings;
  ChunkStore store{settings};
  Bytes sealed_chunk(data_stripe_count * 64UL);
  std::iota(sealed_chunk.begin(), sealed_chunk.end(), 0);
  const ChunkHeader header{.sequence = SequenceNumber{1}};
  store.add_chunk(header, TimePoint{}, sealed_chunk);
  StoredChunk& chunk = *store.find_chunk(header.sequence);
  const ByteView parity = chunk.get_stripe(data_stripe_count);
  const Bytes expected_parity(parity.begin(), parity.end());
  std::shared_ptr<const void> sender_reference = chunk.share_stripes();
  const std::weak_ptr<const void> observer = sender_reference;

  store.remove_expired(TimePoint{1s});
  EXPECT_TRUE(std::ranges::equal(parity, expected_parity));
  sender_reference.reset();
  EXPECT_TRUE(observer.expired());
  EXPECT_TRUE(std::ranges::equal(chunk.get_stripe(data_stripe_count), expected_parity));
}

TEST(ChunkStoreTest, MissingChunkMayBeTheFirstKeyframe) {
  const Settings settings;
  ChunkStore store{settings};
  const auto add_chunk = [&](std::uint64_t value) {
    ChunkHeader header{.sequence = {value}, .predecessor = {value - 1}};
    if (value % 5 == 0) header.random_access_offset = 0;
    store.add_chunk(header, TimePoint{}, Bytes(data_stripe_count));
  };
  for (const std::uint64_t value : {10, 11, 12, 13, 14, 16, 17, 18, 19, 20}) add_chunk(value);
  EXPECT_EQ(store.find_start_before({20}).value, 15);
  EXPECT_EQ(store.find_start_after({12}).value, 13);
  EXPECT_EQ(store.find_start_before({13}).value, 12);
  EXPECT_EQ(store.find_start_after({15}).value, 20);

  add_chunk(15);
  EXPECT_EQ(store.find_start_after({12}).value, 15);
  EXPECT_EQ(store.find_start_before({15}).value, 10);
}

}  // namespace
}  // namespace fogrelay::edge
