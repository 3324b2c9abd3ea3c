// Asks fog nodes to send lost stripes again.
#pragma once

#include <span>

#include "roles/player/chunks/pending_chunk.h"
#include "roles/player/fog/fog_source.h"
#include "roles/player/repair/repair_choice.h"

namespace fogrelay::player {

// The requests of one tick, at most one message for each source and range of 33 chunks.
using RetransmitBatch = std::vector<std::pair<FogSource*, SubscriptionUpdate>>;

struct ChunkRepair {
  SequenceNumber sequence;
  PendingChunk& chunk;
  Duration chunk_interval{};
  bool is_urgent = false;
  StripeSet expected;         // The stripes that have arrived or are probably on their way.
  bool is_edge_idle = false;  // The current edge answers, and reports no backlog.
};

// Adds the requests for lost stripes to `batch` and to the chunk, until 20 stripes are expected.
void plan_retransmissions(TimePoint now, std::span<FogSource> sources, ChunkRepair& repair,
                          RetransmitBatch& batch);

}  // namespace fogrelay::player
