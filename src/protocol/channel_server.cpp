#include <sodium.h>

#include <algorithm>
#include <utility>

#include "protocol/channel_packet.h"
#include "protocol/credentials.h"

namespace fogrelay {
namespace {

using namespace channel_packet;

constexpr Duration cookie_lifetime = 10s;
constexpr Duration max_sweep_gap = 2s;
constexpr double handshake_burst_seconds = 0.25;
constexpr std::size_t failure_bucket_count = 1024;
constexpr double max_failure_rate = 20;  // Failed handshakes per second and source.

void send_quote(Network& network, const Address& source, PacketType type, ByteView datagram) {
  const auto type_byte = static_cast<std::uint8_t>(type);
  network.send(source, {&type_byte, 1}, datagram.last(8));
}

TokenBucket make_handshake_limit(const ChannelServerOptions& options) {
  return {options.max_handshake_rate, options.max_handshake_rate * handshake_burst_seconds};
}

}  // namespace

ChannelServer::ChannelServer(const ServerConfig& config, ChannelServerOptions options,
                             Network& network, ChannelListener& listener, Random& random)
    : config_(config),
      options_(options),
      network_(network),
      listener_(listener),
      secret_key_(derive_server_secret_key(config.cluster_secret)),
      cookie_key_(random.generate_key<Key256>()),
      handshake_limits_{make_handshake_limit(options), make_handshake_limit(options)},
      failure_limits_(failure_bucket_count, TokenBucket{max_failure_rate, max_failure_rate}) {
  // Only address space until it is used. Growing would stall the server in the middle of a surge.
  if (options.accepts_homes) channels_.reserve(options.max_peer_count);
}

void ChannelServer::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (has_packet_type(datagram, PacketType::sealed)) {
    if (datagram.size() >= sealed_header_size + mac_size) handle_sealed(now, source, datagram);
  } else if (has_packet_type(datagram, PacketType::connect)) {
    if (datagram.size() >= connect_header_size + mac_size) handle_connect(now, source, datagram);
  } else if (has_packet_type(datagram, PacketType::hello)) {
    if (datagram.size() >= hello_size) handle_hello(now, source, datagram);
  }
}

void ChannelServer::send_message(PeerIndex peer, ByteView message) {
  Channel& channel = channels_[peer];
  if (!channel.is_open) return;
  network_.trace_message(Direction::sent, channel.peer.address, message);
  send_sealed(network_, channel.peer.address, channel.peer.keys, Sender::server,
              make_sealed_header(++channel.send_counter), message);
}

void ChannelServer::close_channel(TimePoint now, PeerIndex peer) {
  Channel& channel = channels_[peer];
  if (!channel.is_open) return;
  channel.is_open = false;
  indices_.erase(channel.peer.address);
  listener_.handle_close(now, peer);
  free_indices_.push_back(peer);
}

void ChannelServer::close_idle_channels(TimePoint now) {
  const bool was_paused = now - std::exchange(sweep_time_, now) > max_sweep_gap;
  for (PeerIndex peer = 0; peer < channels_.size(); ++peer) {
    TimePoint& receive_time = channels_[peer].receive_time;
    if (was_paused) receive_time = std::max(receive_time, now - options_.idle_timeout / 2);
    if (now - receive_time > options_.idle_timeout) close_channel(now, peer);
  }
}

void ChannelServer::handle_hello(TimePoint now, const Address& source, ByteView datagram) {
  std::array<std::uint8_t, cookie_packet_size> reply{static_cast<std::uint8_t>(PacketType::cookie)};
  std::uint8_t* cursor = std::ranges::copy(datagram.subspan(1, 8), &reply[1]).out;
  const auto time = static_cast<std::uint64_t>(now.time_since_epoch().count());
  cursor = std::ranges::copy(make_cookie(time, source), cursor).out;
  std::copy_n(source.to_bytes().begin(), 18, cursor);
  if (options_.sends_probes) {
    std::array<std::uint8_t, quote_packet_size> probe{static_cast<std::uint8_t>(PacketType::probe)};
    std::ranges::copy(datagram.subspan(1, 8), &probe[1]);
    network_.send_from_alternate_port(source, probe);
  }
  network_.send(source, reply, {});
}

void ChannelServer::handle_connect(TimePoint now, const Address& source, ByteView datagram) {
  const ByteView cookie = datagram.subspan(1, cookie_size);
  const ByteView public_key = datagram.subspan(1 + cookie_size, 32);
  const auto cookie_time = read_big_endian<std::uint64_t>(cookie.data());
  if (!are_secrets_equal(cookie, make_cookie(cookie_time, source)) ||
      now.time_since_epoch() - Duration{cookie_time} > cookie_lifetime) {
    send_quote(network_, source, PacketType::reset, datagram);
    return;
  }
  const auto get_credential_size = [](ByteView plaintext) -> std::size_t {
    return plaintext.size() < 2 ? 2 : 2 + read_big_endian<std::uint16_t>(plaintext.data());
  };

  const auto existing = indices_.find(source);
  if (existing != indices_.end() && cookie_time <= channels_[existing->second].cookie_time) {
    Channel& channel = channels_[existing->second];
    const auto plaintext = open_sealed(datagram, connect_header_size, channel.peer.keys,
                                       Sender::client, channel.replay_window);
    if (plaintext && get_credential_size(*plaintext) < plaintext->size()) {
      deliver_message(now, existing->second, plaintext->subspan(get_credential_size(*plaintext)));
    }
    return;
  }

  // The role is in the clear, so a surge of viewers cannot use up the handshakes of fog nodes.
  const auto role = static_cast<PeerRole>(datagram[role_offset]);
  TokenBucket& handshake_limit = handshake_limits_[role == PeerRole::viewer ? 0 : 1];
  TokenBucket& failure_limit = get_failure_limit(source);
  if (failure_limit.get_token_count(now) < 1 || indices_.size() >= options_.max_peer_count ||
      !handshake_limit.try_consume_tokens(now, 1)) {
    return;
  }
  Channel channel{.peer = {.address = source, .role = role},
                  .is_open = true,
                  .cookie_time = cookie_time,
                  // Starting at the clock keeps nonces unique if a replayed connect reopens it.
                  .send_counter = static_cast<std::uint64_t>(now.time_since_epoch().count()),
                  .receive_time = now};
  Key256 shared_secret{};
  std::optional<ByteView> plaintext;
  if (crypto_scalarmult(shared_secret.data(), secret_key_.data(), public_key.data()) == 0) {
    channel.peer.keys = derive_channel_keys(shared_secret, cookie, public_key);
    plaintext = open_sealed(datagram, connect_header_size, channel.peer.keys, Sender::client,
                            channel.replay_window);
  }
  std::optional<std::uint64_t> id;
  if (plaintext && get_credential_size(*plaintext) <= plaintext->size()) {
    const ByteView token = plaintext->first(get_credential_size(*plaintext)).subspan(2);
    id = authenticate_peer(now, role, to_string_view(token));
  }
  if (!id || !plaintext) {
    failure_limit.consume_tokens(now, 1);
    ++denied_count_;
    send_quote(network_, source, PacketType::denial, datagram);
    return;
  }
  channel.peer.id = *id;

  if (existing != indices_.end()) close_channel(now, existing->second);
  if (free_indices_.empty()) {
    free_indices_.push_back(static_cast<PeerIndex>(channels_.size()));
    channels_.emplace_back();
  }
  const PeerIndex peer = free_indices_.back();
  free_indices_.pop_back();
  channels_[peer] = channel;
  indices_.emplace(source, peer);
  listener_.handle_open(now, peer);
  const ByteView message = plaintext->subspan(get_credential_size(*plaintext));
  if (!message.empty() && channels_[peer].is_open) deliver_message(now, peer, message);
}

void ChannelServer::handle_sealed(TimePoint now, const Address& source, ByteView datagram) {
  const auto entry = indices_.find(source);
  if (entry == indices_.end()) {
    send_quote(network_, source, PacketType::reset, datagram);
    return;
  }
  Channel& channel = channels_[entry->second];
  const auto message = open_sealed(datagram, sealed_header_size, channel.peer.keys, Sender::client,
                                   channel.replay_window);
  if (!message) return;
  if (message->empty()) {
    close_channel(now, entry->second);
  } else {
    deliver_message(now, entry->second, *message);
  }
}

void ChannelServer::deliver_message(TimePoint now, PeerIndex peer, ByteView message) {
  channels_[peer].receive_time = now;
  network_.trace_message(Direction::received, channels_[peer].peer.address, message);
  listener_.handle_message(now, peer, message);
}

std::array<std::uint8_t, 24> ChannelServer::make_cookie(std::uint64_t time,
                                                        const Address& source) const {
  std::array<std::uint8_t, cookie_size> cookie{};
  write_big_endian(cookie.data(), time);
  const Key256 mac = derive_key(cookie_key_, "cookie", {to_big_endian(time), source.to_bytes()});
  std::ranges::copy(truncate_key(mac), &cookie[8]);
  return cookie;
}

std::optional<std::uint64_t> ChannelServer::authenticate_peer(TimePoint now, PeerRole role,
                                                              std::string_view token) const {
  const Key256& secret = config_.cluster_secret;
  const auto matches = [&](const std::string& expected_token) {
    return are_secrets_equal(to_byte_view(token), to_byte_view(expected_token));
  };
  if (role == PeerRole::server && matches(derive_server_token(secret))) return 0;
  if (!options_.accepts_homes) return std::nullopt;
  if (role == PeerRole::fog) {
    const std::optional<std::uint64_t> node_id = parse_fog_token(token);
    if (node_id && matches(issue_fog_token(secret, *node_id))) return node_id;
  }
  if (role == PeerRole::viewer && config_.verify_viewer_token) {
    const Duration wall_time = now.time_since_epoch() + config_.wall_clock_offset;
    if (const auto subject = config_.verify_viewer_token(token, wall_time)) {
      return derive_viewer_id(secret, *subject);
    }
  }
  return std::nullopt;
}

TokenBucket& ChannelServer::get_failure_limit(const Address& source) {
  // One IPv6 host controls a whole /64 prefix.
  const ByteView host = ByteView{source.ip}.first(source.is_ipv4() ? 16 : 8);
  return failure_limits_[compute_short_mac(truncate_key(cookie_key_), host) % failure_bucket_count];
}

}  // namespace fogrelay
