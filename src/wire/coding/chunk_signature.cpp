#include "wire/coding/chunk_signature.h"

#include <sodium.h>

#include <algorithm>
#include <optional>

#include "wire/coding/edwards25519.h"
#include "wire/credentials.h"

namespace fogrelay::inline wire {

#ifdef FOGRELAY_HAS_EDWARDS25519

namespace {

using edwards25519::MultipleTable;
using WideScalar = std::array<std::uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES>;

constexpr Key256 neutral_point_encoding{1};

// Returns the multiples of the negated key, or null if the key is not a point of the prime order.
const MultipleTable* find_key_table(const Key256& public_key) {
  struct Entry {
    Key256 public_key{};  // This default has the order 4, so it has no table.
    std::optional<MultipleTable> table;
  };
  thread_local std::array<Entry, 2> entries;  // Chunks of two keys alternate during a rotation.
  if (entries[0].public_key != public_key) std::swap(entries[0], entries[1]);
  Entry& entry = entries[0];
  if (entry.public_key != public_key) {
    entry = {};
    if (crypto_core_ed25519_is_valid_point(public_key.data()) == 1)
      entry.table.emplace(edwards25519::negate_point(edwards25519::decode_point(public_key)));
    entry.public_key = public_key;
  }
  return entry.table ? &*entry.table : nullptr;
}

Key256 reduce_scalar(const WideScalar& wide_scalar) {
  Key256 scalar{};
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide_scalar.data());
  return scalar;
}

Key256 compute_challenge(ByteView commitment, const Key256& public_key, ByteView message) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : {commitment, ByteView{public_key}, message})
    crypto_hash_sha512_update(&state, part.data(), part.size());
  WideScalar digest{};
  crypto_hash_sha512_final(&state, digest.data());
  return reduce_scalar(digest);
}

}  // namespace

// RFC 8032, section 5.1.7, without the cofactor, as in libsodium: a signature (R, S) of the key A
// is valid if S is reduced, and R has no small order and encodes [S]B - [challenge]A. That point is
// in the group of prime order, in which only the neutral element has a small order.
bool verify_chunk_signature(ByteView signature, ByteView message, const Key256& public_key) {
  const MultipleTable* key_table = find_key_table(public_key);
  if (key_table == nullptr || signature.size() != sizeof(Signature))
    return verify_signature(signature, message, public_key);
  const ByteView commitment = signature.first(sizeof(Key256));
  const ByteView response_bytes = signature.last(sizeof(Key256));
  WideScalar wide_response{};
  copy_bytes(response_bytes, wide_response.data());
  const Key256 response = reduce_scalar(wide_response);
  if (!std::ranges::equal(response, response_bytes) ||
      std::ranges::equal(commitment, neutral_point_encoding)) {
    return false;
  }
  // It is never destroyed, because a library's thread may outlive main.
  static const auto* const base_table = new MultipleTable{edwards25519::get_base_point()};
  edwards25519::Point sum;
  base_table->add_multiple(response, sum);
  key_table->add_multiple(compute_challenge(commitment, public_key, message), sum);
  return std::ranges::equal(commitment, edwards25519::encode_point(sum));
}

#else

bool verify_chunk_signature(ByteView signature, ByteView message, const Key256& public_key) {
  return verify_signature(signature, message, public_key);
}

#endif

}  // namespace fogrelay::inline wire
