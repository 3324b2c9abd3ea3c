// The fields of an EdgeStatus that describe one track.
#pragma once

#include "roles/edge/edge_context.h"

namespace fogrelay::edge {

// `playback_epoch` is as in PlayerUpdate.
void add_stream_position(const EdgeContext& context, TimePoint now, const EdgeTrack& track,
                         std::uint32_t playback_epoch, EdgeStatus& status);
// Adds the content keys that the sender of `update` lacks.
void add_keys(const EdgeContext& context, PeerIndex peer, const EdgeTrack& track,
              const PlayerUpdate& update, EdgeStatus& status);

}  // namespace fogrelay::edge
