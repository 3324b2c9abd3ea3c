#include "player/transport_selector.h"

#include <algorithm>

namespace fogrelay {
namespace {

// A change of transport drops every session, so it takes more evidence once one has worked.
constexpr Duration first_silence_timeout = 600ms;
constexpr Duration udp_silence_timeout = 1500ms;
constexpr Duration tcp_silence_timeout = 2500ms;  // The connection takes a round trip more.
constexpr Duration working_silence_timeout = 6s;
constexpr Duration udp_probe_interval = 3s;
constexpr Duration large_datagram_timeout = 600ms;
constexpr Duration tcp_probe_silence = 500ms;

}  // namespace

bool TransportSelector::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (source.transport == transport_) {
    receive_time_ = now;
    has_received_ = true;
  }
  if (!edge_probe_ || source != edge_probe_->get_server_address()) return false;
  (void)edge_probe_->handle_datagram(now, datagram);
  if (edge_probe_->has_keys()) probe_answer_time_ = std::min(probe_answer_time_, now);
  return true;
}

bool TransportSelector::handle_udp_answer(TimePoint now) {
  if (transport_ == Transport::udp || drops_large_datagrams_ || is_edge_udp_blocked_) return false;
  set_transport(now, Transport::udp);
  has_received_ = true;
  return true;
}

bool TransportSelector::take_hello(TimePoint now) {
  const bool is_udp = transport_ == Transport::udp;
  if (now < hello_time_ || drops_large_datagrams_ || (is_udp && edges_.is_admitted())) return false;
  hello_time_ = is_udp ? infinite_future : now + udp_probe_interval;
  if (is_edge_udp_blocked_) start_edge_probe(Transport::udp);
  return !is_edge_udp_blocked_;
}

bool TransportSelector::check_transport(TimePoint now, bool has_requested_stripes) {
  if (drops_large_datagrams_) return false;
  if (receive_time_ == infinite_past) receive_time_ = now;
  const bool is_udp = transport_ == Transport::udp;
  drops_large_datagrams_ = is_udp && lacks_large_datagrams(now, has_requested_stripes);
  const bool is_other_better =
      is_udp ? is_udp_blocked(now) : edge_probe_ && edge_probe_->has_keys();
  if (!drops_large_datagrams_ && !is_other_better && !are_edges_silent(now)) return false;
  set_transport(now, is_udp ? Transport::tcp : Transport::udp);
  is_edge_udp_blocked_ = is_udp && is_other_better;
  return true;
}

std::optional<std::string_view> TransportSelector::take_fallback_reason() {
  if (!std::exchange(should_report_tcp_, false)) return std::nullopt;
  return drops_large_datagrams_ ? "small UDP packets arrive, but large ones do not (path MTU)"
                                : "no UDP packet arrives, so UDP is probably blocked";
}

bool TransportSelector::are_edges_silent(TimePoint now) const {
  const Duration timeout = has_received_                  ? working_silence_timeout
                           : transport_ == Transport::tcp ? tcp_silence_timeout
                           : has_tried_tcp_               ? udp_silence_timeout
                                                          : first_silence_timeout;
  return now - receive_time_ > timeout &&
         std::ranges::all_of(edges_.get_edges(), [](const EdgeLink& edge) {
           return edge.link.is_awaiting_response() && !edge.link.get_channel().is_denied();
         });
}

// The home edge answers, and has been asked for stripes, but none has ever arrived.
bool TransportSelector::lacks_large_datagrams(TimePoint now, bool has_requested_stripes) {
  if (assembler_.get_counters().stripe_count > 0) return false;
  const EdgeLink& home = edges_.get_home_edge();
  if (!has_requested_stripes || edges_.get_planner().is_starved() ||
      home.link.has_missed_response() || home.is_unavailable) {
    first_request_time_ = now;
  }
  return now - first_request_time_ > large_datagram_timeout + 3 * home.link.get_rtt();
}

// When playback stops dead, blocked UDP and an outage look alike. An edge that answers over TCP
// while UDP stays silent tells them apart.
bool TransportSelector::is_udp_blocked(TimePoint now) {
  if (now - receive_time_ < tcp_probe_silence) {
    edge_probe_.reset();
  } else if (!edge_probe_ && assembler_.get_counters().played_count > 0 &&
             !edges_.get_planner().is_starved() && edges_.get_edges().front().link.is_silent(now)) {
    start_edge_probe(Transport::tcp);
  }
  return edge_probe_ && now - probe_answer_time_ > tcp_probe_silence / 2;
}

void TransportSelector::start_edge_probe(Transport transport) {
  Address address = edges_.get_home_edge().link.get_channel().get_server_address();
  address.transport = transport;
  edge_probe_.emplace(identity_, network_, address).send_hello();
  probe_answer_time_ = infinite_future;
}

void TransportSelector::set_transport(TimePoint now, Transport transport) {
  edge_probe_.reset();
  transport_ = transport;
  has_tried_tcp_ = true;
  has_received_ = false;
  should_report_tcp_ = transport == Transport::tcp;
  receive_time_ = hello_time_ = now;
}

}  // namespace fogrelay
