// A systematic Reed-Solomon code over GF(256).
//
// Byte n of stripe i is the value at x = i of the polynomial that passes through byte n of the
// data stripes at x = 0 to 19. Any 20 distinct stripes therefore determine all 256.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/stripes.h"

namespace fogrelay::inline wire {

struct IndexedStripe {
  std::uint8_t index = 0;
  const std::uint8_t* data = nullptr;
};

// Writes stripe `index` of `sealed_chunk`, whose size is data_stripe_count * stripe.size().
void encode_stripe(ByteView sealed_chunk, std::uint8_t index, MutableByteView stripe);

// Rebuilds `sealed_chunk` from stripes with distinct indices, each of
// sealed_chunk.size() / data_stripe_count bytes.
void decode_stripes(std::span<const IndexedStripe, data_stripe_count> stripes,
                    MutableByteView sealed_chunk);

// Returns a score for each of `stripes`, which must be more than 20, with distinct indices and
// `size` bytes each. Corrupt stripes score higher than intact ones if their errors are linearly
// independent and 21 stripes are intact, or if their errors are at different offsets and there are
// 22 stripes. The result is no proof.
[[nodiscard]] std::vector<std::size_t> score_corruption(std::span<const IndexedStripe> stripes,
                                                        std::size_t size);

}  // namespace fogrelay::inline wire
