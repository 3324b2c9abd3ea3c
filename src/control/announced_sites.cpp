#include "control/announced_sites.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "wire/credentials.h"

namespace fogrelay::inline control {

std::uint32_t hash_site_addresses(const Site& site) {
  const std::string text = fmt::format("{} {} {} {}", format_address(site.edge), site.edge_hosts,
                                       format_address(site.scheduler), site.scheduler_hosts);
  return static_cast<std::uint32_t>(compute_short_mac({}, to_byte_view(text)));
}

AnnouncedSites describe_announced_sites(const ClusterInfo& cluster) {
  AnnouncedSites sites{.version = cluster.site_list_version};
  for (const Site& site : cluster.sites) sites.address_digests[site.id] = hash_site_addresses(site);
  return sites;
}

}  // namespace fogrelay::inline control
