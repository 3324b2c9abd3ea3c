// Chooses whether to ask a fog node for a missing stripe. It has no state.
#pragma once

#include "roles/player/repair/arrival_tracker.h"

namespace fogrelay::player {

// Of the latest request to a fog node for a stripe that has not arrived.
enum class RequestState : std::uint8_t {
  none,
  pending,
  queued,  // The node is retransmitting older chunks.
  lost,
};

// A fog node whose stripe of a chunk is missing.
struct FogOption {
  StripeState state{};
  bool is_needed = true;    // The subscription is not revocable.
  bool is_reliable = true;  // Its recent retransmissions have arrived.
  bool has_spare_upload = false;
  bool is_new = false;     // The subscription started after the chunk.
  bool is_silent = false;  // Since the chunk became known.
  RequestState request = RequestState::none;
};

enum class Retransmission : std::uint8_t {
  none,
  single,
  outage,  // Of consecutive chunks. A full node falls behind by what it sends again.
};

struct ChunkNeed {
  bool is_urgent = false;
  bool has_edge_failed = false;  // A request to an edge has timed out or was refused.
  bool can_edge_answer = false;  // It has no backlog, so a timeout means a lost datagram.
  bool is_large = false;  // If all players lacked as many stripes, the edges could not supply them.
  bool has_most_stripes = false;  // Otherwise a late one is probably delayed with all the others.
};

struct RetransmissionChoice {
  Retransmission request = Retransmission::none;
  bool is_expected = false;  // The node will send the stripe, so no edge is asked for it.
  bool operator==(const RetransmissionChoice&) const = default;
};

[[nodiscard]] RetransmissionChoice choose_retransmission(const FogOption& node,
                                                         const ChunkNeed& chunk);

}  // namespace fogrelay::player
