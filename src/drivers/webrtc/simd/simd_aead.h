// ChaCha20-Poly1305 from Intel's IPsec library. With AVX-512, it takes 250 ns for a request, and
// libsodium 540 to 720 ns. Each thread that uses it allocates about 200 KiB, so only servers do.
// See journal/edge-request-cost.md.
#pragma once

#include "wire/aead.h"

namespace fogrelay::webrtc {

// Returns get_aead() on a processor without AVX-512.
[[nodiscard]] Aead select_fastest_aead();

}  // namespace fogrelay::webrtc
