// Selects the sites that a fog node or a player uses, and one address of each.
#pragma once

#include "transport/site_list.h"

namespace fogrelay::inline policy {

// Follows the signed site list and DNS, and draws further sites and addresses once all the current
// ones have failed. In each site that it returns, the member of the service is the selected
// address.
class SiteSelector {
 public:
  // Each member is set if the node must replace its links to that service.
  struct Update {
    std::optional<std::vector<Site>> edge_sites;
    std::optional<std::vector<Site>> scheduler_sites;
  };

  // `location` is the configured one. `cluster` must outlive *this. Throws std::invalid_argument if
  // cluster.sites is empty.
  SiteSelector(const ClusterInfo& cluster, std::uint64_t node_id, Location location,
               AddressResolver resolve_address = {});

  // Returns at most max_site_link_count sites, in the order in which the node should try them.
  [[nodiscard]] const std::vector<Site>& get_sites(SiteService service) const {
    return (service == SiteService::edge ? edges_ : schedulers_).sites;
  }
  // For a failed service, keeps the first site and replaces the others. Successive calls return
  // every site before they repeat one.
  [[nodiscard]] Update update_sites(TimePoint now, bool have_edges_failed,
                                    bool have_schedulers_failed);
  // Call if none of the current edges can serve the node. The next update replaces the last edge
  // site, unless an earlier referral has not had time to answer.
  void follow_referral(TimePoint now, std::uint32_t site_id);
  // Call if only the first edge answers. The next update replaces the others, if there are more.
  void replace_standby_edges();
  [[nodiscard]] bool has_unselected_sites() const {
    return get_cluster().sites.size() > max_site_link_count;
  }
  // Makes `site` the first edge site for as long as it is listed.
  void pin_edge_site(const Site& site) { pinned_edge_id_ = site.id; }
  // Returns the site whose edge has, or lately had, the IP address and port of `source`.
  [[nodiscard]] std::optional<Site> find_edge_site(const Address& source) const;

  // The home's site ranks its schedulers. A scheduler's prefix table overrides the configured site,
  // and both override the nearest one.
  void confirm_home_site(TimePoint now, std::uint32_t site_id);
  void set_home_site(std::uint32_t nearest_site_id);
  [[nodiscard]] bool needs_home_site() const;
  [[nodiscard]] bool is_home_site_confirmed() const { return confirmation_time_.has_value(); }
  [[nodiscard]] std::optional<std::uint32_t> get_home_site_id() const { return home_site_id_; }
  // True if the next update_sites returns the schedulers of another site.
  [[nodiscard]] bool has_new_schedulers() const { return schedulers_.is_outdated; }
  [[nodiscard]] std::vector<Site> rank_schedulers(std::size_t max_count) const {
    return rank_sites(get_cluster(), SiteService::scheduler, node_id_, home_site_id_, max_count);
  }
  // Returns nullopt if the site is not listed, or its name not yet resolved. Prefers the address
  // family of `working_address`.
  [[nodiscard]] std::optional<Site> find_scheduler(
      std::uint32_t site_id, const std::optional<Address>& working_address = {}) const;

  // The cluster with the latest site list.
  [[nodiscard]] const ClusterInfo& get_cluster() const { return latest_ ? *latest_ : configured_; }
  [[nodiscard]] SiteListClient& get_site_list() { return site_list_; }

 private:
  struct Selection {
    SiteService service{};
    std::size_t fallback_round = 0;
    std::size_t address_round = 0;
    std::optional<std::uint32_t> referral_site_id;
    bool is_outdated = false;  // The referral or the home's site has changed.
    std::vector<Site> sites;
    std::vector<Site> previous_sites;
    std::vector<std::vector<Address>> addresses;  // All those of each of `sites`.
    TimePoint resolve_time = infinite_past;
    TimePoint failure_time = infinite_past;
  };
  [[nodiscard]] std::optional<std::vector<Site>> update_selection(TimePoint now,
                                                                  Selection& selection,
                                                                  bool has_failed,
                                                                  bool is_list_new);
  [[nodiscard]] bool have_addresses_changed(TimePoint now, Selection& selection) const;
  [[nodiscard]] std::vector<Site> draw_sites(const Selection& selection) const;
  void change_home_site(std::uint32_t site_id);
  void select_sites(Selection& selection) const;

  const ClusterInfo& configured_;
  std::unique_ptr<const ClusterInfo> latest_;
  SiteListClient site_list_;
  std::uint64_t node_id_;
  bool has_configured_site_;
  std::optional<std::uint32_t> home_site_id_;
  std::optional<TimePoint> confirmation_time_;  // When a prefix table last changed the site.
  AddressResolver resolve_address_;
  std::optional<std::uint32_t> pinned_edge_id_;
  TimePoint referral_time_ = infinite_past;
  Selection edges_{.service = SiteService::edge};
  Selection schedulers_{.service = SiteService::scheduler};
};

}  // namespace fogrelay::inline policy
