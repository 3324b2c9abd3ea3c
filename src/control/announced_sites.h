// The sites that fog nodes and players know: those of the last signed list, or else those of the
// first deployment. A server's own configuration can be newer.
#pragma once

#include <map>

#include "wire/cluster.h"

namespace fogrelay::inline control {

struct AnnouncedSites {
  std::uint32_t version = 0;
  std::map<std::uint32_t, std::uint32_t> address_digests;  // By site id. Empty if unknown.
};

// Covers the addresses or host names of the edge and the scheduler.
[[nodiscard]] std::uint32_t hash_site_addresses(const Site& site);
[[nodiscard]] AnnouncedSites describe_announced_sites(const ClusterInfo& cluster);

}  // namespace fogrelay::inline control
