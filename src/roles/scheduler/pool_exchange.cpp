#include "roles/scheduler/pool_exchange.h"

#include "base/map_lookup.h"
#include "policy/account_home.h"
#include "wire/message_limits.h"

namespace fogrelay::scheduler {
namespace {

constexpr Duration min_cycle_duration = 250ms;
constexpr Duration min_poll_interval = 5ms;  // A cycle over 300 sites takes 1.5 s.
constexpr std::int64_t report_cycle_count = 4;

}  // namespace

PoolExchange::PoolExchange(const ServerConfig& config, std::uint32_t site_id, Network& network,
                           Random& random, LenderDirectory& directory, AccountQuotas& quotas)
    : site_id_(site_id),
      directory_(directory),
      quotas_(quotas),
      identity_(config.keys, random),
      peers_(SiteService::scheduler, config.resolve_address, identity_, network),
      poll_count_(site_id) {  // Schedulers that start together poll different peers.
  set_sites(*config.cluster);
}

void PoolExchange::set_sites(const ClusterInfo& cluster) {
  std::vector<Site> sites = cluster.sites;
  std::erase_if(sites, [&](const Site& site) { return site.id == site_id_; });
  std::vector<std::uint32_t> site_ids(sites.size());
  std::ranges::transform(sites, site_ids.begin(), &Site::id);
  directory_.set_sites(site_ids);
  poll_interval_ = std::max(min_poll_interval,
                            min_cycle_duration / std::max<std::int64_t>(std::ssize(sites), 1));
  poll_time_ = sites.empty() ? infinite_future : TimePoint{};
  peers_.set_peers(std::move(sites));
  peer_indices_.clear();
  for (const Scheduler& peer : peers_) peer_indices_[peer.site.id] = peers_.get_index(peer);
  site_list_version_ = cluster.site_list_version;
  sorted_site_ids_.clear();
  for (const Site& site : cluster.sites) sorted_site_ids_.push_back(site.id);
  std::ranges::sort(sorted_site_ids_);
  quotas_.set_site_count(peers_.size() + 1);
}

void PoolExchange::send_message(TimePoint now, std::uint32_t site_id,
                                const ControlMessage& message) {
  if (const std::size_t* index = find_value(peer_indices_, site_id))
    std::visit([&](const auto& value) { peers_[*index].send_notification(now, value); }, message);
}

void PoolExchange::queue_quota_requests(TimePoint now) {
  for (const QuotaEntry& request : quotas_.take_requests(now)) {
    for (std::size_t rank = 0; rank < sorted_site_ids_.size(); ++rank) {
      const std::size_t* index = find_value(
          peer_indices_,
          sorted_site_ids_[get_home_index(request.account_id, sorted_site_ids_.size(), rank)]);
      if (index == nullptr) {
        quotas_.add_grant(quotas_.grant_request(now, request));
      } else if (peers_[*index].is_silent(now)) {
        continue;
      } else {
        peers_[*index].quota_requests.push_back(request);
      }
      break;
    }
  }
}

bool PoolExchange::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  PeerConnection* peer = peers_.find_sender(source, datagram);
  if (peer == nullptr) return false;
  const Reception reception = peer->receive_datagram(now, datagram);
  if (const auto* report = reception.find_message<PoolReport>()) {
    const TimePoint request_time = peer->get_departure_time(TimePoint{report->request_time});
    directory_.update_pool(peer->site.id, *report, now - request_time,
                           now + report_cycle_count * std::ssize(peers_) * poll_interval_);
  } else if (const auto* grants = reception.find_message<QuotaTransfer>()) {
    for (const QuotaEntry& grant : grants->entries) quotas_.add_grant(grant);
  }
  return true;
}

void PoolExchange::handle_timeout(TimePoint now) {
  if (now < poll_time_) return;
  poll_time_ = now + poll_interval_;
  Scheduler& peer = peers_[poll_count_++ % peers_.size()];
  peers_.update_address(now, peer);
  peer.send_request(now, PoolReport{.request_time = now.time_since_epoch()});
  const std::size_t max_count = peer.get_path().get_message_limit() / max_quota_entry_size;
  for (auto& requests = peer.quota_requests; !requests.empty();) {
    const std::span part = std::span{requests}.last(std::min(requests.size(), max_count));
    peer.send_notification(now, QuotaTransfer{{part.begin(), part.end()}});
    requests.resize(requests.size() - part.size());
  }
}

}  // namespace fogrelay::scheduler
