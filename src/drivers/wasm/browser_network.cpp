#include "drivers/wasm/browser_network.h"

#include <utility>

#include "transport/connection.h"
#include "wire/stripe_packet.h"

namespace fogrelay::wasm {
namespace {

constexpr std::size_t max_queued_count = 8;
constexpr Duration connect_timeout = 5s;
constexpr Duration min_stall_duration = 1500ms;
constexpr Duration min_attempt_interval = 1s;
// A restarted node still answers ICE checks, so only an echo shows that it has the connection.
constexpr Duration min_echo_delay = 200ms;
constexpr Duration echo_interval = 200ms;
constexpr Duration min_check_interval = 40ms;
constexpr Duration answer_timeout = 2s;  // Of a fog node, and the least of a WebSocket.
constexpr std::int64_t tcp_timeout_round_trip_count = 8;
// After the player's own outage, the old connection works at once. Chromium fails it at this time.
constexpr Duration max_server_silence = 15s;
constexpr Duration min_outage_duration = 1s;
// After a longer one, peers and NATs are likely to have dropped the connections.
constexpr Duration max_suspension = 20s;
constexpr Duration min_nat_behavior_lifetime = 30s;
constexpr Duration fog_idle_timeout = 5s;
constexpr Duration site_probe_idle_timeout = 5s;
constexpr Duration server_idle_timeout =
    10min;  // A new connection delays a repair by 4 round trips.

}  // namespace

void BrowserNetwork::send(const Address& destination, ByteView header, ByteView payload) {
  if (payload.empty() && try_query_site(destination, header)) return;
  PeerConnection& connection = open_if_absent(destination);
  connection.has_only_site_probes &= has_packet_type(header, PacketType::site_probe);
  if (connection.state == State::unreachable) {
    connection.activity_time = now_;
    return;
  }
  const bool is_framed = destination.transport == Transport::tcp;
  const auto size = static_cast<std::uint16_t>(header.size() + payload.size());
  Bytes message((is_framed ? sizeof(size) : 0) + size);
  if (is_framed) write_big_endian(message.data(), size);
  copy_bytes(payload, copy_bytes(header, message.data() + message.size() - size));
  connection.is_fog_node |= !is_framed && has_packet_type(message, PacketType::subscription_update);

  if (connection.state == State::open) {
    send_message(connection, message);
    if (!connection.replacement) return;
  }
  std::erase(connection.queued_messages, message);
  connection.queued_messages.push_back(std::move(message));
  if (connection.queued_messages.size() > max_queued_count)
    connection.queued_messages.erase(connection.queued_messages.begin());
}

bool BrowserNetwork::try_query_site(const Address& destination, ByteView datagram) {
  std::optional<SiteProbe> probe = parse_site_probe(datagram, PacketType::site_probe);
  if (!probe || !can_query_site_ || is_connected(destination)) return false;
  can_query_site_ = false;
  site_query_ = {destination, std::move(*probe)};
  host_.query_site(destination);
  return true;
}

void BrowserNetwork::handle_site_port(std::uint16_t port) {
  const std::optional<SiteQuery> query = std::exchange(site_query_, std::nullopt);
  if (!query) return;
  const SiteProbe reply{query->probe.nonce, query->probe.index, decode_site_port(port)};
  // A home outside the prefix table needs the scheduler's distances.
  if (!reply.site_id)
    return send_site_probe(*this, query->scheduler, PacketType::site_probe, query->probe);
  can_query_site_ = true;
  handle_datagram_(query->scheduler, encode_site_probe(PacketType::site_probe_reply, reply));
}

bool BrowserNetwork::is_connected(const Address& destination) const {
  const auto entry = connections_.find(destination);
  return entry != connections_.end() && entry->second->state == State::open;
}

bool BrowserNetwork::is_reachable(const Address& destination) const {
  const auto entry = connections_.find(destination);
  return entry != connections_.end() &&
         (entry->second->has_ice_succeeded || entry->second->state == State::open);
}

void BrowserNetwork::request_introduction(const Address& fog_node, const Address& scheduler,
                                          ByteView token) {
  // A silent node may have restarted, and the introduction permits a new socket.
  const auto entry = connections_.find(fog_node);
  if (entry != connections_.end() && entry->second->state == State::open &&
      get_peer_silence(*entry->second) >= answer_timeout) {
    close_connection(*entry->second);
  }
  open_if_absent(fog_node, IntroductionRoute{scheduler, token}).is_fog_node = true;
}

std::optional<NatBehavior> BrowserNetwork::detect_nat(const Address& edge,
                                                      const Address& scheduler) {
  // A device that moves to another network has an outage.
  if (nat_behavior_ ? outage_time_ > nat_probe_time_ + min_nat_behavior_lifetime
                    : now_ >= nat_probe_time_ + nat_probe_timeout) {
    nat_probe_time_ = now_;
    host_.probe_nat(edge, scheduler);
  }
  return nat_behavior_;
}

void BrowserNetwork::set_time(TimePoint now) {
  // After a pause, this precedes the messages that have waited for the page.
  if (now - receive_time_ >= min_outage_duration) outage_time_ = now;
  if (now - std::exchange(now_, now) < max_suspension) return;
  for (const auto& [peer, connection] : connections_) {
    if (connection->state <= State::open) connection->state = State::failed;
  }
  remove_expired();
}

void BrowserNetwork::handle_ice_success(ConnectionId id) {
  PeerConnection* connection = find_connection(id);
  if (connection == nullptr) return;
  connection->has_ice_succeeded = true;
  connection->rtt = std::min(connection->rtt, now_ - connection->start_time);
}

void BrowserNetwork::handle_open(ConnectionId id) {
  for (const auto& [peer, pointer] : connections_) {
    PeerConnection& connection = *pointer;
    if (!connection.replacement || connection.replacement->id != id) continue;
    host_.close_connection(std::exchange(connection.id, id));
    connection.start_time = connection.replacement->start_time;
    connection.replacement.reset();
    connection.unanswered_time.reset();
    connection.decoder = {};
  }
  PeerConnection* connection = find_connection(id);
  if (connection == nullptr) return;
  connection->state = State::open;
  connection->rtt =
      std::min(connection->rtt, (now_ - connection->start_time) / setup_round_trip_count);
  connection->activity_time = now_;
  const std::vector<Bytes> messages = std::exchange(connection->queued_messages, {});
  cancel_replacement(*connection);
  for (const Bytes& message : messages) send_message(*connection, message);
}

void BrowserNetwork::handle_failure(ConnectionId id) {
  if (PeerConnection* connection = find_connection(id)) connection->state = State::failed;
  remove_expired();
}

void BrowserNetwork::handle_message(ConnectionId id, std::optional<std::uint32_t> rtp_timestamp,
                                    ByteView message) {
  PeerConnection* connection = find_connection(id);
  if (connection == nullptr) return;
  connection->activity_time = now_;
  connection->unanswered_time.reset();
  cancel_replacement(*connection);
  receive_time_ = now_;
  if (connection->peer.transport != Transport::tcp) {
    const std::optional<ByteView> datagram =
        rtp_timestamp ? connection->decoder.decode_payload(*rtp_timestamp, message) : message;
    if (datagram && !datagram->empty() && datagram->size() <= max_datagram_size &&
        !std::ranges::equal(*datagram, echo_request)) {
      handle_datagram_(connection->peer, *datagram);
    }
    return;
  }
  while (message.size() >= sizeof(std::uint16_t)) {
    const std::size_t size = read_big_endian<std::uint16_t>(message.data());
    message = message.subspan(sizeof(std::uint16_t));
    if (size == 0 || size > std::min(message.size(), max_datagram_size)) return handle_failure(id);
    handle_datagram_(connection->peer, message.first(size));
    message = message.subspan(size);
  }
}

void BrowserNetwork::check_connections() {
  if (now_ < check_time_) return;
  check_time_ = now_ + min_check_interval;
  remove_expired();
  for (const auto& [peer, pointer] : connections_) {
    PeerConnection& connection = *pointer;
    if (peer.transport == Transport::tcp) continue;
    if (connection.state == State::open) {
      test_connection(connection);
    } else if (connection.state == State::connecting && connection.has_ice_succeeded &&
               now_ - connection.start_time >=
                   std::max(min_stall_duration, (setup_round_trip_count + 1) * connection.rtt)) {
      start_replacement(connection);  // The server may have restarted during the handshake.
    }
  }
}

void BrowserNetwork::test_connection(PeerConnection& connection) {
  const Duration silence = now_ - connection.unanswered_time.value_or(now_);
  const Duration echo_delay = std::max(min_echo_delay, connection.rtt * 3 / 2);
  if (silence < echo_delay) return;
  if (connection.replacement && now_ - connection.replacement->start_time >= connect_timeout) {
    cancel_replacement(connection);
  }
  if (silence >= 2 * echo_delay && connection.echo_time > connection.unanswered_time) {
    start_replacement(connection);
  }
  if (now_ - connection.echo_time >= echo_interval) {
    connection.echo_time = now_;
    host_.send_message(connection.id, echo_request);
  }
}

void BrowserNetwork::start_replacement(PeerConnection& connection) {
  // A fog node's NAT would refuse a new socket.
  if (connection.is_fog_node || connection.replacement) return;
  connection.replacement = {++last_id_, now_};
  host_.open_connection(last_id_, connection.peer, std::nullopt);
}

void BrowserNetwork::cancel_replacement(PeerConnection& connection) {
  if (!connection.replacement) return;
  host_.close_connection(connection.replacement->id);
  connection.replacement.reset();
  connection.queued_messages.clear();
}

void BrowserNetwork::remove_expired() {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const bool is_removable = close_if_expired(*entry->second);
    if (is_removable) connection_cache_ = {};
    entry = is_removable ? connections_.erase(entry) : std::next(entry);
  }
}

std::size_t BrowserNetwork::get_open_count() const {
  return std::ranges::count_if(
      connections_, [](const auto& entry) { return entry.second->state == State::open; });
}

BrowserNetwork::PeerConnection& BrowserNetwork::open_if_absent(
    const Address& peer, const std::optional<IntroductionRoute>& introduction) {
  const auto [entry, is_new] = connections_.try_emplace(peer);
  if (is_new) entry->second = std::make_unique<PeerConnection>();
  if (is_new || (introduction && entry->second->state == State::unreachable)) {
    *entry->second = {.id = ++last_id_,
                      .peer = peer,
                      .start_time = now_,
                      .is_introduced = introduction.has_value()};
    host_.open_connection(last_id_, peer, introduction);
  }
  return *entry->second;
}

BrowserNetwork::PeerConnection* BrowserNetwork::find_connection(ConnectionId id) {
  PeerConnection*& cached = connection_cache_.at(id % connection_cache_.size());
  if (cached == nullptr || cached->id != id) {
    const auto entry = std::ranges::find(
        connections_, id, [](const auto& candidate) { return candidate.second->id; });
    if (entry == connections_.end()) return nullptr;
    cached = entry->second.get();
  }
  return cached->state <= State::open ? cached : nullptr;
}

void BrowserNetwork::send_message(PeerConnection& connection, ByteView message) {
  connection.activity_time = now_;
  connection.unanswered_time = connection.unanswered_time.value_or(now_);
  host_.send_message(connection.id, message);
}

bool BrowserNetwork::close_if_expired(PeerConnection& connection) {
  if (connection.state == State::unreachable) {
    return now_ - connection.activity_time >= fog_idle_timeout;
  }
  if (!has_expired(connection)) return false;
  close_connection(connection);
  return !connection.is_introduced;
}

void BrowserNetwork::close_connection(PeerConnection& connection) {
  cancel_replacement(connection);
  host_.close_connection(connection.id);
  connection.state = State::unreachable;
  connection.activity_time = now_;
}

Duration BrowserNetwork::get_peer_silence(const PeerConnection& connection) const {
  return now_ - std::max(connection.unanswered_time.value_or(now_), outage_time_);
}

bool BrowserNetwork::has_expired(const PeerConnection& connection) const {
  if (connection.replacement && connection.state == State::connecting) {
    return now_ - connection.replacement->start_time >= connect_timeout;
  }
  if (connection.state != State::open) {
    return now_ - connection.start_time >=
           (connection.state == State::failed ? min_attempt_interval : connect_timeout);
  }
  const Duration silence = now_ - connection.unanswered_time.value_or(now_);
  const Duration idle_duration = now_ - connection.activity_time;
  if (connection.is_fog_node) {
    // Closing loses the stripes of the node's subscriptions, which outlast its own short outage. A
    // congested downlink can also drop a node's few packets for longer than answer_timeout.
    return get_peer_silence(connection) >= fog_idle_timeout || idle_duration >= fog_idle_timeout;
  }
  if (connection.has_only_site_probes) return idle_duration >= site_probe_idle_timeout;
  const Duration max_silence =
      connection.peer.transport == Transport::tcp
          ? std::max(answer_timeout, tcp_timeout_round_trip_count * connection.rtt)
          : max_server_silence;
  return silence >= max_silence || idle_duration >= server_idle_timeout;
}

}  // namespace fogrelay::wasm
