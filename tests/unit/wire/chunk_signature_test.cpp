// libsodium is the reference for every result.
#include "wire/coding/chunk_signature.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <random>

#include "wire/coding/edwards25519.h"
#include "wire/credentials.h"

namespace fogrelay {
namespace {

class ChunkSignatureTest : public testing::Test {
 protected:
  Key256 generate_bytes() {
    Key256 bytes{};
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(generator_());
    return bytes;
  }
  static Key256 reduce_scalar(ByteView bytes) {
    std::array<std::uint8_t, 64> wide_scalar{};
    copy_bytes(bytes, wide_scalar.data());
    Key256 scalar{};
    crypto_core_ed25519_scalar_reduce(scalar.data(), wide_scalar.data());
    return scalar;
  }
  static Key256 multiply_base(const Key256& scalar) {
    Key256 point{};
    (void)crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data());
    return point;
  }
  // Returns (commitment, nonce + challenge * secret), whether or not the points match the scalars.
  static Signature create_signature(const Key256& commitment, const Key256& nonce,
                                    const Key256& public_key, const Key256& secret,
                                    ByteView message) {
    Bytes input(commitment.begin(), commitment.end());
    input.insert(input.end(), public_key.begin(), public_key.end());
    input.insert(input.end(), message.begin(), message.end());
    std::array<std::uint8_t, 64> digest{};
    crypto_hash_sha512(digest.data(), input.data(), input.size());
    Key256 product{};
    crypto_core_ed25519_scalar_mul(product.data(), reduce_scalar(digest).data(), secret.data());
    Signature signature{};
    crypto_core_ed25519_scalar_add(copy_bytes(commitment, signature.data()), nonce.data(),
                                   product.data());
    return signature;
  }
  static bool verify_with_both(ByteView signature, ByteView message, const Key256& public_key) {
    const bool is_valid = verify_chunk_signature(signature, message, public_key);
    EXPECT_EQ(is_valid, verify_signature(signature, message, public_key));
    return is_valid;
  }
  static Key256 add_point_of_order_four(const Key256& point) {
    Key256 sum{};
    EXPECT_EQ(crypto_core_ed25519_add(sum.data(), point.data(), Key256{}.data()), 0);
    return sum;
  }

 private:
  std::mt19937_64 generator_{1};
};

TEST_F(ChunkSignatureTest, AcceptsASignatureOnlyUnderItsOwnKeyWhileKeysAlternate) {
  Key256 previous_key = derive_origin_public_key(generate_bytes());
  for (int key_index = 0; key_index < 100; ++key_index) {
    const Key256 seed = generate_bytes();
    const Key256 public_key = derive_origin_public_key(seed);
    for (int index = 0; index < 10; ++index) {
      const Key256 message = generate_bytes();
      const Signature signature = sign_message(message, derive_signing_key(seed));
      ASSERT_TRUE(verify_with_both(signature, message, public_key));
      ASSERT_FALSE(verify_with_both(signature, message, previous_key));
    }
    previous_key = public_key;
  }
}

TEST_F(ChunkSignatureTest, RejectsEachFlippedBitAndAWrongSize) {
  const Key256 seed = generate_bytes();
  Key256 public_key = derive_origin_public_key(seed);
  Key256 message = generate_bytes();
  Signature signature = sign_message(message, derive_signing_key(seed));
  for (const MutableByteView field :
       {MutableByteView{signature}, MutableByteView{message}, MutableByteView{public_key}}) {
    for (std::size_t bit = 0; bit < 8 * field.size(); ++bit) {
      field[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(verify_with_both(signature, message, public_key)) << bit;
      field[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_TRUE(verify_with_both(signature, message, public_key));
  EXPECT_FALSE(verify_with_both(ByteView{signature}.first(63), message, public_key));
  EXPECT_FALSE(verify_with_both({}, message, public_key));
}

TEST_F(ChunkSignatureTest, RejectsAResponseThatIsNotReduced) {
  const Key256 seed = generate_bytes();
  const Key256 message = generate_bytes();
  Signature signature = sign_message(message, derive_signing_key(seed));
  Key256 group_order{};
  crypto_core_ed25519_scalar_negate(group_order.data(), Key256{1}.data());
  sodium_increment(group_order.data(), group_order.size());
  sodium_add(&signature[32], group_order.data(), group_order.size());
  EXPECT_FALSE(verify_with_both(signature, message, derive_origin_public_key(seed)));
}

TEST_F(ChunkSignatureTest, RejectsACommitmentThatIsNeutralOrOutsideTheGroupOfPrimeOrder) {
  const Key256 secret = reduce_scalar(generate_bytes());
  const Key256 nonce = reduce_scalar(generate_bytes());
  const Key256 public_key = multiply_base(secret);
  const Key256 message = generate_bytes();
  const auto verify_commitment = [&](const Key256& commitment, const Key256& scalar) {
    return verify_with_both(create_signature(commitment, scalar, public_key, secret, message),
                            message, public_key);
  };
  EXPECT_TRUE(verify_commitment(multiply_base(nonce), nonce));
  EXPECT_FALSE(verify_commitment({1}, {}));
  EXPECT_FALSE(verify_commitment(add_point_of_order_four(multiply_base(nonce)), nonce));
}

TEST_F(ChunkSignatureTest, AgreesWithLibsodiumOnKeysOutsideTheGroupOfPrimeOrder) {
  const Key256 secret = reduce_scalar(generate_bytes());
  const Key256 mixed_key = add_point_of_order_four(multiply_base(secret));
  int valid_count = 0;
  for (int index = 0; index < 64; ++index) {
    const Key256 nonce = reduce_scalar(generate_bytes());
    const auto verify_key = [&](const Key256& key, const Key256& scalar) {
      return verify_with_both(create_signature(multiply_base(nonce), nonce, key, scalar, nonce),
                              nonce, key);
    };
    EXPECT_FALSE(verify_key({}, {}));
    EXPECT_FALSE(verify_key({1}, {}));
    valid_count += verify_key(mixed_key, secret) ? 1 : 0;
  }
  EXPECT_GT(valid_count, 0);  // Those whose challenge is a multiple of 4.
}

#ifdef FOGRELAY_HAS_EDWARDS25519

TEST_F(ChunkSignatureTest, TableMultipliesByEveryRepeatedByte) {
  const edwards25519::MultipleTable table{edwards25519::get_base_point()};
  for (int byte = 0; byte < 256; ++byte) {
    Key256 scalar{};
    scalar.fill(static_cast<std::uint8_t>(byte));
    edwards25519::Point sum;
    table.add_multiple(scalar, sum);
    EXPECT_EQ(encode_point(sum), byte == 0 ? Key256{1} : multiply_base(reduce_scalar(scalar)));
  }
}

TEST_F(ChunkSignatureTest, EncodesCoordinatesAroundThePrimeAndAtTheLimbBound) {
  constexpr std::uint64_t ones = (std::uint64_t{1} << 51) - 1;
  const auto encode_y = [](const edwards25519::FieldElement& y,
                           const edwards25519::FieldElement& z = {1}) {
    return edwards25519::encode_point({.y = y, .z = z});
  };
  Key256 prime_minus_one{};
  prime_minus_one.fill(0xff);
  prime_minus_one.front() = 0xec;
  prime_minus_one.back() = 0x7f;
  EXPECT_EQ(encode_y({ones - 19, ones, ones, ones, ones}), prime_minus_one);
  for (std::uint8_t excess = 0; excess < 40; ++excess)
    EXPECT_EQ(encode_y({ones - 18 + excess, ones, ones, ones, ones}), Key256{excess});
  edwards25519::FieldElement max_limbs{};
  max_limbs.fill(2 * ones + 1);
  EXPECT_EQ(encode_y(max_limbs, max_limbs), Key256{1});
}

#endif

}  // namespace
}  // namespace fogrelay
