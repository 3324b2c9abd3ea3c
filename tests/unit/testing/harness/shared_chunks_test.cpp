#include "testing/harness/host/shared_chunks.h"

#include <gtest/gtest.h>

#include "roles/player/chunks/pending_chunk.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::harness {
namespace {

class SharedChunksTest : public testing::Test {
 protected:
  // The stripes from `first_index` on. That at `corrupt_index` has one wrong bit.
  player::StripeBuffer receive_stripes(std::uint8_t first_index, int corrupt_index = -1) {
    player::StripeBuffer buffer;
    buffer.set_shared_chunk(shared_chunk);
    for (std::uint8_t index = first_index; index < first_index + data_stripe_count; ++index) {
      Bytes stripe(sealed_chunk.size() / data_stripe_count);
      encode_stripe(sealed_chunk, index, stripe);
      stripe.back() ^= index == corrupt_index ? 1 : 0;
      buffer.add_stripe(index, stripe, index);
    }
    return buffer;
  }
  [[nodiscard]] bool decodes_correctly(const player::StripeBuffer& buffer) const {
    Bytes decoded_chunk;
    return buffer.decode_chunk(decoded_chunk) && decoded_chunk == sealed_chunk;
  }

  static inline std::uint64_t test_count = 0;  // The thread's entries outlive a test.
  SequenceNumber sequence{(1ULL << 40) + 100 * ++test_count};
  ContentKey key{.id = 1, .key = {7}};
  Bytes payload = Bytes(3000, 5);
  Bytes sealed_chunk = seal_chunk({.sequence = sequence, .key_id = key.id}, {}, payload, key,
                                  derive_signing_key({}));
  std::shared_ptr<player::SharedChunk> shared_chunk = find_shared_chunk({}, sequence);
};

TEST_F(SharedChunksTest, SharesAChunkOnlyAfterItsVerification) {
  const player::StripeBuffer buffer = receive_stripes(30);
  EXPECT_EQ(buffer.find_shared_header(), nullptr);
  shared_chunk->set_verified_chunk(sealed_chunk, {});
  ASSERT_NE(buffer.find_shared_header(), nullptr);
  EXPECT_TRUE(decodes_correctly(buffer));
  EXPECT_TRUE(std::ranges::equal(shared_chunk->open_content(key).value().payload, payload));
}

TEST_F(SharedChunksTest, DoesNotRepairALaterCorruptStripe) {
  shared_chunk->set_verified_chunk(sealed_chunk, {});
  EXPECT_NE(receive_stripes(30).find_shared_header(), nullptr);
  const player::StripeBuffer buffer = receive_stripes(30, 41);
  EXPECT_EQ(buffer.find_shared_header(), nullptr);
  EXPECT_FALSE(decodes_correctly(buffer));
}

TEST_F(SharedChunksTest, NeitherAcceptsNorSpreadsACorruptStripeThatCameFirst) {
  const player::StripeBuffer corrupt_buffer = receive_stripes(30, 41);
  shared_chunk->set_verified_chunk(sealed_chunk, {});
  EXPECT_EQ(corrupt_buffer.find_shared_header(), nullptr);
  EXPECT_FALSE(decodes_correctly(corrupt_buffer));
  EXPECT_TRUE(decodes_correctly(receive_stripes(30)));
}

TEST_F(SharedChunksTest, GivesAPlayerWithAWrongKeyOtherBytes) {
  shared_chunk->set_verified_chunk(sealed_chunk, {});
  ASSERT_TRUE(shared_chunk->open_content(key));
  key.key[0] ^= 1;
  EXPECT_FALSE(std::ranges::equal(shared_chunk->open_content(key).value().payload, payload));
}

TEST_F(SharedChunksTest, KeepsAPlayersStripesAfterALaterChunkHasTakenTheEntry) {
  const player::StripeBuffer buffer = receive_stripes(30);
  shared_chunk = find_shared_chunk({}, {sequence.value + 32});
  EXPECT_EQ(find_shared_chunk({}, sequence), nullptr);
  EXPECT_TRUE(decodes_correctly(buffer));
}

}  // namespace
}  // namespace fogrelay::harness
