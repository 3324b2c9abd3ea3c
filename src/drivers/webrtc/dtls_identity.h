// The certificate that every node presents, because browsers demand a known fingerprint. Its key is
// public, and it proves nothing: the datagrams inside a connection authenticate themselves. See
// journal/dtls-handshake.md.
#pragma once

#include "base/bytes.h"

namespace fogrelay::webrtc {

inline constexpr std::size_t max_signature_size = 72;

[[nodiscard]] ByteView get_certificate();  // DER.
// Returns an ECDSA signature in DER. Its nonce is fixed, which would reveal a secret key.
[[nodiscard]] Bytes sign_with_public_identity(const Key256& sha256_digest);

}  // namespace fogrelay::webrtc
