#include "testing/harness/browser/browser_model.h"

#include "base/byte_writer.h"

namespace fogrelay::harness {
namespace {

constexpr Duration triggered_check_delay = 60ms;  // Chromium's interval between checks.
constexpr Duration sctp_retry_interval = 1s;
constexpr Duration check_interval = 250ms;

Address get_candidate(const Address& source) {
  return {source.ip, source.port,
          source.transport == Transport::tcp ? Transport::tcp : Transport::udp};
}

}  // namespace

BrowserModel::BrowserModel(Network& network, Transport transport)
    : NodeProxy(network),
      socket_(network),
      transport_(transport),
      driver_(*this, [this](const Address& source, ByteView datagram) {
        NodeProxy::handle_datagram(now_, source, datagram);
      }) {}

void BrowserModel::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  driver_.set_time(now_ = now);
  const bool is_for_role = source.is_browser();
  if (nat_probe_ && source.transport == Transport::udp) {
    nat_probe_->handle_datagram(now, source, datagram);
  }
  if (site_query_) site_query_->handle_datagram(source, datagram);
  PeerConnection* found = find_connection(source, datagram);
  if (found == nullptr) return;
  PeerConnection& connection = *found;
  const auto is_answer_to = [&](WebRtcStep step) {
    return !is_for_role && is_answer(datagram, step);
  };
  thread_local Bytes message;
  message.clear();
  if (!connection.is_open()) {
    if (!is_answer_to(connection.step)) return start_step(connection, connection.step, 0us, 0us);
    if (connection.step == WebRtcStep::ice_check) driver_.handle_ice_success(connection.id);
    start_step(connection, static_cast<WebRtcStep>(static_cast<int>(connection.step) + 1), 0us,
               now - connection.step_send_time);
    if (connection.is_open()) driver_.handle_open(connection.id);
  } else if (source.transport == Transport::tcp) {
    append_integer<std::uint16_t>(message, datagram.size());
    append_bytes(message, datagram);
    driver_.handle_message(connection.id, std::nullopt, message);
  } else if (is_for_role || is_answer_to(WebRtcStep::echo)) {
    append_bytes(message, is_for_role ? datagram : echo_request);
    if (transport_ == Transport::data_channel) {
      if (++connection.message_count % 2 == 0) {
        NodeProxy::send(connection.candidate,
                        write_webrtc_header(WebRtcStep::acknowledgement, false), {});
      }
      return driver_.handle_message(connection.id, std::nullopt, message);
    }
    const RtpPayload payload = connection.encoder.encode_datagram(message);
    driver_.handle_message(connection.id, payload.timestamp, payload.bytes);
  }
}

void BrowserModel::handle_timeout(TimePoint now) {
  driver_.set_time(now_ = now);
  if (nat_probe_) {
    const std::optional<NatBehavior> behavior = nat_probe_->handle_timeout(now);
    if (behavior) driver_.handle_nat_behavior(*behavior);
    if (behavior || nat_probe_->has_expired(now)) nat_probe_.reset();
  }
  if (site_query_) {
    const std::optional<std::uint16_t> port = site_query_->handle_timeout(now);
    if (port || site_query_->has_expired(now)) site_query_.reset();
    if (port) driver_.handle_site_port(*port);
  }
  NodeProxy::handle_timeout(now);
  driver_.check_connections();
  if (now < next_timeout_) return;
  next_timeout_ = now + check_interval;
  for (const auto& [key, pointer] : connections_) {
    PeerConnection& connection = *pointer;
    if (connection.candidate.transport == Transport::tcp && connection.is_open()) continue;
    if (now >= connection.step_time) send_step(connection);
    next_timeout_ = std::min(next_timeout_, connection.step_time);
  }
}

bool BrowserModel::has_open_connection(const Address& source) const {
  return std::ranges::any_of(connections_, [&](const auto& entry) {
    return entry.second->is_open() && entry.second->candidate == get_candidate(source);
  });
}

void BrowserModel::open_connection(wasm::ConnectionId id, const Address& peer,
                                   const std::optional<wasm::IntroductionRoute>& introduction) {
  keys_.try_emplace(id, peer, id);
  PeerConnection& connection = *(connections_[{peer, id}] = std::make_unique<PeerConnection>(
                                     PeerConnection{.id = id, .candidate = peer}));
  // After TCP's own handshake, TLS and the WebSocket upgrade take the last two steps.
  if (peer.transport == Transport::tcp) {
    return start_step(connection, WebRtcStep::key_exchange, 0us, sctp_retry_interval / 2);
  }
  start_step(connection, WebRtcStep::ice_check, connection_creation_duration, 0us);
  if (!introduction) return;
  connection.scheduler = introduction->scheduler;
  append_bytes(connection.introduction, write_webrtc_header(WebRtcStep::introduction, false));
  append_bytes(connection.introduction, introduction->token);
}

// A player's uplink has no rate limit, so its packets need not have their real sizes.
void BrowserModel::send_message(wasm::ConnectionId id, ByteView message) {
  const PeerConnection& connection = *connections_.at(keys_.at(id));
  if (is_superseded(connection)) return;
  const Address& peer = connection.candidate;
  if (peer.transport == Transport::tcp) {
    NodeProxy::send(peer, message.subspan(sizeof(std::uint16_t)), {});
  } else if (std::ranges::equal(message, echo_request)) {
    NodeProxy::send(peer, write_webrtc_header(WebRtcStep::echo, false), {});
  } else {
    NodeProxy::send({peer.ip, peer.port, transport_}, message, {});
  }
}

void BrowserModel::close_connection(wasm::ConnectionId id) {
  connections_.erase(keys_.at(id));
  keys_.erase(id);
}

BrowserModel::PeerConnection* BrowserModel::find_connection(const Address& source,
                                                            ByteView datagram) {
  const Address address = get_candidate(source);
  const bool is_setup_answer =
      source.transport == Transport::udp && !is_answer(datagram, WebRtcStep::echo);
  PeerConnection* found = nullptr;  // A replacement takes precedence.
  for (auto entry = connections_.lower_bound({{source.ip}, 0});
       entry != connections_.end() && entry->first.ip == source.get_ipv4(); ++entry) {
    PeerConnection& connection = *entry->second;
    // The node repeats its Finished together with an SCTP INIT, which the browser answers.
    const bool is_expected =
        connection.is_open()
            ? !is_setup_answer && !is_superseded(connection)
            : !source.is_browser() && (is_answer(datagram, connection.step) ||
                                       (connection.step == WebRtcStep::sctp_init &&
                                        is_answer(datagram, WebRtcStep::key_exchange)));
    if (connection.candidate == address && is_expected) found = &connection;
    if (connection.step == WebRtcStep::ice_check && !connection.introduction.empty() &&
        source.transport == Transport::udp && is_answer(datagram, WebRtcStep::reverse_check)) {
      connection.candidate = address;
      start_step(connection, WebRtcStep::ice_check, triggered_check_delay, 0us);
    }
  }
  return found;
}

bool BrowserModel::is_superseded(const PeerConnection& connection) const {
  const auto next = connections_.upper_bound({connection.candidate, connection.id});
  return next != connections_.end() &&
         next->first == ConnectionKey{connection.candidate, next->first.id} &&
         next->second->step > WebRtcStep::key_exchange;
}

void BrowserModel::start_step(PeerConnection& connection, WebRtcStep step, Duration delay,
                              Duration rtt) {
  connection.step = step;
  connection.step_time = now_ + delay;
  connection.retry_interval = step == WebRtcStep::sctp_init
                                  ? sctp_retry_interval
                                  : std::max(min_ice_retry_interval, 2 * rtt);
  next_timeout_ = std::min(next_timeout_, connection.step_time);
}

void BrowserModel::send_step(PeerConnection& connection) {
  NodeProxy::send(connection.candidate, write_webrtc_header(connection.step, false), {});
  if (connection.step == WebRtcStep::ice_check && !connection.introduction.empty()) {
    NodeProxy::send(connection.scheduler, connection.introduction, {});
  }
  connection.step_send_time = now_;
  connection.step_time =
      now_ + (connection.is_open() ? consent_interval : connection.retry_interval);
  if (!connection.is_open()) connection.retry_interval *= 2;
}

}  // namespace fogrelay::harness
