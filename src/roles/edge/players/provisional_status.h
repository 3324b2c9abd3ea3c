// What an edge sends to a viewer with Peer::is_provisional. See journal/skips-across-sessions.md.
#pragma once

#include <algorithm>

#include "wire/messages.h"

namespace fogrelay::edge {

// The result keeps an admission alive and names chunks, but gives no access to them.
[[nodiscard]] inline EdgeStatus remove_access(EdgeStatus status) {
  constexpr Duration min_retry_duration = 1s;
  status.keys.clear();
  status.overflow_url.clear();
  // A queue lease may name an earlier match than the one that the viewer already has.
  if (!status.is_admitted) status.lease.clear();
  status.is_unavailable = true;
  status.retry_after = std::max(status.retry_after, min_retry_duration);
  return status;
}

[[nodiscard]] inline TrackSwitch remove_access(TrackSwitch offer) {
  offer.status = remove_access(std::move(offer.status));
  return offer;
}

}  // namespace fogrelay::edge
