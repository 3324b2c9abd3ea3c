#include "roles/player/edges/edge_set.h"

#include <ranges>

namespace fogrelay::player {
namespace {

constexpr Duration unknown_path_timeout = 700ms;  // Longer than a satellite round trip.
constexpr Duration late_answer_rtt = unknown_path_timeout / 2;  // Until the first sample.
// An edge that was heard from within this time is more likely behind a lossy link than dead.
constexpr Duration min_replacement_silence = 800ms;
constexpr Duration usual_rtt_excess = 50ms;    // Of the second edge over the home edge.
constexpr Duration retirement_duration = 15s;  // A lossy TCP connection can lag by several seconds.

// The cookie takes the last one.
std::int64_t count_handshake_round_trips(const EdgeConnection& edge, Transport transport) {
  if (edge.get_network().has_socket_per_peer()) return setup_round_trip_count + 1;
  return transport == Transport::tcp ? 2 : 1;
}

// True if the edge has answered the start of a browser's handshake, which has not ended.
bool is_connecting(const EdgeConnection& edge) {
  return edge.get_network().is_reachable(edge.get_server_address()) &&
         !edge.get_network().is_connected(edge.get_server_address());
}

}  // namespace

EdgeSet::EdgeSet(const std::vector<Site>& sites, const ClientIdentity& identity, Network& network,
                 const PlayerLease& lease, const Timeline& timeline)
    : ServerSet(SiteService::edge, identity, network), lease_(lease), timeline_(timeline) {
  connect_sites({}, sites);
}

void EdgeSet::reconnect_edges(TimePoint now, Transport transport) {
  transport_ = transport;
  for (EdgeConnection& edge : *this) {
    retire_edge(now, edge);
    if (edge.is_home && edge.has_keys()) former_home_ = std::make_unique<EdgeConnection>(edge);
    const StripeMask held_mask = lease_.is_active() ? edge.held_mask | edge.granted_mask : 0;
    const DeliveryMonitor delivery = edge.delivery;
    edge = {{make_connection({edge.site.edge.ip, edge.site.edge.port, transport}), edge.site}};
    edge.held_mask = held_mask;
    edge.delivery = delivery;
  }
  connect_sites(now, list_sites());
  // Playback resumes with chunks that are already due.
  if (lease_.has_ended()) (*this)[find_second_edge(now)].send_hello();
}

std::vector<Site> EdgeSet::add_kept_sites(TimePoint now, std::vector<Site> sites,
                                          bool is_fallback) const {
  for (const EdgeConnection& edge : *this) {
    const bool may_answer_join =
        !lease_.is_active() &&
        now - std::max(edge.receive_time, edge.get_cookie_time()) < channel_idle_timeout;
    const bool is_sending =
        edge.has_keys() && edge.granted_mask != 0 && now - edge.data_time < min_replacement_silence;
    if ((is_sending ||
         (is_fallback && (edge.held_mask != 0 || may_answer_join || is_connecting(edge)))) &&
        sites.size() < max_edge_link_count &&
        std::ranges::count(sites, edge.site.id, &Site::id) == 0) {
      sites.insert(sites.end() - 1, edge.site);
    }
  }
  return sites;
}

std::vector<Site> EdgeSet::list_sites() const {
  std::vector<Site> sites(size());
  std::ranges::transform(*this, sites.begin(), &EdgeConnection::site);
  return sites;
}

void EdgeSet::retire_edge(TimePoint now, const EdgeConnection& edge) {
  if (!edge.has_keys()) return;
  if (retired_edges_.size() == max_edge_link_count) retired_edges_.erase(retired_edges_.begin());
  retired_edges_.emplace_back(edge).use_time = now;
}

std::span<EdgeConnection> EdgeSet::get_retired_edges(TimePoint now) {
  std::erase_if(retired_edges_, [&](const EdgeConnection& edge) {
    return now - edge.use_time > retirement_duration;
  });
  return retired_edges_;
}

void EdgeSet::connect_sites(TimePoint now, const std::vector<Site>& sites) {
  for (EdgeConnection& edge : *this) {
    if (std::ranges::count(sites, edge.site.id, &Site::id) > 0) continue;
    retire_edge(now, edge);
    // A close packet could overtake the update that releases the direct stripes.
    if (lease_.is_active() && edge.is_awaiting_status) edge.discard_channel();
  }
  // A player that waits for admission has measured only its connections.
  const Duration rtt = lease_.is_active() || empty() || !front().has_rtt()
                           ? timeline_.get_stream().get_min_rtt()
                           : front().get_rtt();
  set_sites(sites, transport_);
  for (EdgeConnection& edge : *this) edge.raise_initial_rtt(rtt);
}

void EdgeSet::resume_handshake(TimePoint now, const Site& site, ByteView cookie) {
  if (std::vector<Site> sites = list_sites(); std::ranges::count(sites, site) == 0) {
    sites.back() = site;
    connect_sites(now, sites);
  }
  EdgeConnection& edge = *std::ranges::find(*this, site, &EdgeConnection::site);
  edge.raise_initial_rtt(late_answer_rtt);
  edge.send_hello();
  (void)edge.receive_datagram(now, cookie);
}

void EdgeSet::promote_edge(TimePoint now, EdgeConnection& edge) {
  edge.refusal_end_time = infinite_past;
  std::rotate(begin(), begin() + (&edge - &front()), end());
  // The second edge may have failed, and a handshake that starts once that shows ends too late.
  const bool lacks_second_edge = size() > 1 && !(*this)[1].has_keys();
  for (auto other = begin() + 1; other != end(); ++other) {
    const bool resumes_handshake = lacks_second_edge && other->is_home && !other->has_keys();
    // The next update ends the join there, on a channel that the first repairs may need. A
    // handshake or a stalled connection still holds requests to join.
    if (!other->has_keys() || other->is_silent(now)) other->discard_channel();
    *other = {{static_cast<const Connection&>(*other), other->site}};
    other->is_home = other->has_keys();
    other->forget_requests();
    if (!resumes_handshake) continue;
    other->use_time = now;
    other->send_hello();
  }
  for (EdgeConnection& other : *this) other.raise_initial_rtt(timeline_.get_stream().get_min_rtt());
}

void EdgeSet::record_stripe(TimePoint now, EdgeConnection& sender, const Stripe& stripe) {
  sender.delivery.add_stripe(stripe.data.size());
  if (!stripe.header.is_repair) return;
  for (EdgeConnection& edge : *this) {
    // Silence and a backlog have their own remedies.
    if (&edge != &sender && edge.get_direct_mask(stripe.header.sequence) != 0 &&
        !edge.is_silent(now) && edge.queue_delay == 0us) {
      edge.delivery.add_foreign_repair(now, stripe.header.sequence, stripe.data.size());
    }
  }
}

bool EdgeSet::is_late_cookie(TimePoint now, const Address& source, ByteView datagram) const {
  const auto is_responsive = [&](const EdgeConnection& edge) {
    return edge.has_keys() && !has_timed_out(now, edge);
  };
  return std::ranges::none_of(*this, is_responsive) &&
         make_connection(source).is_own_cookie(datagram);
}

bool EdgeSet::has_timed_out(TimePoint now, const EdgeConnection& edge) const {
  if (edge.has_keys()) {
    return edge.is_silent(now) &&
           now - std::max(edge.receive_time, edge.get_cookie_time()) > min_replacement_silence;
  }
  return edge.is_awaiting_response() &&
         edge.get_silence(now) >
             std::max(edge.get_retry_timeout(), lease_.is_active() ? 0us : unknown_path_timeout);
}

bool EdgeSet::have_all_timed_out(TimePoint now) const {
  return front().is_silent(now) && std::ranges::all_of(*this, [&](const EdgeConnection& edge) {
           return has_timed_out(now, edge);
         });
}

bool EdgeSet::is_handshake_overdue(TimePoint now, const EdgeConnection& edge) const {
  if (edge.is_open() || !edge.is_awaiting_response()) return false;
  // A server that has failed does not answer a browser's first ICE check either.
  const bool may_answer =
      edge.get_path().is_reliable() || edge.get_network().is_reachable(edge.get_server_address());
  const std::int64_t count = may_answer ? count_handshake_round_trips(edge, transport_) : 1;
  return edge.get_silence(now) > count * (get_loaded_rtt() + usual_rtt_excess) + max_rtt_excess;
}

std::optional<TimePoint> EdgeSet::find_standby_failure_time(TimePoint now) const {
  if (!lease_.is_active() || !front().has_keys() || front().is_silent(now)) return std::nullopt;
  std::optional<TimePoint> time;
  for (const EdgeConnection& edge : std::span{begin() + 1, end()}) {
    // Losses that delay this handshake would delay that of a replacement too.
    if (is_connecting(edge)) return std::nullopt;
    if (edge.is_open() ? !has_timed_out(now, edge) : !is_handshake_overdue(now, edge))
      return std::nullopt;
    time = std::max(time.value_or(infinite_past), now - edge.get_silence(now));
  }
  return time;
}

// Each tick calls it several times, and a browser's driver searches its connections for each edge.
std::size_t EdgeSet::find_second_edge(TimePoint now) const {
  using Readiness = std::tuple<bool, bool, bool>;
  std::size_t best_index = get_current_index();
  std::optional<Readiness> best_readiness;
  for (std::size_t step = 1; step < size() && best_readiness != Readiness{true, true, true};
       ++step) {
    const std::size_t index = (get_current_index() + step) % size();
    const EdgeConnection& edge = (*this)[index];
    const Address& address = edge.get_server_address();
    const Readiness readiness{edge.is_usable(now), edge.get_network().is_connected(address),
                              edge.get_network().is_reachable(address)};
    if (readiness <= best_readiness) continue;
    best_readiness = readiness;
    best_index = index;
  }
  return best_index;
}

EdgeSelection EdgeSet::choose_hedge_edges(TimePoint now) const {
  EdgeSelection chosen;
  chosen.set(get_current_index()).set(find_second_edge(now));
  std::vector<std::size_t> open_indices;
  for (const EdgeConnection& edge : *this) {
    if (edge.is_open()) open_indices.push_back(get_index(edge));
  }
  std::ranges::sort(open_indices, std::greater{}, [&](std::size_t index) {
    return std::tuple{chosen.test(index), (*this)[index].receive_time, index};
  });
  open_indices.resize(std::min<std::size_t>(open_indices.size(), 2));
  for (const std::size_t index : open_indices) chosen.set(index);
  return chosen;
}

TimePoint EdgeSet::get_reconnect_horizon(TimePoint now) const {
  return now + max_rtt_excess +
         count_handshake_round_trips(front(), Transport::tcp) *
             timeline_.get_stream().get_min_rtt();
}

TimePoint EdgeSet::get_request_horizon(TimePoint now) const {
  if (!get_current().is_open()) return get_reconnect_horizon(now);
  // A queue on the player's own link delays all edges alike, and earlier requests only lengthen it.
  const EdgeConnection& home = get_current();
  const Duration excess = (*this)[find_second_edge(now)].get_rtt() - home.get_rtt();
  const Duration rtt = std::min(home.get_rtt(), home.min_rtt) + std::max(0us, excess);
  return now + std::clamp(rtt - timeline_.get_stream().get_min_rtt(), 0us, max_rtt_excess);
}

// A handshake passes the same queues as the home edge's replies.
Duration EdgeSet::get_loaded_rtt() const {
  return std::max(
      {timeline_.get_stream().get_min_rtt(), get_current().get_rtt(), get_current().last_rtt});
}

// The first round trip shows whether the second edge has failed, and the handshake is with another.
TimePoint EdgeSet::get_connect_horizon(TimePoint now) const {
  return now + max_rtt_excess +
         (1 + count_handshake_round_trips(front(), transport_)) *
             (get_loaded_rtt() + usual_rtt_excess);
}

}  // namespace fogrelay::player
