// Removes the redundant checkpoint from an EdgeStatus. Statuses share an edge's upload with
// stripes, and a player that needs repairs receives about ten a second.
//
// An empty IndexUpdate encodes the usual reply: the player's newest span record of
// EdgeStatus::track_id applies up to EdgeStatus::latest_sequence.
#pragma once

#include <algorithm>

#include "wire/messages.h"
#include "wire/stream_index.h"

namespace fogrelay::inline wire {

[[nodiscard]] inline bool is_empty_update(const IndexUpdate& update) {
  return update.signed_records.empty() && !update.checkpoint.record_id.is_set();
}

// `status.index_updates` must answer `requests`.
inline void compact_index_updates(const std::vector<IndexRequest>& requests, EdgeStatus& status) {
  std::erase_if(status.index_updates, is_empty_update);
  const auto request = std::ranges::find_if(requests, [&](const IndexRequest& candidate) {
    return candidate.track_id == status.track_id && candidate.kind == ChainKind::span;
  });
  if (request == requests.end()) return;
  for (IndexUpdate& update : status.index_updates) {
    if (update.track_id == status.track_id && update.kind == ChainKind::span &&
        update.signed_records.empty() && update.checkpoint.record_id == request->newest_id &&
        update.checkpoint.sequence == status.latest_sequence) {
      update = {};
    }
  }
}

// Reverses compact_index_updates for one `update` of `status`. `index` may have gained records
// since the request: a checkpoint that holds for one record also holds for each later one.
[[nodiscard]] inline IndexUpdate expand_index_update(const IndexUpdate& update,
                                                     const EdgeStatus& status,
                                                     const StreamIndex& index) {
  if (!is_empty_update(update)) return update;
  const RecordId newest_id = index.get_chain(status.track_id).get_checkpoint().record_id;
  return {.track_id = status.track_id, .checkpoint = {newest_id, status.latest_sequence}};
}

}  // namespace fogrelay::inline wire
