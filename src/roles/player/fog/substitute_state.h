// The substitute stripes that a player has requested from one fog node.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "wire/stripe_packet.h"
#include "wire/substitute_request.h"

namespace fogrelay::player {

struct PendingSubstitute {
  SequenceNumber sequence;
  std::uint8_t stripe_index = 0;
  bool is_lost = false;
  TimePoint time;
};

// All requests are of one track.
struct SubstituteState {
  bool is_supported = false;  // As in SubscriptionStatus::sends_substitutes.
  TrackId track_id;
  std::vector<PendingSubstitute> requests;  // By sequence number.
  std::vector<SubstituteRequest> unsent_requests;
  StripeHeader last_header;  // These three are of the stripe that arrived last.
  TimePoint arrival_time = infinite_past;
  TimePoint last_request_time = infinite_past;
  TimePoint wait_time = infinite_future;  // Of the first request since then.

  [[nodiscard]] std::span<PendingSubstitute> find_requests(SequenceNumber sequence) {
    return std::ranges::equal_range(requests, sequence, {}, &PendingSubstitute::sequence);
  }
  // Returns false if the request does not fit the next update.
  [[nodiscard]] bool try_add_request(TimePoint now, TrackId id, SequenceNumber sequence,
                                     std::uint8_t stripe_index) {
    if (!try_add_substitute(unsent_requests, id, sequence, stripe_index)) return false;
    track_id = id;
    requests.insert(std::ranges::upper_bound(requests, sequence, {}, &PendingSubstitute::sequence),
                    {.sequence = sequence, .stripe_index = stripe_index, .time = now});
    wait_time = std::min(wait_time, now);
    return true;
  }
  // Returns false if the stripe answers no request.
  bool record_arrival(TimePoint now, const StripeHeader& header) {
    const auto request = std::ranges::find_if(requests, [&](const PendingSubstitute& candidate) {
      return candidate.sequence == header.sequence && candidate.stripe_index == header.stripe_index;
    });
    if (request == requests.end() || header.track_id != track_id) return false;
    last_header = header;
    arrival_time = now;
    last_request_time = request->time;
    wait_time = infinite_future;
    requests.erase(request);
    return true;
  }
  // True if the node has sent nothing within `timeout` of a request.
  [[nodiscard]] bool is_stalled(TimePoint now, Duration timeout) const {
    return wait_time < now - timeout;
  }
  void remove_expired(TimePoint min_request_time) {
    std::erase_if(requests, [&](const PendingSubstitute& request) {
      return request.time < min_request_time;
    });
    if (requests.empty()) *this = {.is_supported = is_supported};
  }
};

}  // namespace fogrelay::player
