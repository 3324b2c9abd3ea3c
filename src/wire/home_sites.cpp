#include "wire/home_sites.h"

#include <algorithm>

namespace fogrelay::inline wire {

std::uint32_t find_home_site_id(const ClusterInfo& cluster, std::uint32_t site_id) {
  const auto site = std::ranges::find(cluster.sites, site_id, &Site::id);
  return site == cluster.sites.end() ? site_id : site->parent_id.value_or(site_id);
}

HomeSites list_home_sites(const ClusterInfo& cluster) {
  HomeSites sites;
  for (const Site& site : cluster.sites) {
    if (!site.parent_id) sites.ids.push_back(site.id);
  }
  std::ranges::sort(sites.ids);
  for (const std::uint32_t id : sites.ids)
    sites.hash = static_cast<std::uint32_t>(mix_bits((std::uint64_t{sites.hash} << 32) + id + 1));
  return sites;
}

}  // namespace fogrelay::inline wire
