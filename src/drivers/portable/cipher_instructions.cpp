#include "drivers/portable/cipher_instructions.h"

#include <algorithm>
#include <cstring>

#if defined(__x86_64__)
#include <cpuid.h>
#include <immintrin.h>
#elif defined(__AARCH64EL__) && defined(__ARM_FEATURE_AES) && defined(__ARM_FEATURE_SHA2)
#define FOGRELAY_USES_ARM_CRYPTO
#include <arm_neon.h>
#ifdef __linux__
#include <asm/hwcap.h>
#include <sys/auxv.h>
#endif
#endif

namespace fogrelay::portable {

#if defined(__x86_64__) || defined(FOGRELAY_USES_ARM_CRYPTO)
namespace {

constexpr std::size_t sha_block_size = 64;
constexpr std::size_t aes_round_count = 14;
constexpr std::size_t aes_batch_size = 8;  // In blocks. Their rounds overlap in the pipeline.

using ShaState = std::array<std::uint32_t, 8>;
using AesBatch = std::array<std::uint8_t, aes_batch_size * sizeof(Key128)>;

// FIPS 180-4, sections 5.3.3 and 4.2.2.
constexpr ShaState sha_initial_state{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                     0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
constexpr std::array<std::uint32_t, 64> sha_constants{
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

// NOLINTBEGIN(*-simd-intrinsics,*-avoid-c-arrays): std::array would drop a vector's attributes.
#ifdef __x86_64__
bool has_feature(unsigned leaf, std::size_t register_index, unsigned mask) {
  std::array<unsigned, 4> values{};
  return __get_cpuid_count(leaf, 0, values.data(), &values[1], &values[2], &values[3]) != 0 &&
         (values.at(register_index) & mask) == mask;
}

bool has_sha_instructions() { return has_feature(7, 1, bit_SHA) && has_feature(1, 2, bit_SSSE3); }
bool has_aes_instructions() { return has_feature(1, 2, bit_AES); }

__m128i load_vector(const void* data) { return _mm_loadu_si128(static_cast<const __m128i*>(data)); }
void store_vector(void* data, __m128i value) {
  _mm_storeu_si128(static_cast<__m128i*>(data), value);
}

[[gnu::target("sha,ssse3")]] void compress_blocks(ShaState& state, ByteView blocks) {
  const __m128i byte_order = _mm_set_epi8(12, 13, 14, 15, 8, 9, 10, 11, 4, 5, 6, 7, 0, 1, 2, 3);
  ShaState words{state[5], state[4], state[1], state[0], state[7], state[6], state[3], state[2]};
  __m128i abef = load_vector(words.data());
  __m128i cdgh = load_vector(&words[4]);
  for (std::size_t offset = 0; offset < blocks.size(); offset += sha_block_size) {
    const __m128i previous_abef = abef;
    const __m128i previous_cdgh = cdgh;
    __m128i schedule[4]{};
#pragma GCC unroll 16
    for (std::size_t step = 0; step < 16; ++step) {
      __m128i& current = schedule[step % 4];
      if (step < 4) {
        current = _mm_shuffle_epi8(load_vector(&blocks[offset + 16 * step]), byte_order);
      } else {
        const __m128i newest = schedule[(step + 3) % 4];
        current = _mm_add_epi32(_mm_sha256msg1_epu32(current, schedule[(step + 1) % 4]),
                                _mm_alignr_epi8(newest, schedule[(step + 2) % 4], 4));
        current = _mm_sha256msg2_epu32(current, newest);
      }
      const __m128i input = _mm_add_epi32(current, load_vector(&sha_constants[4 * step]));
      cdgh = _mm_sha256rnds2_epu32(cdgh, abef, input);
      abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(input, 0x0e));
    }
    abef = _mm_add_epi32(abef, previous_abef);
    cdgh = _mm_add_epi32(cdgh, previous_cdgh);
  }
  store_vector(words.data(), abef);
  store_vector(&words[4], cdgh);
  state = {words[3], words[2], words[7], words[6], words[1], words[0], words[5], words[4]};
}

[[gnu::target("aes")]] void encrypt_batch(const std::uint8_t* round_keys, AesBatch& batch) {
  __m128i blocks[aes_batch_size]{};
#pragma GCC unroll 8
  for (std::size_t index = 0; index < aes_batch_size; ++index)
    blocks[index] = _mm_xor_si128(load_vector(&batch[16 * index]), load_vector(round_keys));
  for (std::size_t round = 1; round < aes_round_count; ++round) {
    const __m128i key = load_vector(round_keys + 16 * round);
#pragma GCC unroll 8
    for (__m128i& block : blocks) block = _mm_aesenc_si128(block, key);
  }
  const __m128i last_key = load_vector(round_keys + 16 * aes_round_count);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < aes_batch_size; ++index)
    store_vector(&batch[16 * index], _mm_aesenclast_si128(blocks[index], last_key));
}
#else
#ifdef __linux__
bool has_sha_instructions() { return (getauxval(AT_HWCAP) & HWCAP_SHA2) != 0; }
bool has_aes_instructions() { return (getauxval(AT_HWCAP) & HWCAP_AES) != 0; }
#else  // All of Apple's ARM64 processors have them.
bool has_sha_instructions() { return true; }
bool has_aes_instructions() { return true; }
#endif

void compress_blocks(ShaState& state, ByteView blocks) {
  uint32x4_t abcd = vld1q_u32(state.data());
  uint32x4_t efgh = vld1q_u32(&state[4]);
  for (std::size_t offset = 0; offset < blocks.size(); offset += sha_block_size) {
    const uint32x4_t previous_abcd = abcd;
    const uint32x4_t previous_efgh = efgh;
    uint32x4_t schedule[4]{};
#pragma GCC unroll 16
    for (std::size_t step = 0; step < 16; ++step) {
      uint32x4_t& current = schedule[step % 4];
      current = step < 4 ? vreinterpretq_u32_u8(vrev32q_u8(vld1q_u8(&blocks[offset + 16 * step])))
                         : vsha256su1q_u32(vsha256su0q_u32(current, schedule[(step + 1) % 4]),
                                           schedule[(step + 2) % 4], schedule[(step + 3) % 4]);
      const uint32x4_t input = vaddq_u32(current, vld1q_u32(&sha_constants[4 * step]));
      const uint32x4_t next_abcd = vsha256hq_u32(abcd, efgh, input);
      efgh = vsha256h2q_u32(efgh, abcd, input);
      abcd = next_abcd;
    }
    abcd = vaddq_u32(abcd, previous_abcd);
    efgh = vaddq_u32(efgh, previous_efgh);
  }
  vst1q_u32(state.data(), abcd);
  vst1q_u32(&state[4], efgh);
}

void encrypt_batch(const std::uint8_t* round_keys, AesBatch& batch) {
  uint8x16_t blocks[aes_batch_size]{};
#pragma GCC unroll 8
  for (std::size_t index = 0; index < aes_batch_size; ++index)
    blocks[index] = vld1q_u8(&batch[16 * index]);
  for (std::size_t round = 0; round + 1 < aes_round_count; ++round) {
    const uint8x16_t key = vld1q_u8(round_keys + 16 * round);
#pragma GCC unroll 8
    for (uint8x16_t& block : blocks) block = vaesmcq_u8(vaeseq_u8(block, key));
  }
  const uint8x16_t key = vld1q_u8(round_keys + 16 * (aes_round_count - 1));
  const uint8x16_t last_key = vld1q_u8(round_keys + 16 * aes_round_count);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < aes_batch_size; ++index)
    vst1q_u8(&batch[16 * index], veorq_u8(vaeseq_u8(blocks[index], key), last_key));
}
#endif
// NOLINTEND(*-simd-intrinsics,*-avoid-c-arrays)

}  // namespace

std::optional<Key256> try_compute_sha256(ByteView bytes) {
  static const bool is_supported = has_sha_instructions();
  if (!is_supported) return std::nullopt;
  ShaState state = sha_initial_state;
  const std::size_t tail_size = bytes.size() % sha_block_size;
  compress_blocks(state, bytes.first(bytes.size() - tail_size));
  std::array<std::uint8_t, 2 * sha_block_size> tail{};
  *copy_bytes(bytes.last(tail_size), tail.data()) = 0x80;
  const std::size_t padded_size =
      tail_size + sizeof(std::uint64_t) < sha_block_size ? sha_block_size : tail.size();
  write_big_endian(&tail[padded_size - sizeof(std::uint64_t)], std::uint64_t{8} * bytes.size());
  compress_blocks(state, ByteView{tail}.first(padded_size));
  Key256 digest{};
  for (std::size_t index = 0; index < state.size(); ++index)
    write_big_endian(&digest[sizeof(std::uint32_t) * index], state[index]);
  return digest;
}

bool try_apply_aes_256_ctr(const std::uint8_t* round_keys, Key128 counter, ByteView input,
                           std::uint8_t* output) {
  static const bool is_supported = has_aes_instructions();
  if (!is_supported) return false;
  auto high = read_big_endian<std::uint64_t>(counter.data());
  auto low = read_big_endian<std::uint64_t>(&counter[8]);
  AesBatch batch{};
  for (std::size_t offset = 0; offset < input.size(); offset += batch.size()) {
    for (std::size_t index = 0; index < aes_batch_size; ++index) {
      const std::array words{__builtin_bswap64(high), __builtin_bswap64(low)};
      std::memcpy(&batch[16 * index], words.data(), sizeof(words));
      if (++low == 0) ++high;
    }
    encrypt_batch(round_keys, batch);
    const std::size_t size = std::min(batch.size(), input.size() - offset);
    if (size == batch.size()) {  // With a constant size, the compiler uses vector instructions.
      for (std::size_t index = 0; index < batch.size(); ++index)
        batch[index] ^= input[offset + index];
      std::memcpy(output + offset, batch.data(), batch.size());
    } else {
      for (std::size_t index = 0; index < size; ++index)
        output[offset + index] = input[offset + index] ^ batch[index];
    }
  }
  return true;
}
#else
std::optional<Key256> try_compute_sha256(ByteView /*bytes*/) { return std::nullopt; }

bool try_apply_aes_256_ctr(const std::uint8_t* /*round_keys*/, Key128 /*counter*/,
                           ByteView /*input*/, std::uint8_t* /*output*/) {
  return false;
}
#endif

}  // namespace fogrelay::portable
