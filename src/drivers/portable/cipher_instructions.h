// SHA-256 and AES-256-CTR with the instructions of x86-64 and ARM64 processors, for the portable
// library, whose dependencies lack them. See journal/portable-library.md.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace fogrelay::portable {

inline constexpr std::size_t aes_256_round_keys_size = 15 * sizeof(Key128);

// Returns nullopt if the processor lacks the instructions.
[[nodiscard]] std::optional<Key256> try_compute_sha256(ByteView bytes);
// `round_keys` is the expanded key of FIPS 197, with aes_256_round_keys_size bytes. The other
// parameters are those of apply_aes_256_ctr. Returns false if the processor lacks the instructions.
[[nodiscard]] bool try_apply_aes_256_ctr(const std::uint8_t* round_keys, Key128 counter,
                                         ByteView input, std::uint8_t* output);

}  // namespace fogrelay::portable
