#include "wire/cluster.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "wire/home_sites.h"

namespace fogrelay::inline wire {
namespace {

// Weighted rendezvous hashing: the least score wins, with a probability proportional to its weight.
// Among equal weights the order is that of the hashes.
struct Score {
  double value = 0;
  std::uint64_t hash = 0;
  const Site* site = nullptr;

  bool operator<(const Score& other) const {
    return std::tie(value, hash) < std::tie(other.value, other.hash);
  }
};

// Moves the best `count` of `scores` for `key` to the end of `sites`.
void take_best_sites(std::vector<Score>& scores, SiteService service, std::uint64_t key,
                     std::size_t count, std::vector<Site>& sites) {
  const std::uint64_t salt = mix_bits(mix_bits(key) + static_cast<std::uint64_t>(service) + 1);
  for (auto& [value, hash, site] : scores) {
    hash = mix_bits(salt ^ mix_bits(site->id + 1));
    const auto weight = service == SiteService::edge ? site->edge_weight : site->scheduler_weight;
    value = -std::log1p(-0x1p-53 * static_cast<double>(hash >> 11)) /
            std::max(weight.value_or(default_server_weight), 1U);
  }
  const auto end = scores.begin() + static_cast<std::ptrdiff_t>(std::min(count, scores.size()));
  std::partial_sort(scores.begin(), end, scores.end());
  for (auto score = scores.begin(); score != end; ++score) sites.push_back(*score->site);
  scores.erase(scores.begin(), end);
}

}  // namespace

std::vector<Site> rank_sites(const ClusterInfo& cluster, SiteService service, std::uint64_t node_id,
                             std::optional<std::uint32_t> home_site_id, std::size_t max_count) {
  const bool is_local = service == SiteService::scheduler && home_site_id &&
                        cluster.settings.pool_policy == PoolPolicy::local;
  const std::uint32_t home_id = is_local ? find_home_site_id(cluster, *home_site_id) : 0;
  std::vector<Score> home_scores;
  std::vector<Score> scores;
  scores.reserve(cluster.sites.size());
  for (const Site& site : cluster.sites) {
    (is_local && site.parent_id.value_or(site.id) == home_id ? home_scores : scores)
        .push_back({.site = &site});
  }
  std::vector<Site> sites;
  if (is_local) {
    const std::size_t shared_count = std::min<std::size_t>(2, max_count);
    take_best_sites(home_scores, service, node_id, shared_count, sites);
    if (sites.size() < shared_count)
      take_best_sites(scores, service, home_id, shared_count - sites.size(), sites);
    scores.insert(scores.end(), home_scores.begin(), home_scores.end());
  }
  take_best_sites(scores, service, node_id, max_count - sites.size(), sites);
  return sites;
}

std::vector<Address> resolve_site(const Site& site, SiteService service,
                                  const AddressResolver& resolve_address) {
  const bool is_edge = service == SiteService::edge;
  const std::vector<std::string>& hosts = is_edge ? site.edge_hosts : site.scheduler_hosts;
  if (hosts.empty() || !resolve_address) return {is_edge ? site.edge : site.scheduler};
  std::set<Address> distinct;
  for (const std::string& host : hosts) {
    std::ranges::copy(resolve_address(host), std::inserter(distinct, distinct.end()));
  }
  if (distinct.empty()) return {Address{}};
  std::vector<Address> addresses{distinct.begin(), distinct.end()};
  std::ranges::stable_partition(addresses, &Address::is_ipv4);
  return addresses;
}

}  // namespace fogrelay::inline wire
