#include "roles/player/repair/repair_choice.h"

namespace fogrelay::player {

RetransmissionChoice choose_retransmission(const FogOption& node, const ChunkNeed& chunk) {
  if (node.request == RequestState::pending) return {};
  if (node.request == RequestState::queued) return {.is_expected = !chunk.is_urgent};
  // A node that has lost one request, or may be dead, must not delay the request to an edge.
  const bool is_expected =
      node.request == RequestState::none &&
      !(node.state == StripeState::late && node.is_silent && chunk.has_edge_failed);
  // An outage may have hit so many players that the edges could not repair it in time. A new source
  // may have the chunks that the edges could not supply before it.
  if (node.is_needed && (node.is_new ? chunk.has_edge_failed && !chunk.can_edge_answer
                                     : node.state == StripeState::lost_in_outage)) {
    return {Retransmission::outage, is_expected};
  }
  if (node.is_new || node.state == StripeState::omitted) return {};
  const bool is_cheapest = node.has_spare_upload && node.is_reliable && !chunk.is_urgent &&
                           node.request == RequestState::none;
  // A node ignores the request for a late stripe that it still has in its queue.
  const bool is_last_option =
      node.state == StripeState::lost
          ? chunk.has_edge_failed || chunk.is_large
          : node.state == StripeState::late && chunk.has_edge_failed && chunk.has_most_stripes;
  if (is_cheapest || (node.is_needed && is_last_option))
    return {Retransmission::single, is_expected};
  return {};
}

}  // namespace fogrelay::player
