#include "drivers/portable/cipher_instructions.h"

#include <gtest/gtest.h>
#include <nettle/aes.h>
#include <nettle/ctr.h>
#include <nettle/nettle-meta.h>
#include <nettle/sha2.h>

#include <random>

namespace fogrelay::portable {
namespace {

constexpr std::size_t max_input_size = 600;

Bytes generate_bytes(std::size_t size) {
  std::minstd_rand generator(size + 1);
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(generator() >> 8); });
  return bytes;
}

TEST(CipherInstructionsTest, DigestEqualsNettlesAtEachSize) {
  if (!try_compute_sha256({})) GTEST_SKIP() << "the processor has no SHA-256 instructions";
  for (std::size_t size = 0; size <= max_input_size; ++size) {
    const Bytes input = generate_bytes(size);
    sha256_ctx context{};
    sha256_init(&context);
    sha256_update(&context, input.size(), input.data());
    Key256 expected{};
    sha256_digest(&context, expected.size(), expected.data());
    ASSERT_EQ(try_compute_sha256(input), expected) << size;
  }
}

TEST(CipherInstructionsTest, CiphertextEqualsNettlesAtEachSizeAndAcrossACarry) {
  aes256_ctx context{};
  aes256_set_encrypt_key(&context, generate_bytes(sizeof(Key256)).data());
  static_assert(sizeof(context.keys) == aes_256_round_keys_size);
  const auto* round_keys = reinterpret_cast<const std::uint8_t*>(context.keys);
  for (std::size_t size = 0; size <= max_input_size; ++size) {
    Key128 counter{1, 2, 3, 4, 5, 6, 7, 8, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xf5};
    Bytes bytes = generate_bytes(size);
    Bytes expected = bytes;
    if (!try_apply_aes_256_ctr(round_keys, counter, bytes, bytes.data()))
      GTEST_SKIP() << "the processor has no AES instructions";
    ctr_crypt(&context, nettle_aes256.encrypt, counter.size(), counter.data(), size,
              expected.data(), expected.data());
    ASSERT_EQ(bytes, expected) << size;
  }
}

}  // namespace
}  // namespace fogrelay::portable
