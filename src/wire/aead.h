// ChaCha20-Poly1305 (RFC 8439), for the channels and for DTLS.
#pragma once

#include "base/bytes.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t aead_tag_size = 16;

using AeadNonce = std::array<std::uint8_t, 12>;

// Both functions are thread-safe.
struct Aead {
  // Writes the ciphertext and the tag to `output`.
  void (*seal_message)(const Key256& key, const AeadNonce& nonce, ByteView associated_data,
                       ByteView plaintext, std::uint8_t* output);
  // `sealed_message` ends with the tag. Returns false, and leaves no plaintext in `output`, if it
  // is forged or shorter than a tag.
  bool (*open_message)(const Key256& key, const AeadNonce& nonce, ByteView associated_data,
                       ByteView sealed_message, std::uint8_t* output);
};

// libsodium's, unless set_aead has replaced it.
[[nodiscard]] const Aead& get_aead();
// Call it before the process starts a thread.
void set_aead(const Aead& aead);

}  // namespace fogrelay::inline wire
