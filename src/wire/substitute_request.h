// A request for substitute stripes, from a player to a fog node or from a fog node to its edge. See
// journal/substitute-stripes.md.
#pragma once

#include <bit>
#include <limits>
#include <vector>

#include "base/units.h"
#include "wire/track.h"

namespace fogrelay::inline wire {

// In one message. A receiver ignores the further ones.
inline constexpr std::size_t max_substitute_request_count = 8;

// Requests the same stripe of several chunks.
struct SubstituteRequest {
  TrackId track_id;
  std::uint8_t stripe_index = 0;  // As from get_secondary_index, for a stripe that the node holds.
  SequenceNumber first_sequence;
  std::uint64_t chunk_mask = 0;  // Bit n requests first_sequence + n.
};

// Calls visit(sequence) for each chunk of `request`, in ascending order.
void for_each_chunk(const SubstituteRequest& request, auto&& visit) {
  for (std::uint64_t mask = request.chunk_mask; mask != 0; mask &= mask - 1)
    visit(SequenceNumber{request.first_sequence.value + std::countr_zero(mask)});
}

// Returns false, with no effect, if the stripe does not fit max_substitute_request_count requests.
inline bool try_add_substitute(std::vector<SubstituteRequest>& requests, TrackId track_id,
                               SequenceNumber sequence, std::uint8_t stripe_index) {
  for (SubstituteRequest& request : requests) {
    const std::uint64_t bit_index = sequence.value - request.first_sequence.value;
    if (request.track_id == track_id && request.stripe_index == stripe_index &&
        bit_index < std::numeric_limits<std::uint64_t>::digits) {
      request.chunk_mask |= std::uint64_t{1} << bit_index;
      return true;
    }
  }
  if (requests.size() >= max_substitute_request_count) return false;
  requests.push_back({track_id, stripe_index, sequence, 1});
  return true;
}

}  // namespace fogrelay::inline wire
