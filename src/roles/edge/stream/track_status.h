// The fields of an EdgeStatus that describe one track.
#pragma once

#include "roles/edge/edge_context.h"

namespace fogrelay::edge {

void add_stream_position(const EdgeContext& context, TimePoint now, const EdgeTrack& track,
                         EdgeStatus& status);
// Adds the content keys that the sender of `update` lacks.
void add_keys(const EdgeContext& context, PeerIndex peer, const EdgeTrack& track,
              const PlayerUpdate& update, EdgeStatus& status);
// Adds the key of update.missing_key_id if it opens only chunks of the ended match for which `peer`
// is authorized, or update.lease proves an admission.
void add_key_of_ended_match(const EdgeContext& context, PeerIndex peer, const EdgeTrack& track,
                            const PlayerUpdate& update, EdgeStatus& status);

}  // namespace fogrelay::edge
