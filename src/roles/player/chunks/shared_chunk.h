// Lets the players of one harness thread share the stripes of a chunk, and the work of rebuilding
// it. No production player has one. See journal/time-dilation.md.
#pragma once

#include <bitset>
#include <memory>

#include "base/stripes.h"
#include "wire/coding/chunk.h"

namespace fogrelay::player {

using StripeSet = std::bitset<stripe_index_count>;

class SharedChunk {
 public:
  virtual ~SharedChunk() = default;
  // Returns true if `data` equals, byte for byte, the first stripe with `index` that any player
  // has received. get_stripe then returns those bytes for as long as *this exists.
  [[nodiscard]] virtual bool share_stripe(std::uint8_t index, ByteView data) = 0;
  [[nodiscard]] virtual ByteView get_stripe(std::uint8_t index) const = 0;
  // A player has verified `sealed_chunk` under `public_key`. Only the first call has an effect.
  virtual void set_verified_chunk(ByteView sealed_chunk, const Key256& public_key) = 0;
  // Returns that chunk's header if each shared stripe of `indices` equals the chunk's encoding.
  // Any 20 such stripes decode to the chunk.
  [[nodiscard]] virtual const ChunkHeader* find_header(const StripeSet& indices) = 0;
  [[nodiscard]] virtual const Key256& get_public_key() const = 0;
  // Returns the result of wire::open_chunk for that chunk. It is valid until the next call.
  [[nodiscard]] virtual std::optional<ChunkContent> open_content(const ContentKey& key) = 0;
};

// May return null.
using SharedChunkFinder = std::shared_ptr<SharedChunk> (*)(TrackId track_id,
                                                           SequenceNumber sequence);

}  // namespace fogrelay::player
