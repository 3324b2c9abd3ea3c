#include "roles/edge/capacity/headroom_exchange.h"

#include <algorithm>
#include <ranges>

#include "wire/stripe_packet.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_neighbor_count = 8;
constexpr std::size_t max_other_peer_count = 4;
constexpr std::uint32_t max_hop_count = 3;  // Ends the circulation of an outdated JoinReferral.
constexpr Duration report_lifetime = 2s;
// A silent neighbor may be saturated, or dead.
constexpr Duration min_suspect_silence = 900ms;
constexpr Duration max_suspect_silence = 10s;
// An edge measures its egress queue through its feeds. If it has too few, delayed reports show that
// queue instead. Among hundreds of sites some report is always delayed, so others do not count.
constexpr std::uint32_t min_measuring_feed_count = 20;
constexpr Duration saturated_queue_delay = 40ms;
// The burst of each chunk delays some reports on a slow link, even at half of its capacity.
constexpr int min_lasting_delay_count = 4;

double get_weight(const Site& site) { return site.edge_weight.value_or(default_server_weight); }

double get_headroom(const HeadroomReport& report) {
  return report.capacity.get_bytes_per_second() - report.committed_rate.get_bytes_per_second();
}

}  // namespace

HeadroomExchange::HeadroomExchange(const NodeConfig& config, std::uint32_t site_id,
                                   const ClientIdentity& identity, Network& network)
    : site_id_(site_id),
      neighbors_(SiteService::edge, config.resolve_address, identity, network),
      other_peers_(SiteService::edge, config.resolve_address, identity, network) {
  set_sites(*config.cluster);
}

void HeadroomExchange::set_sites(const ClusterInfo& cluster) {
  const auto is_other = [&](const Site& site) { return site.id != site_id_; };
  other_site_ids_.clear();
  double other_weight = 0;
  for (const Site& site : std::views::filter(cluster.sites, is_other)) {
    other_site_ids_.push_back(site.id);
    other_weight += get_weight(site);
  }
  std::vector<Site> sites =
      rank_sites(cluster, SiteService::edge, site_id_, std::nullopt, max_neighbor_count + 1);
  std::erase_if(sites, std::not_fn(is_other));
  // Clients and neighbors are both chosen by weight, so the neighbors are larger than the mean.
  double neighbor_weight = 0;
  for (const Site& site : sites) neighbor_weight += get_weight(site);
  sample_ratio_ = other_weight / std::max(1.0, neighbor_weight);
  neighbors_.set_peers(std::move(sites));
  other_peers_.set_peers({});
}

bool HeadroomExchange::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  Neighbor* neighbor = neighbors_.find_server(source);
  if (neighbor == nullptr) {
    PeerConnection* peer = other_peers_.find_sender(source, datagram);
    return peer != nullptr && peer->receive_datagram(now, datagram).message.has_value();
  }
  // The neighbor may also be a client of this edge, from the same address.
  const auto message = neighbor->receive_datagram(now, datagram).message;
  if (const auto* report = message ? std::get_if<HeadroomReport>(&*message) : nullptr) {
    neighbor->report = *report;
    neighbor->report_time = now;
    const Duration queue_delay =
        neighbor->rtt_baseline.add_sample(now, now.time_since_epoch() - report->request_time);
    neighbor->delayed_count = queue_delay > saturated_queue_delay ? neighbor->delayed_count + 1 : 0;
  }
  return message.has_value();
}

void HeadroomExchange::send_reports(TimePoint now, HeadroomReport report) {
  report.request_time = now.time_since_epoch();
  reported_surplus_ = std::max(0.0, get_headroom(report));
  for (Neighbor& neighbor : neighbors_) {
    if (neighbors_.update_address(now, neighbor)) neighbor.rtt_baseline = {};
    neighbor.send_request(now, report);
  }
}

void HeadroomExchange::send_message(TimePoint now, const Site& site,
                                    const ControlMessage& message) {
  const auto find_peer = [&](auto& peers) -> PeerConnection* {
    const auto peer = std::ranges::find(peers, site.id,
                                        [](const PeerConnection& other) { return other.site.id; });
    return peer == peers.end() ? nullptr : &*peer;
  };
  PeerConnection* peer = find_peer(neighbors_);
  if (peer == nullptr) {
    if (find_peer(other_peers_) == nullptr) {
      std::vector<Site> sites{site};
      for (const PeerConnection& other : other_peers_) sites.push_back(other.site);
      sites.resize(std::min(sites.size(), max_other_peer_count));
      other_peers_.set_peers(std::move(sites));
    }
    peer = find_peer(other_peers_);
    other_peers_.update_address(now, *peer);
  }
  std::visit([&](const auto& value) { peer->send_notification(now, value); }, message);
}

// A queue at this edge delays or drops its exchanges with all neighbors, and one at a neighbor only
// those with that neighbor.
void HeadroomExchange::detect_saturation(TimePoint now, std::uint32_t feed_count,
                                         bool are_origins_silent,
                                         OverloadDetector& detector) const {
  std::size_t silent_count = 0;
  std::size_t current_count = 0;
  std::size_t delayed_count = 0;
  std::size_t lasting_count = 0;
  for (const Neighbor& neighbor : neighbors_) {
    const Duration silence = now - neighbor.report_time;
    if (silence > max_suspect_silence) continue;
    ++(silence > min_suspect_silence ? silent_count : current_count);
    if (silence > min_suspect_silence || feed_count >= min_measuring_feed_count) continue;
    delayed_count += neighbor.delayed_count > 0 ? 1 : 0;
    lasting_count += neighbor.delayed_count >= min_lasting_delay_count ? 1 : 0;
  }
  const bool are_requests_lost =
      silent_count > 0 &&
      (are_origins_silent || silent_count > std::max<std::size_t>(current_count, 1));
  if (are_requests_lost || (delayed_count > 0 && 2 * delayed_count >= current_count))
    detector.record_burst(now);
  if (lasting_count > 0 && 2 * lasting_count >= current_count) detector.record_saturation(now);
}

SkipCounts HeadroomExchange::add_neighbor_skips(TimePoint now, SkipCounts counts) const {
  for (const Neighbor& neighbor : neighbors_) {
    if (now - neighbor.report_time > max_suspect_silence) continue;
    counts.player_count += neighbor.report.player_count;
    counts.skipping_count += neighbor.report.skipping_count;
    counts.impaired_count += neighbor.report.impaired_count;
  }
  return counts;
}

// Edges admit at the same time. If each relied on the others' surplus to cover a deficit, all would
// spend it, so each covers a part in proportion to the surplus that it last reported.
// A player reaches another edge's surplus only by a referral, which needs a whole spare stream, so
// deficits count in multiples of `stream_rate`, and a surplus below it covers none. An edge that
// serves all its players needs no referral, so its own deficit is not rounded.
ByteRate HeadroomExchange::get_deficit_share(TimePoint now, ByteRate stream_rate) const {
  const auto round_up_to_streams = [&](double rate) {
    return stream_rate.bytes_per_second *
           std::ceil(std::max(0.0, rate) / stream_rate.bytes_per_second);
  };
  const double surplus = estimate_sum(now, [&](const HeadroomReport& report) {
    return std::max(0.0, get_headroom(report) - stream_rate.bytes_per_second);
  });
  const double deficit = estimate_sum(now, [&](const HeadroomReport& report) {
    const double rate = std::max(0.0, -get_headroom(report));
    return report.serves_all_players ? rate : round_up_to_streams(rate);
  });
  const double proportional_share =
      reported_surplus_ > 0 ? deficit * reported_surplus_ / (reported_surplus_ + surplus) : 0;
  return {round_up_to_streams(std::max(proportional_share, deficit - surplus))};
}

double HeadroomExchange::estimate_sum(TimePoint now, const ValueGetter& get_value) const {
  double sum = 0;
  for (const Neighbor& neighbor : neighbors_) {
    if (now - neighbor.report_time > report_lifetime) continue;
    sum += get_value(neighbor.report);
  }
  return sum * sample_ratio_;
}

RemoteAudience HeadroomExchange::estimate_audience(TimePoint now) const {
  RemoteAudience audience{.player_count = estimate_sum(now, &HeadroomReport::player_count)};
  for (const auto rate :
       {&AudienceReport::edge_rate, &AudienceReport::fog_rate, &AudienceReport::admitted_rate,
        &AudienceReport::playing_rate, &AudienceReport::lowered_rate, &AudienceReport::idle_rate}) {
    audience.report.*rate =
        Bitrate::from_bytes_per_second(estimate_sum(now, [&](const HeadroomReport& report) {
          return (report.audience.value_or(AudienceReport{}).*rate).get_bytes_per_second();
        }));
  }
  for (const auto count : {&AudienceReport::lowered_count, &AudienceReport::waiting_count}) {
    audience.report.*count =
        static_cast<std::uint32_t>(estimate_sum(now, [&](const HeadroomReport& report) {
          return report.audience.value_or(AudienceReport{}).*count;
        }));
  }
  // An edge of release 0.4.0 reports only whether it has starved players.
  audience.report.blocked_count =
      static_cast<std::uint32_t>(std::ceil(estimate_sum(now, [](const HeadroomReport& report) {
        return std::max<std::uint32_t>(report.audience.value_or(AudienceReport{}).blocked_count,
                                       report.has_starved_players ? 1 : 0);
      })));
  return audience;
}

const HeadroomExchange::Neighbor* HeadroomExchange::find_neighbor(
    TimePoint now, Random& random, bool (*is_match)(const HeadroomReport&)) const {
  const Neighbor* choice = nullptr;
  std::uint64_t match_count = 0;
  for (const Neighbor& neighbor : neighbors_) {
    if (now - neighbor.report_time <= report_lifetime && is_match(neighbor.report) &&
        random.generate_integer() % ++match_count == 0) {
      choice = &neighbor;
    }
  }
  return choice;
}

std::optional<std::uint32_t> HeadroomExchange::find_spare_neighbor(TimePoint now,
                                                                   Random& random) const {
  const Neighbor* neighbor = find_neighbor(
      now, random, [](const HeadroomReport& report) { return report.has_spare_stream; });
  return neighbor != nullptr ? std::optional{neighbor->site.id} : std::nullopt;
}

std::optional<std::uint32_t> HeadroomExchange::choose_referral(TimePoint now, bool lacks_stream,
                                                               Random& random) const {
  if (const auto site_id = find_spare_neighbor(now, random)) return site_id;
  if (const Neighbor* neighbor = find_neighbor(now, random, [](const HeadroomReport& report) {
        return report.referral_site_id.has_value();
      })) {
    return neighbor->report.referral_site_id;
  }
  if (const Neighbor* neighbor = find_neighbor(
          now, random, [](const HeadroomReport& report) { return report.capacity > Bitrate{}; })) {
    return lacks_stream ? std::optional{neighbor->site.id} : std::nullopt;
  }
  // If the neighbors lack the stream too, the origin is down, and a search would only add load.
  const bool is_isolated =
      find_neighbor(now, random, [](const HeadroomReport& /*report*/) { return true; }) == nullptr;
  if (!is_isolated || other_site_ids_.empty()) return std::nullopt;
  return other_site_ids_[random.generate_integer() % other_site_ids_.size()];
}

std::optional<JoinReferral> HeadroomExchange::choose_join_referral(TimePoint now,
                                                                   Random& random) const {
  if (other_site_ids_.size() < max_site_link_count) return std::nullopt;  // Players queue at all.
  const Neighbor* neighbor = find_neighbor(now, random, [](const HeadroomReport& report) {
    return report.join_referral && report.join_referral->hop_count < max_hop_count;
  });
  std::optional<JoinReferral> referral =
      neighbor != nullptr ? neighbor->report.join_referral : std::nullopt;
  if (referral) ++referral->hop_count;
  return referral;
}

bool HeadroomExchange::has_silent_neighbor(TimePoint now) const {
  return std::ranges::any_of(neighbors_, [&](const Neighbor& neighbor) {
    return now - neighbor.report_time > min_suspect_silence;
  });
}

bool HeadroomExchange::has_starved_players(TimePoint now) const {
  return std::ranges::any_of(neighbors_, [&](const Neighbor& neighbor) {
    return neighbor.report.has_starved_players && now - neighbor.report_time <= report_lifetime;
  });
}

}  // namespace fogrelay::edge
