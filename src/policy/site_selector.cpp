#include "policy/site_selector.h"

#include <stdexcept>
#include <utility>

namespace fogrelay::inline policy {
namespace {

constexpr Duration min_referral_interval = 2s;
// While a new prefix table reaches the schedulers, two of them may each name the other's site.
constexpr Duration min_relocation_interval = 5s;
constexpr Duration resolve_interval = 2s;
constexpr Duration unresolved_interval = 50ms;
// While servers fail, the resolver repeats its lookups, and one call starts each and another reads
// it.
constexpr Duration failure_resolve_interval = 200ms;
constexpr Duration failure_lifetime = 3s;  // A player reports a failure only every 2.5 s.

}  // namespace

SiteSelector::SiteSelector(const ClusterInfo& cluster, std::uint64_t node_id, Location location,
                           AddressResolver resolve_address)
    : configured_(cluster),
      site_list_(cluster),
      node_id_(node_id),
      has_configured_site_(location.site_id.has_value()),
      home_site_id_(location.site_id),
      resolve_address_(std::move(resolve_address)) {
  if (cluster.sites.empty()) throw std::invalid_argument("the site list is empty");
  select_sites(edges_);
  select_sites(schedulers_);
}

SiteSelector::Update SiteSelector::update_sites(TimePoint now, bool have_edges_failed,
                                                bool have_schedulers_failed) {
  std::unique_ptr<ClusterInfo> cluster = site_list_.take_update();
  const bool is_list_new = cluster != nullptr;
  if (is_list_new) latest_ = std::move(cluster);
  return {update_selection(now, edges_, have_edges_failed, is_list_new),
          update_selection(now, schedulers_, have_schedulers_failed, is_list_new)};
}

void SiteSelector::follow_referral(TimePoint now, std::uint32_t site_id) {
  if (now - referral_time_ < min_referral_interval || !has_unselected_sites() ||
      std::ranges::count(edges_.sites, site_id, &Site::id) > 0) {
    return;
  }
  referral_time_ = now;
  edges_.referral_site_id = site_id;
  edges_.is_outdated = true;
}

void SiteSelector::replace_standby_edges() {
  if (!has_unselected_sites()) return;
  edges_.referral_site_id.reset();
  ++edges_.fallback_round;
  edges_.is_outdated = true;
}

void SiteSelector::confirm_home_site(TimePoint now, std::uint32_t site_id) {
  if (confirmation_time_ &&
      (site_id == home_site_id_ || now - *confirmation_time_ < min_relocation_interval)) {
    return;
  }
  confirmation_time_ = now;
  change_home_site(site_id);
}

void SiteSelector::set_home_site(std::uint32_t nearest_site_id) {
  if (needs_home_site()) change_home_site(nearest_site_id);
}

bool SiteSelector::needs_home_site() const {
  return !has_configured_site_ && !confirmation_time_ && get_cluster().sites.size() > 1 &&
         get_cluster().settings.pool_policy == PoolPolicy::local;
}

void SiteSelector::change_home_site(std::uint32_t site_id) {
  if (std::exchange(home_site_id_, site_id) == site_id ||
      get_cluster().settings.pool_policy != PoolPolicy::local) {
    return;
  }
  schedulers_.fallback_round = 0;
  schedulers_.is_outdated = true;
}

std::optional<Site> SiteSelector::find_scheduler(
    std::uint32_t site_id, const std::optional<Address>& working_address) const {
  const auto listed = std::ranges::find(get_cluster().sites, site_id, &Site::id);
  if (listed == get_cluster().sites.end()) return std::nullopt;
  Site site = *listed;
  std::vector<Address> addresses = resolve_site(site, SiteService::scheduler, resolve_address_);
  const auto offset = static_cast<std::ptrdiff_t>(schedulers_.address_round % addresses.size());
  std::ranges::rotate(addresses, addresses.begin() + offset);
  site.scheduler = std::ranges::min(addresses, {}, [&](const Address& address) {
    return working_address && address.is_ipv4() != working_address->is_ipv4();
  });
  return site.scheduler == Address{} ? std::nullopt : std::optional{site};
}

std::optional<Site> SiteSelector::find_edge_site(const Address& source) const {
  for (const auto* sites : {&edges_.sites, &edges_.previous_sites, &get_cluster().sites}) {
    for (const Site& site : *sites) {
      if (site.edge.ip == source.ip && site.edge.port == source.port) return site;
    }
  }
  return std::nullopt;
}

std::optional<std::vector<Site>> SiteSelector::update_selection(TimePoint now, Selection& selection,
                                                                bool has_failed, bool is_list_new) {
  if (has_failed) {
    selection.failure_time = now;
    selection.resolve_time = std::min(selection.resolve_time, now + failure_resolve_interval);
  }
  const bool has_other_address =
      has_failed && std::ranges::any_of(selection.addresses,
                                        [](const auto& addresses) { return addresses.size() > 1; });
  if (is_list_new) {
    selection.fallback_round = 0;
  } else if (selection.is_outdated) {
    selection.is_outdated = false;
  } else if (has_failed && (has_other_address || has_unselected_sites())) {
    selection.referral_site_id.reset();
    ++selection.fallback_round;
    selection.address_round += has_other_address ? 1 : 0;
  } else if (!have_addresses_changed(now, selection)) {
    return std::nullopt;
  }
  select_sites(selection);
  return selection.sites;
}

bool SiteSelector::have_addresses_changed(TimePoint now, Selection& selection) const {
  if (!resolve_address_ || now < selection.resolve_time) return false;
  bool is_resolved = true;
  for (std::size_t index = 0; index < selection.sites.size(); ++index) {
    const std::vector<Address>& addresses = selection.addresses[index];
    if (resolve_site(selection.sites[index], selection.service, resolve_address_) != addresses)
      return true;
    is_resolved &= addresses.front() != Address{};
  }
  const bool has_failed = now < selection.failure_time + failure_lifetime;
  selection.resolve_time = now + (!is_resolved ? unresolved_interval
                                  : has_failed ? failure_resolve_interval
                                               : resolve_interval);
  return false;
}

std::vector<Site> SiteSelector::draw_sites(const Selection& selection) const {
  const ClusterInfo& cluster = get_cluster();
  std::vector<Site> ranking =
      rank_sites(cluster, selection.service, node_id_, home_site_id_, cluster.sites.size());
  const auto pinned =
      std::ranges::find_if(ranking, [&](const Site& site) { return site.id == pinned_edge_id_; });
  if (selection.service == SiteService::edge && pinned != ranking.end()) {
    std::rotate(ranking.begin(), pinned, pinned + 1);
  }
  if (ranking.size() <= max_site_link_count) return ranking;

  std::vector<Site> sites{ranking.front()};
  const std::size_t round = selection.fallback_round;
  const std::size_t other_count = ranking.size() - 1;
  constexpr std::size_t draw_count = max_site_link_count - 1;
  for (std::size_t index = 0; index < draw_count; ++index) {
    // Fallback runs backwards through the ranking, so that it leaves a failed region at once.
    sites.push_back(
        ranking[round == 0 ? 1 + index
                           : other_count - ((round - 1) * draw_count + index) % other_count]);
  }
  const auto is_referral = [&](const Site& site) { return site.id == selection.referral_site_id; };
  const auto referral = std::ranges::find_if(ranking, is_referral);
  if (referral != ranking.end() && std::ranges::none_of(sites, is_referral))
    sites.back() = *referral;
  return sites;
}

// The address family at the scheduler decides which homes can serve each other. The first link
// therefore keeps the preferred address, to which nodes return after an outage.
void SiteSelector::select_sites(Selection& selection) const {
  const bool is_edge = selection.service == SiteService::edge;
  std::vector<Site> sites = draw_sites(selection);
  if (!is_edge && sites.size() < max_site_link_count) sites.push_back(sites.front());
  selection.previous_sites = std::exchange(selection.sites, {});
  selection.addresses.clear();
  for (Site& site : sites) {
    std::vector<Address> addresses = resolve_site(site, selection.service, resolve_address_);
    const std::size_t round = is_edge || !selection.sites.empty() ? selection.address_round : 0;
    (is_edge ? site.edge : site.scheduler) = addresses[round % addresses.size()];
    if (std::ranges::count(selection.sites, site) > 0) continue;
    selection.sites.push_back(std::move(site));
    selection.addresses.push_back(std::move(addresses));
  }
}

}  // namespace fogrelay::inline policy
