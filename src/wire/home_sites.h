// The sites at which homes can be. An entry of the site list with a parent_id is none of them.
#pragma once

#include "wire/cluster.h"

namespace fogrelay::inline wire {

// The site whose homes the entry `site_id` serves: its parent, or else `site_id` itself.
[[nodiscard]] std::uint32_t find_home_site_id(const ClusterInfo& cluster, std::uint32_t site_id);

// The optional members of `site`, with their names in the cluster file and the page's description.
[[nodiscard]] auto list_optional_members(auto& site) {
  return std::array{std::pair{"parent_id", &site.parent_id},
                    std::pair{"edge_weight", &site.edge_weight},
                    std::pair{"scheduler_weight", &site.scheduler_weight}};
}

struct HomeSites {
  std::vector<std::uint32_t> ids;  // In increasing order.
  std::uint32_t hash = 0;          // Of `ids`.
};
[[nodiscard]] HomeSites list_home_sites(const ClusterInfo& cluster);

}  // namespace fogrelay::inline wire
