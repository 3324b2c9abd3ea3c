// Replaces OpenSSL in the WebAssembly build and in the portable library.
#include <mbedtls/aes.h>
#include <sodium.h>

#include "drivers/portable/cipher_instructions.h"
#include "wire/coding/chunk_cipher.h"

namespace fogrelay::inline wire {

Key256 compute_sha256(ByteView bytes) {
#ifndef __wasm__
  if (const std::optional<Key256> digest = portable::try_compute_sha256(bytes)) return *digest;
#endif
  Key256 digest{};
  crypto_hash_sha256(digest.data(), bytes.data(), bytes.size());
  return digest;
}

void apply_aes_256_ctr(const Key256& key, Key128 counter, ByteView input, std::uint8_t* output) {
  mbedtls_aes_context context{};
  mbedtls_aes_setkey_enc(&context, key.data(), 8 * key.size());
#ifndef __wasm__
  const auto* round_keys = reinterpret_cast<const std::uint8_t*>(context.rk);
  if (portable::try_apply_aes_256_ctr(round_keys, counter, input, output)) return;
#endif
  std::size_t block_offset = 0;
  Key128 block{};
  mbedtls_aes_crypt_ctr(&context, input.size(), &block_offset, counter.data(), block.data(),
                        input.data(), output);
}

}  // namespace fogrelay::inline wire
