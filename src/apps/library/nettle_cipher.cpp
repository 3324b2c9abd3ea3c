// Replaces OpenSSL, which has 4.7 MB, in the Linux library. See journal/portable-library.md.
#include <nettle/aes.h>
#include <nettle/ctr.h>
#include <nettle/nettle-meta.h>
#include <nettle/sha2.h>

#include "wire/coding/chunk_cipher.h"

namespace fogrelay::inline wire {

Key256 compute_sha256(ByteView bytes) {
  sha256_ctx context{};
  sha256_init(&context);
  sha256_update(&context, bytes.size(), bytes.data());
  Key256 digest{};
  sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

void apply_aes_256_ctr(const Key256& key, Key128 counter, ByteView input, std::uint8_t* output) {
  aes256_ctx context{};
  aes256_set_encrypt_key(&context, key.data());
  ctr_crypt(&context, nettle_aes256.encrypt, counter.size(), counter.data(), input.size(), output,
            input.data());
}

}  // namespace fogrelay::inline wire
