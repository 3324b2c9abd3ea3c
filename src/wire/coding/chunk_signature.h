// Verifies Ed25519 signatures of a key that signs many messages. See journal/sockets-cpu.md.
#pragma once

#include "base/bytes.h"

namespace fogrelay::inline wire {

// Returns the result of verify_signature. On a 64-bit processor it takes a third of the time,
// because the thread keeps multiples of the last two values of `public_key`. Each of them costs
// 220 KB and the time of eight signature checks.
[[nodiscard]] bool verify_chunk_signature(ByteView signature, ByteView message,
                                          const Key256& public_key);

}  // namespace fogrelay::inline wire
