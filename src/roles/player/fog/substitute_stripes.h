// Completes the chunks that failed fog nodes have left incomplete with substitute stripes from the
// surviving nodes. See journal/substitute-stripes.md.
#pragma once

#include <span>

#include "roles/player/fog/fog_repair.h"

namespace fogrelay::player {

struct SubstituteRepair {
  TrackId track_id;
  bool is_previous_track = false;  // The sources no longer send its primary stripes.
  Duration slack{};                // Until the chunk's deadline.
  bool takes_spares = false;       // The downlink has room for more than 20 stripes.
};

// Adds the substitutes that are on their way to `repair.expected`, and then plans further ones in
// `sources` until the chunk expects enough stripes. Call it for the oldest chunk first.
void plan_substitutes(TimePoint now, std::span<FogSource> sources, ChunkRepair& repair,
                      const SubstituteRepair& substitute);
// True if most of the sources that are not silent send substitutes.
[[nodiscard]] bool has_substitute_sources(std::span<const FogSource> sources);

}  // namespace fogrelay::player
