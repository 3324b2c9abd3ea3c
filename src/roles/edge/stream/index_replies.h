// Answers the requests of players and fog nodes for the stream index.
#pragma once

#include "roles/edge/edge_context.h"

namespace fogrelay::edge {

// Fills the rest of the message with records, so call it last. `Status` has `index_updates`.
template <typename Status>
void add_index_updates(const EdgeContext& context, PeerIndex peer,
                       const std::vector<IndexRequest>& requests, Status& status) {
  constexpr std::size_t max_checkpoint_size = 40;  // Of an IndexUpdate without records.
  const std::size_t max_size = context.server.get_peer(peer).get_message_limit();
  for (const IndexRequest& request : requests) {
    const std::size_t size = encode_control_message(status).size();
    if (status.index_updates.size() == max_index_request_count ||
        size + max_checkpoint_size > max_size) {
      return;
    }
    status.index_updates.push_back(context.index->make_update(request, max_size - size));
  }
}

}  // namespace fogrelay::edge
