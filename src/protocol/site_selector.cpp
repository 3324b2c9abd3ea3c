#include "protocol/site_selector.h"

#include <stdexcept>

namespace fogrelay {

SiteSelector::SiteSelector(const ClusterInfo& cluster, std::uint64_t node_id, Location location)
    : configured_(cluster), site_list_(cluster), node_id_(node_id), location_(location) {
  if (cluster.sites.empty()) throw std::invalid_argument("the site list is empty");
}

std::vector<Site> SiteSelector::get_sites(SiteService service, std::uint32_t fallback_round) const {
  return rank_sites(get_cluster(), service, node_id_, location_, max_site_link_count,
                    fallback_round);
}

SiteSelector::Update SiteSelector::update_sites(bool are_edges_silent, bool are_schedulers_silent) {
  if (std::unique_ptr<ClusterInfo> cluster = site_list_.take_update()) {
    latest_ = std::move(cluster);
    return {get_sites(SiteService::edge), get_sites(SiteService::scheduler)};
  }
  Update update;
  if (get_cluster().sites.size() <= max_site_link_count) return update;
  if (are_edges_silent) update.edge_sites = get_sites(SiteService::edge, ++fallback_round_);
  if (are_schedulers_silent) {
    update.scheduler_sites = get_sites(SiteService::scheduler, ++fallback_round_);
  }
  return update;
}

}  // namespace fogrelay
