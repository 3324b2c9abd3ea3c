#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/random.h"
#include "wire/coding/chunk.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::inline wire {
namespace {

Bytes generate_bytes(std::uint64_t seed, std::size_t size) {
  Bytes bytes(size);
  Random{expand_test_seed(seed)}.fill_bytes(bytes);
  return bytes;
}

TEST(ErasureCodeTest, RebuildsTheChunkFromAnyTwentyStripes) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 generator{seed};
    const std::size_t stripe_size = 1 + generator() % (seed % 2 == 0 ? 70 : 2726);
    const Bytes chunk = generate_bytes(seed, stripe_size * data_stripe_count);
    Bytes indices(seed % 3 == 0 ? 24 : stripe_index_count);
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, generator);

    std::vector<Bytes> data(data_stripe_count, Bytes(stripe_size));
    std::array<IndexedStripe, data_stripe_count> stripes{};
    for (std::size_t position = 0; position < data_stripe_count; ++position) {
      encode_stripe(chunk, indices[position], data[position]);
      stripes[position] = {.index = indices[position], .data = data[position].data()};
    }
    Bytes decoded(chunk.size());
    decode_stripes(stripes, decoded);
    ASSERT_EQ(decoded, chunk) << "seed " << seed;
  }
}

class ChunkTest : public testing::Test {
 protected:
  const Key256 signing_seed = expand_test_seed(1);
  const Key256 public_key = derive_origin_public_key(signing_seed);
  const ContentKey content_key{.id = 5, .key = expand_test_seed(2)};
  const Bytes preamble = generate_bytes(3, 17);
  const Bytes payload = generate_bytes(4, 301);
  const ChunkHeader header{.sequence = SequenceNumber::from_parts(7, 9),
                           .predecessor = SequenceNumber::from_parts(7, 8),
                           .origin_time = 123456us,
                           .key_id = 5,
                           .declared_mean_rate = Bitrate::from_mbps(4),
                           .planning_rate = Bitrate::from_mbps(5),
                           .random_access_offset = 0,
                           .is_discontinuity = true};
  const Bytes sealed =
      seal_chunk(header, preamble, payload, content_key, derive_signing_key(signing_seed));
};

TEST_F(ChunkTest, OpensToWhatWasSealed) {
  ASSERT_TRUE(verify_chunk(sealed, public_key));
  const ChunkHeader parsed = parse_chunk_header(sealed).value_or(ChunkHeader{});
  EXPECT_EQ(parsed.sequence, header.sequence);
  EXPECT_EQ(parsed.predecessor, header.predecessor);
  EXPECT_EQ(parsed.origin_time, header.origin_time);
  EXPECT_EQ(parsed.planning_rate, header.planning_rate);
  EXPECT_EQ(parsed.random_access_offset, 0);
  EXPECT_TRUE(parsed.is_discontinuity);
  Bytes buffer;
  const ChunkContent content = open_chunk(sealed, content_key, buffer).value_or(ChunkContent{});
  EXPECT_THAT(preamble, testing::ElementsAreArray(content.preamble));
  EXPECT_THAT(payload, testing::ElementsAreArray(content.payload));
}

TEST_F(ChunkTest, MediaTimeChangesNoOtherField) {
  for (const Duration origin_time : {Duration{(1LL << 48) - 1}, Duration{1LL << 48}}) {
    ChunkHeader timed_header = header;
    timed_header.origin_time = origin_time;
    timed_header.media_time = MediaTime{0xfedc'ba98};
    const Bytes chunk = seal_chunk(timed_header, preamble, payload, content_key, SigningKey{});
    const ChunkHeader parsed = parse_chunk_header(chunk).value_or(ChunkHeader{});
    EXPECT_EQ(parsed.media_time,
              origin_time.count() >> 48 == 0 ? timed_header.media_time : std::nullopt);
    EXPECT_EQ(parsed.origin_time, origin_time);
    EXPECT_EQ(parsed.declared_mean_rate, header.declared_mean_rate);
    EXPECT_EQ(parsed.planning_rate, header.planning_rate);
  }
}

TEST_F(ChunkTest, FrameEndMaskOccupiesOnlyWhatOlderNodesTakeForPadding) {
  for (std::size_t size = 0; size < 2 * data_stripe_count; ++size) {
    const ByteView body = ByteView{payload}.first(size);
    const Bytes unmarked = seal_chunk(header, preamble, body, content_key, SigningKey{});
    EXPECT_EQ(parse_chunk_header(unmarked).value().frame_end_mask, 0U);
    for (const std::uint64_t mask : {0x1ULL, 0x100ULL, 0x8000'0000'0000'0002ULL}) {
      ChunkHeader marked_header = header;
      marked_header.frame_end_mask = mask;
      const Bytes chunk = seal_chunk(marked_header, preamble, body, content_key, SigningKey{});
      EXPECT_EQ(parse_chunk_header(chunk).value().frame_end_mask, mask);
      const std::size_t body_end = chunk_header_size + preamble.size() + size;
      EXPECT_TRUE(
          std::ranges::equal(ByteView{chunk}.first(body_end), ByteView{unmarked}.first(body_end)));
    }
  }
}

TEST_F(ChunkTest, NeverOverstatesThePredecessorAge) {
  for (const auto& [age, expected_age] :
       {std::pair{-9ms, 0ms}, {7ms, 0ms}, {60ms, 56ms}, {248ms, 248ms}, {5000ms, 248ms}}) {
    ChunkHeader aged_header = header;
    aged_header.predecessor_age = age;
    const Bytes chunk = seal_chunk(aged_header, preamble, payload, content_key, SigningKey{});
    const ChunkHeader parsed = parse_chunk_header(chunk).value_or(ChunkHeader{});
    EXPECT_EQ(parsed.predecessor_age, expected_age);
    EXPECT_TRUE(parsed.is_discontinuity);
    EXPECT_EQ(parsed.packing, Packing::none);
  }
}

TEST_F(ChunkTest, DoesNotContainThePayloadInTheClear) {
  EXPECT_TRUE(std::ranges::search(sealed, ByteView{payload}.first(8)).empty());
}

TEST_F(ChunkTest, FailsVerificationAfterAChangeToAnyByteOrUnderAnotherKey) {
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    Bytes altered = sealed;
    altered[index] ^= 0x10;
    ASSERT_FALSE(verify_chunk(altered, public_key)) << "index " << index;
  }
  EXPECT_FALSE(verify_chunk(sealed, derive_origin_public_key(expand_test_seed(9))));
}

}  // namespace
}  // namespace fogrelay::inline wire
