// Answers the probes with which homes find their sites.
#pragma once

#include "policy/lender_directory.h"
#include "transport/site_probe.h"
#include "wire/home_sites.h"

namespace fogrelay::scheduler {

class SiteProbeResponder {
 public:
  // Call about every second. `own_site_id` is the site whose homes the scheduler serves.
  void update_distances(const ClusterInfo& cluster, std::uint32_t own_site_id,
                        const LenderDirectory& directory) {
    const HomeSites sites = list_home_sites(cluster);
    std::map<std::uint32_t, Duration> rtts = directory.list_distances();
    rtts[own_site_id] = 0us;
    list_hash_ = sites.hash;
    distances_.assign(std::min(sites.ids.size(), max_distance_count), unknown_distance);
    for (std::size_t index = 0; index < distances_.size(); ++index) {
      if (const auto rtt = rtts.find(sites.ids[index]); rtt != rtts.end())
        distances_[index] = encode_distance(rtt->second);
    }
  }

  // `site_id` is the home's site in the prefix table. The reply is no larger than `probe`.
  [[nodiscard]] SiteProbe make_reply(const SiteProbe& probe,
                                     std::optional<std::uint32_t> site_id) const {
    const bool has_distances =
        !site_id && probe.list_hash == list_hash_ && probe.distances.size() == distances_.size();
    return {probe.nonce, probe.index, site_id, list_hash_, has_distances ? distances_ : Bytes{}};
  }

 private:
  std::uint32_t list_hash_ = 0;
  Bytes distances_;
};

}  // namespace fogrelay::scheduler
