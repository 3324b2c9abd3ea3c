// AES-128-GCM encryption. See journal/site-cores.md.
#pragma once

#include <memory>

#include "base/bytes.h"

namespace fogrelay::webrtc {

inline constexpr std::size_t gcm_nonce_size = 12;
inline constexpr std::size_t gcm_tag_size = 16;

class GcmCipher {
 public:
  virtual ~GcmCipher() = default;
  virtual void set_key(const Key128& key) = 0;
  // Writes the ciphertext and the tag to `output`.
  virtual void seal_message(const std::uint8_t* nonce, ByteView associated_data, ByteView plaintext,
                            std::uint8_t* output) = 0;
};

[[nodiscard]] std::unique_ptr<GcmCipher> create_portable_cipher();
// Intel's library where it runs, which is five times as fast with VAES, or else the portable one.
[[nodiscard]] std::unique_ptr<GcmCipher> create_fastest_cipher();

}  // namespace fogrelay::webrtc
