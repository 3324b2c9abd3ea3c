// The implementation of player::SharedChunk.
#pragma once

#include "roles/player/chunks/shared_chunk.h"

namespace fogrelay::harness {

// Returns the calling thread's entry, or null if a later chunk has replaced it.
[[nodiscard]] std::shared_ptr<player::SharedChunk> find_shared_chunk(TrackId track_id,
                                                                     SequenceNumber sequence);

}  // namespace fogrelay::harness
