// The ceiling on the rendition of a player that feeds a gateway.
#pragma once

#include "wire/catalog.h"

namespace fogrelay::cmaf_gateway {

// An HLS or DASH player selects its own rendition, so a higher one would be of no use.
[[nodiscard]] inline Bitrate select_max_rate(const Catalog& catalog,
                                             const std::vector<TrackId>& requested_ids,
                                             Bitrate configured_rate) {
  Bitrate rate;
  for (const TrackId id : requested_ids) {
    if (const CatalogTrack* track = find_track(catalog, id))
      rate = std::max(rate, track->mean_rate);
  }
  if (rate == Bitrate{}) return configured_rate;
  return configured_rate == Bitrate{} ? rate : std::min(rate, configured_rate);
}

}  // namespace fogrelay::cmaf_gateway
