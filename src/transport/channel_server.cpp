#include "transport/channel_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "base/map_lookup.h"
#include "wire/fog_token.h"

namespace fogrelay::inline transport {
namespace {

using namespace channel_packet;

constexpr Duration max_ignored_pause = 1s;
constexpr double handshake_burst_seconds = 0.25;
constexpr double max_renewal_rate = 2'000;  // Tokens verified per second on open channels.
constexpr std::size_t failure_bucket_count = 1024;
constexpr double max_failure_rate = 20;  // Failed handshakes per second and source.
// New viewers' key exchanges per second that are not deferred: 1% of a core. A busy host may starve
// the other thread.
constexpr double max_undeferred_rate = 100;
constexpr std::size_t max_deferred_count = 8;  // Packets per exchange. No credential has more.

TokenBucket make_rate_limit(double rate) { return {rate, rate * handshake_burst_seconds}; }

}  // namespace

ChannelServer::ChannelServer(const ServerConfig& config, ChannelServerOptions options,
                             Network& network, ChannelListener& listener, Random& random,
                             DatagramDeferrer defer_datagram)
    : config_(config),
      options_(options),
      defer_datagram_(std::move(defer_datagram)),
      network_(network),
      listener_(listener),
      handshake_(random.generate_key<Key256>()),
      source_hash_key_(random.generate_key<Key128>()),
      handshake_limits_{make_rate_limit(options.max_handshake_rate),
                        make_rate_limit(options.max_handshake_rate)},
      undeferred_limit_(make_rate_limit(max_undeferred_rate)),
      renewal_limit_(make_rate_limit(max_renewal_rate)),
      failure_limits_(failure_bucket_count, TokenBucket{max_failure_rate, max_failure_rate}),
      account_failure_limits_(failure_limits_) {
  // Only address space until it is used. Growing would stall the server in the middle of a surge.
  if (options.accepts_clients) channels_.reserve(options.max_peer_count);
}

void ChannelServer::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (datagram.size() < prefix_size) return;
  switch (static_cast<PacketType>(datagram[0])) {
    case PacketType::hello:
      return handle_hello(now, source, datagram);
    case PacketType::connect:
      return handle_sealed(now, source, datagram, connect_header_size);
    case PacketType::sealed:
    case PacketType::priority_sealed:
    case PacketType::path_response:
      return handle_sealed(now, source, datagram, sealed_header_size);
    case PacketType::version_1_hello:
    case PacketType::version_1_connect:
      return refuse_old_protocol(now, source, datagram);
    default:
      return;
  }
}

void ChannelServer::send_message(PeerIndex peer, ByteView message) {
  Channel& channel = channels_[peer];
  if (channel.state != State::open) return;
  network_.trace_message(Direction::sent, channel.peer.address, message);
  send_reply(channel, message);
}

void ChannelServer::send_reply(Channel& channel, ByteView message) {
  const Peer& peer = channel.peer;
  const ReplyPrefix prefix{static_cast<std::uint8_t>(PacketType::sealed_reply),
                           channel.credential_serial};
  const std::uint64_t counter = channel.send_counter++;
  if (reply_header_size + message.size() + noise::mac_size > peer.datagram_limit)
    return report_invariant_failure("a server's message fits into a datagram");
  if (reply_sink_ != nullptr && peer.can_send_in_background())
    return reply_sink_->add_reply(peer, prefix, counter, message);
  network_.send(peer.address, seal_packet(peer.keys.server_key, prefix, counter, message), {});
}

void ChannelServer::close_channel(TimePoint now, PeerIndex peer) {
  Channel& channel = channels_[peer];
  const State state = std::exchange(channel.state, State::closed);
  if (state == State::closed) return;
  discard_reassembly(peer);
  held_messages_.erase(peer);
  indices_by_id_.remove_key(channel.id);
  if (const TimePoint expiry = channel.cookie_time + cookie_lifetime; now <= expiry) {
    retired_ids_.emplace(channel.id, Bytes{});
    retired_id_expiries_.emplace_back(expiry, channel.id);
  }
  if (state == State::open) {
    indices_by_address_.remove_key(channel.peer.address);
    listener_.handle_close(now, peer);
  }
  channel.peer.keys = {};
  free_indices_.push_back(peer);
}

void ChannelServer::set_revoked_viewers(std::set<std::uint64_t> ids) {
  // A restored account must get a reset on its closed channel. The others are denied again.
  if (!std::ranges::includes(ids, revoked_viewer_ids_)) {
    for (auto& [id, denial_body] : retired_ids_) {
      if (!denial_body.empty() && DenialCause{denial_body[0]} == DenialCause::revoked_account)
        denial_body.clear();
    }
  }
  revoked_viewer_ids_ = std::move(ids);
}

void ChannelServer::deny_channel(TimePoint now, PeerIndex peer, DenialCause cause) {
  close_with_denial(now, peer, {cause, channels_[peer].peer.id});
}

void ChannelServer::close_with_denial(TimePoint now, PeerIndex peer, const Denial& denial) {
  const Channel& channel = channels_[peer];
  Bytes body(1 + sizeof(Key128), static_cast<std::uint8_t>(denial.cause));
  copy_bytes(compute_denial_mac(channel.peer.keys, body[0]), &body[1]);
  record_denial(now, channel.peer.address, denial);
  send_stateless_reject(channel.peer.address, channel.id, body);
  close_channel(now, peer);
  // Each further packet of the client gets the denial again.
  if (retired_ids_.insert_or_assign(channel.id, std::move(body)).second) {
    retired_id_expiries_.emplace_back(now + cookie_lifetime, channel.id);
  }
}

void ChannelServer::request_token(TimePoint now, PeerIndex peer) {
  const Peer& viewer = channels_[peer].peer;
  lease_refusals_.add_viewer(viewer, now + cookie_lifetime);
  send_stateless_reject(viewer.address, channels_[peer].id, {});
  close_channel(now, peer);
}

void ChannelServer::enforce_access(TimePoint now, PeerIndex peer) {
  Channel& channel = channels_[peer];
  if (channel.state != State::open) return;
  channel.peer.is_provisional &= *config_.is_catching_up;
  if (channel.peer.is_provisional) return;
  const PeerRole role = channel.peer.role;
  const KeyPhase& phase = config_.keys->get_phase();
  if (is_revoked(role, channel.peer.id)) {
    deny_channel(now, peer, DenialCause::revoked_account);
  } else if (role != PeerRole::viewer &&
             channel.peer.token_generation <
                 (role == PeerRole::fog ? phase.first_fog : phase.first_accepted)) {
    close_channel(now, peer);
  }
}

void ChannelServer::handle_resume(TimePoint now, Duration pause_duration) {
  if (pause_duration <= max_ignored_pause) return;
  for (Channel& channel : channels_) {
    channel.receive_time = std::max(channel.receive_time, now - options_.idle_timeout / 2);
  }
}

void ChannelServer::close_idle_channels(TimePoint now) {
  for (PeerIndex peer = 0; peer < channels_.size(); ++peer) {
    const Duration timeout =
        channels_[peer].state == State::open ? options_.idle_timeout : cookie_lifetime;
    if (now - channels_[peer].receive_time > timeout) close_channel(now, peer);
    enforce_access(now, peer);
  }
  for (; !retired_id_expiries_.empty() && retired_id_expiries_.front().first < now;
       retired_id_expiries_.pop_front()) {
    retired_ids_.erase(retired_id_expiries_.front().second);
  }
  lease_refusals_.remove_expired(now);
  std::erase_if(pending_exchanges_, [now](const auto& entry) {
    return now - entry.second->cookie_time > cookie_lifetime;
  });
  handshake_.erase_expired_keys(now);
  denials_.remove_expired(now);
}

void ChannelServer::collect_metrics(std::string_view role_name, MetricSink& sink) const {
  denials_.collect_metrics(role_name, sink);
  sink.add_count(fmt::format("{}_refused_token_renewals_total", role_name),
                 "Invalid tokens presented on open channels.", refused_renewal_count_);
  sink.add_count(fmt::format("{}_address_migrations_total", role_name),
                 "Channels that moved to a new client address.", migration_count_);
}

void ChannelServer::handle_hello(TimePoint now, const Address& source, ByteView datagram) {
  if (datagram.size() < hello_size) return;
  const std::uint64_t nonce = read_identifier(datagram);
  if (options_.sends_probes) {
    network_.send_from_alternate_port(source, make_prefix(PacketType::probe, nonce));
  }
  network_.send(source, make_prefix(PacketType::cookie, nonce),
                handshake_.write_first_message(now, source));
}

// A node of version 1 reports only the denial of a connect packet, so it first gets a cookie.
void ChannelServer::refuse_old_protocol(TimePoint now, const Address& source, ByteView datagram) {
  if (datagram.size() < prefix_size + sizeof(ServerHandshake::CookiePayload)) return;
  if (has_packet_type(datagram, PacketType::version_1_hello)) {
    network_.send(source, make_prefix(PacketType::version_1_cookie, read_identifier(datagram)),
                  handshake_.issue_cookie(now, source));
  } else if (handshake_.verify_cookie(now, source, datagram.subspan(1, cookie_size))) {
    record_denial(now, source, {DenialCause::old_protocol});
    const auto type = static_cast<std::uint8_t>(PacketType::version_1_denial);
    network_.send(source, {&type, 1}, datagram.last(8));
  }
}

void ChannelServer::handle_sealed(TimePoint now, const Address& source, ByteView datagram,
                                  std::size_t header_size) {
  if (datagram.size() < header_size + noise::mac_size) return;
  const bool is_connect = has_packet_type(datagram, PacketType::connect);
  const ConnectionId id = read_identifier(datagram);
  std::optional<PeerIndex> peer;
  if (const auto known_peer = indices_by_id_.find_index(id)) {
    peer = known_peer;
  } else if (const auto retired = retired_ids_.find(id); retired != retired_ids_.end()) {
    send_stateless_reject(source, id, retired->second);
  } else if (is_connect) {
    peer = accept_handshake(now, source, datagram);
  } else {
    send_stateless_reject(source, id);
  }
  if (!peer) return;

  if (const auto packet = open_packet(channels_[*peer].peer.keys.client_key, datagram, header_size))
    handle_plaintext(now, *peer, source, static_cast<PacketType>(datagram[0]), header_size,
                     *packet);
}

void ChannelServer::handle_opened(TimePoint now, const Address& source,
                                  const OpenedMessage& message) {
  const Channel& channel = channels_[message.peer];
  if (channel.state != State::open || channel.id != message.id) return;
  handle_plaintext(now, message.peer, source, PacketType::sealed, sealed_header_size,
                   message.packet);
}

void ChannelServer::handle_plaintext(TimePoint now, PeerIndex peer, const Address& source,
                                     PacketType type, std::size_t header_size,
                                     const OpenedPacket& packet) {
  Channel& channel = channels_[peer];
  if (packet.plaintext.empty()) return close_channel(now, peer);
  if (source != channel.peer.address) {
    return validate_path(now, peer, source, type,
                         header_size + packet.plaintext.size() + noise::mac_size, packet);
  }
  if (!channel.replay_window.accept_counter(packet.counter)) return;
  if (type == PacketType::connect) {
    handle_fragment(now, peer, packet.plaintext);
  } else if (type == PacketType::sealed ||
             (type == PacketType::priority_sealed && channel.peer.role == PeerRole::fog)) {
    deliver_message(now, peer, packet.plaintext);
  }
}

std::optional<PeerIndex> ChannelServer::accept_handshake(TimePoint now, const Address& source,
                                                         ByteView datagram) {
  const ConnectionId id = read_identifier(datagram);
  const auto cookie_time = handshake_.verify_cookie(now, source, datagram.subspan(1, cookie_size));
  if (!cookie_time) {
    send_stateless_reject(source, id);
    return std::nullopt;
  }
  const auto deny_handshake = [&](DenialCause cause) {
    record_denial(now, source, {cause});
    send_stateless_reject(source, id,
                          std::array{static_cast<std::uint8_t>(cause), protocol_version});
    return std::nullopt;
  };
  if (!has_current_version(datagram)) return deny_handshake(DenialCause::old_protocol);
  const std::shared_ptr<Exchange> exchange =
      pending_exchanges_.contains(id) ? resume_exchange(source, datagram)
                                      : start_exchange(now, source, datagram, *cookie_time);
  if (!exchange) return std::nullopt;
  const auto role = read_peer_role(datagram);
  if (!exchange->result) {
    return deny_handshake(is_lease_key_id(datagram.subspan(lease_key_id_offset))
                              ? DenialCause::invalid_lease
                              : DenialCause::wrong_server_key);
  }
  const auto& [keys, generation] = *exchange->result;
  // Only the packet's own MAC authenticates the role.
  if (!open_packet(keys.client_key, datagram, connect_header_size)) return std::nullopt;
  if (config_.log_channel_keys) config_.log_channel_keys(id, keys.client_key, keys.server_key);
  const PeerIndex peer =
      add_channel({.peer = {{source, network_.get_datagram_limit(source)}, {}, role, keys},
                   .id = id,
                   .state = State::authenticating,
                   .cookie_time = *cookie_time,
                   .receive_time = now,
                   .announcer = KeyAnnouncer{generation}});
  (void)get_reassembly(now, peer);  // Its limit also bounds the unauthenticated channels.
  return peer;
}

std::shared_ptr<ChannelServer::Exchange> ChannelServer::start_exchange(TimePoint now,
                                                                       const Address& source,
                                                                       ByteView datagram,
                                                                       TimePoint cookie_time) {
  // The role is in the clear, so a surge of viewers cannot use up the handshakes of fog nodes.
  const bool is_viewer = is_viewer_connect(datagram);
  TokenBucket& failure_limit = get_failure_limit(source);
  if (failure_limit.get_token_count(now) < 1 ||
      indices_by_id_.get_size() + pending_exchanges_.size() >= options_.max_peer_count ||
      !handshake_limits_[is_viewer ? 0 : 1].try_consume_tokens(now, 1)) {
    return {};
  }
  noise::Response response{};
  copy_bytes(datagram.subspan(1 + cookie_size, response.size()), response.data());
  const ByteView key_id = datagram.subspan(lease_key_id_offset, sizeof(Key128));
  const ByteView header = datagram.first(connect_header_size - counter_size);
  auto exchange = std::make_shared<Exchange>();
  exchange->cookie_time = cookie_time;
  exchange->header.assign(header.begin(), header.end());
  const auto task = [exchange, compute_keys = handshake_.prepare_exchange(
                                   cookie_time, source, response, key_id, *config_.keys)] {
    exchange->result = compute_keys();
    exchange->has_ended = true;
  };
  // A viewer with a lease is admitted, and may be leaving a failed edge.
  if (!defer_datagram_ || !is_viewer || is_lease_key_id(key_id) ||
      undeferred_limit_.try_consume_tokens(now, 1)) {
    task();
  } else if (defer_datagram_(source, datagram, task)) {
    pending_exchanges_[read_identifier(datagram)] = std::exchange(exchange, nullptr);
  } else {
    return {};
  }
  // A handshake counts as failed until its channel opens.
  failure_limit.consume_tokens(now, 1);
  return exchange;
}

std::shared_ptr<ChannelServer::Exchange> ChannelServer::resume_exchange(const Address& source,
                                                                        ByteView datagram) {
  const auto entry = pending_exchanges_.find(read_identifier(datagram));
  Exchange& pending = *entry->second;
  if (!std::ranges::equal(datagram.first(pending.header.size()), pending.header)) return {};
  if (pending.has_ended) return std::move(pending_exchanges_.extract(entry).mapped());
  if (pending.deferred_count++ < max_deferred_count) defer_datagram_(source, datagram, [] {});
  return {};
}

PeerIndex ChannelServer::add_channel(const Channel& channel) {
  if (free_indices_.empty()) {
    free_indices_.push_back(static_cast<PeerIndex>(channels_.size()));
    channels_.emplace_back();
  }
  const PeerIndex peer = free_indices_.back();
  free_indices_.pop_back();
  channels_[peer] = channel;
  indices_by_id_.add_index(peer);
  return peer;
}

void ChannelServer::handle_fragment(TimePoint now, PeerIndex peer, ByteView plaintext) {
  Channel& channel = channels_[peer];
  const std::optional<CredentialFragment> fragment = parse_credential_fragment(plaintext);
  if (!fragment) return;
  const bool was_open = channel.state == State::open;
  const std::uint64_t send_counter = channel.send_counter;
  if (fragment->serial == static_cast<std::uint8_t>(channel.credential_serial + 1)) {
    Reassembly& reassembly = get_reassembly(now, peer);
    reassembly.assembler.add_fragment(*fragment);
    if (!was_open && !fragment->message.empty()) {
      reassembly.message.assign(fragment->message.begin(), fragment->message.end());
    }
    if (reassembly.assembler.is_complete()) {
      const Reassembly complete = std::move(reassembly);
      discard_reassembly(peer);
      if (was_open) {
        renew_access(now, channel, complete.assembler.get_credential());
      } else {
        open_channel(now, peer, complete.assembler.get_credential());
        deliver_message(now, peer, complete.message);
      }
    }
  }
  if (was_open) deliver_message(now, peer, fragment->message);
  // The client repeats its credential until it gets a reply, and some messages have none.
  if (channel.state == State::open && channel.send_counter == send_counter &&
      !fragment->message.empty()) {
    send_reply(channel, {});
  }
}

ChannelServer::Reassembly& ChannelServer::get_reassembly(TimePoint now, PeerIndex peer) {
  if (const auto* position = find_value(reassemblies_by_peer_, peer)) return **position;
  if (reassemblies_.size() >= options_.max_reassembly_count) {
    const PeerIndex oldest = reassemblies_.front().peer;
    discard_reassembly(oldest);
    if (channels_[oldest].state == State::authenticating) close_channel(now, oldest);
  }
  reassemblies_by_peer_[peer] = reassemblies_.insert(reassemblies_.end(), Reassembly{.peer = peer});
  return reassemblies_.back();
}

void ChannelServer::discard_reassembly(PeerIndex peer) {
  if (const auto* position = find_value(reassemblies_by_peer_, peer))
    reassemblies_.erase(*position);
  reassemblies_by_peer_.erase(peer);
}

Authentication ChannelServer::authenticate_client(TimePoint now, PeerRole role,
                                                  const Credential& credential) const {
  if (!options_.accepts_clients && role != PeerRole::server) {
    return Denial{DenialCause::wrong_audience};
  }
  Authentication authentication = authenticate_peer(config_, now, role, credential);
  const auto* principal = std::get_if<Principal>(&authentication);
  if (principal == nullptr) return authentication;
  // A server that is catching up may have missed the restoration.
  if (is_revoked(role, principal->id) && !*config_.is_catching_up)
    return Denial{DenialCause::revoked_account, principal->id};
  if (lease_refusals_.is_refused(*principal)) return Denial{DenialCause::invalid_lease};
  return authentication;
}

void ChannelServer::open_channel(TimePoint now, PeerIndex peer, const Credential& credential) {
  Channel& channel = channels_[peer];
  const Address& address = channel.peer.address;
  if (const auto other = indices_by_address_.find_index(address);
      other && channels_[*other].cookie_time > channel.cookie_time) {
    return close_channel(now, peer);  // A delayed packet of the client's earlier attempt.
  }
  const Authentication authentication = authenticate_client(now, channel.peer.role, credential);
  if (const auto* denial = std::get_if<Denial>(&authentication)) {
    // Viewers whose tokens have expired keep retrying, and may share an address with valid ones.
    if (denial->viewer_id &&
        account_failure_limits_[*denial->viewer_id % failure_bucket_count].try_consume_tokens(now,
                                                                                              1)) {
      get_failure_limit(address).consume_tokens(now, -1);
    }
    return close_with_denial(now, peer, *denial);
  }
  get_failure_limit(address).consume_tokens(now, -1);
  denials_.record_acceptance(address);
  bind_address(now, peer, address);
  static_cast<Principal&>(channel.peer) = std::get<Principal>(authentication);
  channel.credential_serial = credential.serial;
  channel.peer.is_provisional = channel.peer.role == PeerRole::viewer && *config_.is_catching_up;
  channel.state = State::open;
  channel.receive_time = now;
  listener_.handle_open(now, peer);
}

// An invalid token ends no session. It only leaves the principal as it is.
void ChannelServer::renew_access(TimePoint now, Channel& channel, const Credential& credential) {
  // The client repeats a credential that is not acknowledged.
  if (channel.peer.role == PeerRole::viewer && !renewal_limit_.try_consume_tokens(now, 1)) return;
  channel.credential_serial = credential.serial;
  const Authentication authentication =
      authenticate_peer(config_, now, channel.peer.role, credential);
  const auto* principal = std::get_if<Principal>(&authentication);
  if (principal != nullptr && principal->id == channel.peer.id) {
    renew_principal(channel.peer, *principal);
  } else {
    ++refused_renewal_count_;
  }
}

// Until `source` is validated its messages are discarded, and their counters stay unused.
void ChannelServer::validate_path(TimePoint now, PeerIndex peer, const Address& source,
                                  PacketType type, std::size_t datagram_size,
                                  const OpenedPacket& packet) {
  Channel& channel = channels_[peer];
  // A replay, or a delayed packet from the previous address.
  if (packet.counter <= channel.replay_window.get_highest_counter()) return;
  if (channel.state != State::open) return send_stateless_reject(source, channel.id);
  const auto challenge =
      handshake_.make_path_challenge(channel.id, channel.migration_count, source);
  if (type != PacketType::path_response) {
    if (datagram_size < path_challenge_size) return;
    std::array<std::uint8_t, challenge_size + address_size> body{};
    std::copy_n(source.to_bytes().begin(), address_size, copy_bytes(challenge, body.data()));
    network_.send(source, make_prefix(PacketType::path_challenge, channel.id), body);
  } else if (are_secrets_equal(packet.plaintext, challenge) &&
             channel.replay_window.accept_counter(packet.counter)) {
    indices_by_address_.remove_key(channel.peer.address);
    bind_address(now, peer, source);
    ++channel.migration_count;
    ++migration_count_;
  }
}

void ChannelServer::bind_address(TimePoint now, PeerIndex peer, const Address& address) {
  if (const auto other = indices_by_address_.find_index(address)) close_channel(now, *other);
  channels_[peer].peer.address = address;
  channels_[peer].peer.datagram_limit = network_.get_datagram_limit(address);
  indices_by_address_.add_index(peer);
}

void ChannelServer::deliver_message(TimePoint now, PeerIndex peer, ByteView message) {
  Channel& channel = channels_[peer];
  if (channel.peer.is_provisional) enforce_access(now, peer);
  if (channel.state != State::open || message.empty()) return;
  channel.receive_time = now;
  if (is_key_message(message)) return handle_key_message(now, peer, message);
  if (channel.peer.role != PeerRole::server && channel.announcer.needs_update(*config_.keys)) {
    send_key_update(channel);
    if (channel.announcer.lacks_active_key(*config_.keys)) {
      return held_messages_[peer].assign(message.begin(), message.end());
    }
  }
  network_.trace_message(Direction::received, channel.peer.address, message);
  listener_.handle_message(now, peer, message);
}

void ChannelServer::handle_key_message(TimePoint now, PeerIndex peer, ByteView bytes) {
  Channel& channel = channels_[peer];
  const std::optional<KeyMessage> message = decode_key_message(bytes);
  const auto* report = message ? std::get_if<KeyReport>(&*message) : nullptr;
  if (report == nullptr) return;
  if (channel.announcer.handle_report(*config_.keys, *report)) {
    send_key_update(channel);
  } else if (!channel.announcer.lacks_active_key(*config_.keys)) {
    if (const auto held = held_messages_.extract(peer)) deliver_message(now, peer, held.mapped());
  }
}

void ChannelServer::send_key_update(Channel& channel) {
  KeyUpdate update = channel.announcer.make_update(*config_.keys);
  if (FogTokenRenewal* renewal = channel.peer.fog_renewal.get();
      renewal != nullptr && channel.peer.token_generation < update.active_generation) {
    // A node that never confirms the update costs only one signature check.
    if (std::exchange(renewal->generation, update.active_generation) != update.active_generation) {
      renewal->sealed_token = seal_renewed_fog_token(*config_.keys, renewal->presented_token);
    }
    update.sealed_fog_token = renewal->sealed_token;
  }
  send_reply(channel, encode_key_message(update));
}

void ChannelServer::record_denial(TimePoint now, const Address& source, const Denial& denial) {
  denials_.record_denial(now, source, denial.cause);
  if (config_.report_denial) config_.report_denial(now, source, denial);
}

void ChannelServer::send_stateless_reject(const Address& destination, ConnectionId id,
                                          ByteView denial_body) {
  const PacketType type = denial_body.empty() ? PacketType::reset : PacketType::denial;
  network_.send(destination, make_prefix(type, id), denial_body);
}

TokenBucket& ChannelServer::get_failure_limit(const Address& source) {
  // One IPv6 host controls a whole /64 prefix.
  const ByteView host = ByteView{source.ip}.first(source.is_ipv4() ? 16 : 8);
  return failure_limits_[compute_short_mac(source_hash_key_, host) % failure_bucket_count];
}

}  // namespace fogrelay::inline transport
