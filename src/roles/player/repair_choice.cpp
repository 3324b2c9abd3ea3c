#include "roles/player/repair_choice.h"

namespace fogrelay::player {
namespace {

constexpr std::uint32_t home_attempt_count = 2;
// An edge that answers has the request in its queue, and asking another would duplicate it.
constexpr std::uint32_t responsive_home_attempt_count = 6;

}  // namespace

RetransmissionChoice choose_retransmission(const FogOption& node, const ChunkNeed& chunk) {
  if (node.request == RequestState::pending) return {};
  if (node.request == RequestState::queued) return {.is_expected = !chunk.is_urgent};
  // A node that has lost one request, or may be dead, must not delay the request to an edge.
  const bool is_expected =
      node.request == RequestState::none &&
      !(node.state == StripeState::late && node.is_silent && chunk.has_edge_failed);
  // An outage may have hit so many players that the edges could not repair it in time. A new source
  // still has the chunks that the edges could not supply before it.
  if (node.is_needed &&
      (node.is_new ? chunk.has_edge_failed : node.state == StripeState::lost_in_outage)) {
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

std::optional<std::size_t> choose_repair_edge(std::span<const EdgeOption> edges,
                                              std::size_t home_index, std::uint32_t attempt_count,
                                              bool is_urgent) {
  const EdgeOption& home = edges[home_index];
  std::uint32_t home_count =
      home.has_missed_response ? home_attempt_count : responsive_home_attempt_count;
  if (is_urgent) home_count = 1;
  const std::size_t offset =
      attempt_count < home_count
          ? 0
          : 1 + (attempt_count - home_count) % std::max<std::size_t>(edges.size() - 1, 1);
  for (std::size_t step = 0; step < edges.size(); ++step) {
    const std::size_t index = (home_index + offset + step) % edges.size();
    // The home edge is unusable only if all are.
    if (!edges[index].is_refusing && (edges[index].is_usable || !home.is_usable)) return index;
  }
  return std::nullopt;
}

}  // namespace fogrelay::player
