#include "roles/player/edges/transport_selector.h"

#include <algorithm>

#include "policy/capacity.h"
#include "transport/path_probe.h"

namespace fogrelay::player {
namespace {

// Until a server first answers.
constexpr Duration first_silence_timeout = 600ms;
constexpr Duration udp_silence_timeout = 1500ms;
constexpr Duration tcp_silence_timeout = 2500ms;  // The connection takes a round trip more.
// Until a browser tries a WebSocket too, which costs an edge a TLS handshake.
constexpr Duration ice_silence_timeout = 280ms;
constexpr Duration browser_setup_timeout = 2500ms;  // If an ICE check has passed.
constexpr Duration rejoin_silence_timeout = 500ms;  // Or two round trips, after an earlier answer.

constexpr Duration stream_silence_timeout = 400ms;
// Each is longer than the interval between the player's requests.
constexpr Duration edge_silence_timeout = 3s;
constexpr Duration waiting_edge_silence_timeout = 6s;
// A host blames the source 3 s after the last chunk, which can precede an edge's last answer.
constexpr Duration unreachable_notice_lead = 400ms;
constexpr Duration probe_interval = 2s;
constexpr Duration skip_impairment_duration = 500ms;
// The alignment of a chunk's payload makes a full stripe a little smaller than the limit.
constexpr std::size_t full_stripe_tolerance = 16;

constexpr Duration loss_evidence_lifetime = 1s;  // Longer than the interval between trains.
constexpr Duration tcp_test_duration = 4s;
constexpr int tcp_recovery_round_trip_count = 16;     // Handshakes, slow start and UDP's backlog.
constexpr Duration min_unimpaired_duration = 1500ms;  // At the end of a successful test.
constexpr Duration udp_retest_duration = 10s;
constexpr Duration min_test_backoff = 15s;
constexpr Duration max_test_backoff = 4min;

}  // namespace

TransportSelector::TransportSelector(const Settings& settings, Network& network, Random& random,
                                     const EdgeClient& client, TimePoint now)
    : network_(network),
      random_(random),
      client_(client),
      prober_(settings, network, random, edges_),
      min_full_stripe_size_(get_full_datagram_size(settings) - full_stripe_tolerance),
      backlog_budget_(get_backlog_budget(settings)),
      switch_time_(now) {
  restart_silence(now);
}

bool TransportSelector::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  const bool is_current = source.transport == transport_;
  if (is_current) receive_time_ = now;
  if (is_stripe_packet(datagram)) {
    if (datagram.size() < min_full_stripe_size_) return false;
    if (source.transport == Transport::udp) {
      tcp_only_stripe_time_.reset();
    } else if (!tcp_only_stripe_time_) {
      tcp_only_stripe_time_ = now;
    }
    if (!is_current) return false;
    full_stripe_time_ = now;
    if (edges_.find_server(source) != nullptr) edge_full_stripe_time_ = now;
    return false;
  }
  if (edges_.find_server(source) != nullptr) {
    edge_answer_time_ = now;
    has_reached_server_ = true;
  }
  const std::optional<std::uint64_t> nonce = parse_path_probe_reply(datagram);
  if (nonce) prober_.handle_reply(now, source, *nonce, datagram.size());
  if (nonce && loss_probe_) loss_probe_->handle_reply(now, *nonce);
  return nonce.has_value();
}

bool TransportSelector::handle_answer(TimePoint now, Transport transport) {
  // A browser's connection to a scheduler does not show that it has one to an edge.
  const Address& edge = edges_.get_current().get_server_address();
  if (transport == Transport::udp && !network_.is_connected({edge.ip, edge.port})) return false;
  // On a long path a WebSocket overtakes WebRTC, and would cost the player its fog nodes.
  if (transport != transport_ && !has_reached_server_ && awaits_webrtc(now)) return false;
  const bool is_first = !std::exchange(has_reached_server_, true);
  if (transport == Transport::tcp && needs_websockets(now)) {
    switch_transport(now);
    return true;
  }
  if (transport == transport_ || !(transport == Transport::udp ? !fault_ : is_first)) return false;
  // A change would discard a request that has left. should_leave_tcp follows its answer.
  if (std::ranges::any_of(edges_, &EdgeConnection::has_keys)) return false;
  switch_transport(now);
  return true;
}

void TransportSelector::restart_silence(TimePoint now) {
  receive_time_ = edge_answer_time_ = play_time_ = now;
  prober_.cancel_measurement();
}

bool TransportSelector::check_transport(TimePoint now, const LinkEstimator& link) {
  track_playback(now);
  if (network_.has_socket_per_peer() && !has_reached_server_) {
    if (!awaits_webrtc(now)) send_tcp_hellos(now);
    return false;
  }
  if (needs_websockets(now)) send_tcp_hellos(now);
  if (has_first_contact_failed(now) || (transport_ == Transport::tcp && should_leave_tcp(now))) {
    switch_transport(now);
    return true;
  }
  if (transport_ == Transport::tcp || !has_reached_server_) return false;
  // A player on a policed line takes no stripes, so their absence is no sign of a fault.
  std::optional<UdpFault> fault =
      link.is_policed() && !are_edges_silent(now) ? std::nullopt : probe_udp(now);
  if (!fault && start_tcp_test(now, link)) fault = UdpFault::throttled;
  if (fault) switch_transport(now, fault);
  return fault.has_value();
}

bool TransportSelector::are_servers_unreachable(TimePoint now) const {
  const Duration lead = client_.get_lease().is_active() ? unreachable_notice_lead : 0us;
  return now - play_time_ > get_stall_timeout() + 1s && are_edges_silent(now + lead);
}

bool TransportSelector::may_udp_return(TimePoint now) const {
  return fault_ && fault_ != UdpFault::throttled && now - switch_time_ < probe_interval * 3 / 2;
}

// The stripes of short chunks pass a limit on the size, and keep their sources live.
bool TransportSelector::may_reach_fog_nodes(TimePoint now) const {
  return fault_ && fault_ != UdpFault::throttled &&
         now - tcp_only_stripe_time_.value_or(now) < backlog_budget_ + get_stall_timeout();
}

std::optional<std::string_view> TransportSelector::take_fallback_reason() {
  constexpr std::array reasons{
      "an edge answers over TCP but not over UDP, so UDP is probably blocked",
      "small UDP packets arrive, but large ones do not (path MTU)",
      "the stream arrives over TCP, but too many UDP packets were lost"};
  if (!fault_ || is_testing_tcp() || edge_answer_time_ <= switch_time_ ||
      std::exchange(has_reported_fault_, true)) {
    return std::nullopt;
  }
  return reasons.at(static_cast<std::size_t>(*fault_));
}

void TransportSelector::track_playback(TimePoint now) {
  const AssemblyCounters& counters = timeline_.get_assembler().get_counters();
  if (std::exchange(played_count_, counters.played_count) != counters.played_count)
    play_time_ = now;
  if (std::exchange(skipped_count_, counters.skipped_count) != counters.skipped_count) {
    skip_time_ = now;
  }
  if (is_playback_impaired(now)) impairment_time_ = now;
  const bool expects_direct_stripes = std::ranges::any_of(edges_, [&](const EdgeConnection& edge) {
    return edge.granted_mask != 0 && edge.queue_delay == 0us && !edge.is_silent(now);
  });
  if (!expects_direct_stripes) edge_full_stripe_time_ = full_stripe_time_;
}

bool TransportSelector::has_first_contact_failed(TimePoint now) const {
  const Duration timeout = transport_ == Transport::tcp ? tcp_silence_timeout
                           : has_switched_              ? udp_silence_timeout
                                                        : first_silence_timeout;
  return !has_reached_server_ && now - receive_time_ > timeout &&
         std::ranges::all_of(edges_, &EdgeConnection::is_awaiting_response);
}

bool TransportSelector::awaits_webrtc(TimePoint now) const {
  const bool is_udp_usable = std::ranges::any_of(edges_, [&](const EdgeConnection& edge) {
    return network_.is_reachable(edge.get_server_address());
  });
  return network_.has_socket_per_peer() &&
         now - switch_time_ < (is_udp_usable ? browser_setup_timeout : ice_silence_timeout);
}

// An edge that has restarted cannot reset a WebRTC connection. Its replacement takes two round
// trips more than a WebSocket, and repeats each lost step after twice the previous interval.
bool TransportSelector::needs_websockets(TimePoint now) const {
  if (!network_.has_socket_per_peer() || transport_ != Transport::udp || !has_reached_server_ ||
      client_.get_lease().is_active()) {
    return false;
  }
  bool is_overdue = false;
  for (const EdgeConnection& edge : edges_) {
    if (edge.is_backing_off(now)) return false;
    if (!edge.is_home) continue;
    if (!edge.is_awaiting_response()) return false;
    is_overdue |= std::min(edge.get_silence(now), now - edge_answer_time_) >
                  std::max(rejoin_silence_timeout, 2 * edge.get_rtt());
  }
  return is_overdue;
}

// The WebRTC handshakes continue, and handle_answer takes the transport that answers first.
void TransportSelector::send_tcp_hellos(TimePoint now) {
  if (now < next_tcp_hello_time_) return;
  next_tcp_hello_time_ = now + max_hello_interval;
  for (const EdgeConnection& edge : edges_) {
    const Address& address = edge.get_server_address();
    if (edge.is_awaiting_response()) {
      edges_.send_stateless_hello({address.ip, address.port, Transport::tcp});
    }
  }
}

bool TransportSelector::are_edges_silent(TimePoint now) const {
  const bool is_waiting = has_reached_server_ && !client_.get_lease().is_active();
  // After a denial, the player asks seldom.
  return now - edge_answer_time_ >
             (is_waiting ? waiting_edge_silence_timeout : edge_silence_timeout) &&
         std::ranges::none_of(edges_, &EdgeConnection::is_denied);
}

// A firewall that classifies flows by their first packets lets the handshake pass.
bool TransportSelector::is_join_unanswered(TimePoint now) const {
  return !client_.get_lease().is_active() && !network_.has_socket_per_peer() &&
         now - edge_answer_time_ > udp_silence_timeout &&
         std::ranges::any_of(edges_, &EdgeConnection::has_missed_response) &&
         std::ranges::all_of(edges_, [](const EdgeConnection& edge) {
           return edge.is_awaiting_response() || !edge.has_keys();
         });
}

// Stripes may still arrive while only the uplink is blocked.
bool TransportSelector::is_udp_silent(TimePoint now) const {
  const bool is_stream_silent = now - receive_time_ > stream_silence_timeout;
  // A browser may only be reconnecting to edges that have restarted.
  if (network_.has_socket_per_peer() && !is_stream_silent) return false;
  return are_edges_silent(now) || is_join_unanswered(now) ||
         (is_stream_silent && client_.get_lease().is_active() &&
          !client_.get_planner().is_starved() && edges_.front().is_silent(now));
}

// A pause of the stream itself leaves no chunk pending.
bool TransportSelector::is_playback_impaired(TimePoint now) const {
  return now - skip_time_ < skip_impairment_duration ||
         (now - play_time_ > get_stall_timeout() && timeline_.get_assembler().has_pending_work());
}

Duration TransportSelector::get_stall_timeout() const {
  return 3 * timeline_.get_stream().get_chunk_interval() + 100ms;
}

std::optional<TransportSelector::UdpFault> TransportSelector::probe_udp(TimePoint now) {
  const bool is_silent = is_udp_silent(now);
  const bool lacks_full_stripes =
      now >= next_probe_time_ && is_playback_impaired(now) &&
      timeline_.get_assembler().is_started() &&
      now - std::max(edge_full_stripe_time_, client_.get_lease().get_admission_time()) >
          get_stall_timeout();
  // On TCP the player needs a whole stream from an edge. Unless one may have room, it first gives
  // its fog nodes the backlog budget to return.
  const bool awaits_fog = !are_edges_silent(now) &&
                          (is_silent || client_.get_planner().is_refused(now)) &&
                          now - std::max(full_stripe_time_, play_time_) <
                              backlog_budget_ + timeline_.get_stream().get_chunk_interval();
  const std::optional<PathState> result = awaits_fog ? std::nullopt : prober_.take_result();
  if (result == PathState::tcp_only && is_silent) return UdpFault::blocked;
  if (result == PathState::small_udp && lacks_full_stripes) return UdpFault::path_mtu;
  if (result) {
    next_probe_time_ = now + probe_interval;
  } else if (is_silent || lacks_full_stripes) {
    prober_.send_probes(now, is_silent);
  } else {
    prober_.cancel_measurement();
  }
  return std::nullopt;
}

bool TransportSelector::is_only_udp_lossy(TimePoint now, const LinkEstimator& link) {
  if (link.may_be_policed()) loss_time_ = now;
  if (now - loss_time_ > loss_evidence_lifetime || now < next_test_time_) {
    loss_probe_.reset();
    return false;
  }
  if (!loss_probe_) {
    loss_probe_.emplace(network_, random_, edges_.get_current().get_server_address(), now);
  }
  const std::optional<bool> is_tcp_lossless = loss_probe_->run_tick(now);
  if (!is_tcp_lossless || !link.is_policed_below_lowest()) return false;
  if (!*is_tcp_lossless) next_test_time_ = now + min_test_backoff;
  return *is_tcp_lossless;
}

// Probes pass a rate limit on UDP, so only the stream itself can show that TCP is faster.
bool TransportSelector::start_tcp_test(TimePoint now, const LinkEstimator& link) {
  const bool has_retest_failed =
      now < retest_end_time_ && !client_.get_planner().is_starved() &&
      (skip_time_ > switch_time_ ||
       (timeline_.get_assembler().has_pending_work() &&
        now - timeline_.get_assembler().get_played_origin_time() >
            3 * (get_stall_timeout() + timeline_.get_stream().get_min_rtt())));
  if (!has_retest_failed && !is_only_udp_lossy(now, link)) return false;
  const bool is_repeated = now - next_test_time_ < max_test_backoff;
  test_backoff_ = is_repeated ? std::clamp(2 * test_backoff_, min_test_backoff, max_test_backoff)
                              : min_test_backoff;
  const Duration rtt = timeline_.get_stream().get_min_rtt();
  test_end_time_ = now + std::max(tcp_test_duration, tcp_recovery_round_trip_count * rtt);
  next_test_time_ = *test_end_time_ + test_backoff_;
  retest_end_time_.reset();
  return true;
}

bool TransportSelector::should_leave_tcp(TimePoint now) {
  const bool is_tcp_silent = now - receive_time_ > waiting_edge_silence_timeout;
  if (fault_ == UdpFault::throttled) {
    if (client_.get_planner().is_starved()) return true;  // Fog nodes need UDP.
    if (test_end_time_ && now >= *test_end_time_) {
      if (impairment_time_ >= *test_end_time_ || now - play_time_ > get_stall_timeout()) {
        next_test_time_ = now + max_test_backoff;
        return true;
      }
      // After the handshakes and slow start of a long path, playback may only just have recovered.
      if (now - impairment_time_ >= min_unimpaired_duration) test_end_time_.reset();
    }
    if (now < next_test_time_ && !is_tcp_silent) return false;
  }
  // A change of transport would restart the first handshake.
  const bool has_channel = std::ranges::any_of(edges_, &EdgeConnection::is_established);
  if (!has_channel && !is_tcp_silent) return false;

  const std::optional<PathState> result = prober_.take_result();
  if (result == PathState::full_udp || (result && result != PathState::tcp_only && is_tcp_silent)) {
    if (fault_ == UdpFault::throttled) retest_end_time_ = now + udp_retest_duration;
    return true;
  }
  if (result == PathState::tcp_only) fault_ = UdpFault::blocked;
  if (result == PathState::small_udp) fault_ = UdpFault::path_mtu;
  if (result) next_probe_time_ = now + probe_interval;
  if (now < next_probe_time_) return false;
  // Once the fault is known, single rounds suffice to detect its end.
  const bool is_single_round = fault_ && !is_tcp_silent;
  if (is_single_round) {
    prober_.cancel_measurement();
    next_probe_time_ = now + probe_interval;
  }
  prober_.send_probes(now, !is_single_round);
  return false;
}

void TransportSelector::switch_transport(TimePoint now, std::optional<UdpFault> fault) {
  prober_.cancel_measurement();
  loss_probe_.reset();
  transport_ = transport_ == Transport::udp ? Transport::tcp : Transport::udp;
  fault_ = fault;
  if (fault != UdpFault::throttled) test_end_time_.reset();
  has_switched_ = true;
  has_reported_fault_ = false;
  switch_time_ = receive_time_ = now;
  next_probe_time_ = fault ? now + probe_interval : now;
  // The measurement that caused the change has reached an edge.
  if (has_reached_server_) edge_answer_time_ = now;
}

}  // namespace fogrelay::player
