#include "transport/channel_client.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace fogrelay::inline transport {
namespace {

using namespace channel_packet;

constexpr std::size_t max_pending_count = 3;
constexpr Duration first_denial_backoff = 1s;
constexpr std::uint32_t max_denial_doubling_count = 3;

}  // namespace

ChannelClient::ChannelClient(const ClientIdentity& identity, Network& network,
                             const Address& server_address, ServerKind server_kind)
    : identity_(&identity),
      network_(&network),
      path_{server_address, network.get_datagram_limit(server_address)},
      server_kind_(server_kind),
      nonce_(compute_short_mac(identity.nonce_key, server_address.to_bytes())) {}

void ChannelClient::send_message(TimePoint now, ByteView message) {
  identity_->follow_key_ring();
  if (is_backing_off(now)) return;
  network_->trace_message(Direction::sent, path_.address, message);
  if (state_ == State::connecting && now - credential_time_ > cookie_lifetime) reset_state();
  // A lease that has arrived since the cookie saves the server a scalar multiplication.
  if (state_ == State::connecting && send_counter_ == 0 &&
      credential_.kind == CredentialKind::token && find_lease_key() && !exchange_keys()) {
    reset_state();
  }
  const bool is_token_due =
      token_version_ != identity_->token_version ||
      (identity_->role == PeerRole::viewer && now - credential_time_ > token_presentation_interval);
  if (state_ == State::established && is_token_due) {
    select_credential(credential_.serial + 1, CredentialKind::token);
    credential_time_ = now;
    state_ = State::renewing;
  }
  if (has_keys()) {
    transmit_message(message);
    return;
  }
  if (pending_messages_.size() == max_pending_count) {
    pending_messages_.erase(pending_messages_.begin());
  }
  pending_messages_.emplace_back(message.begin(), message.end());
  send_hello();
}

void ChannelClient::close_channel() {
  if (state_ == State::idle) return;
  if (has_keys() && send_counter_ > 0) {
    send_sealed(make_prefix(PacketType::sealed, read_identifier(connect_prefix_)), {});
  }
  reset_state();
}

bool ChannelClient::is_own_cookie(ByteView datagram) const {
  return datagram.size() >= cookie_packet_size && has_packet_type(datagram, PacketType::cookie) &&
         read_identifier(datagram) == nonce_;
}

std::optional<ByteView> ChannelClient::handle_datagram(TimePoint now, ByteView datagram) {
  if (datagram.size() < prefix_size) return std::nullopt;
  // A sender that is not on the path knows neither the nonce nor the connection id.
  const auto identifier = read_identifier(datagram);
  const bool has_own_id = has_keys() && identifier == read_identifier(connect_prefix_);
  switch (static_cast<PacketType>(datagram[0])) {
    case PacketType::cookie:
      if (state_ == State::greeting && is_own_cookie(datagram)) handle_cookie(now, datagram);
      break;
    case PacketType::probe:
      has_received_probe_ |= identifier == nonce_;
      break;
    case PacketType::reset:
      // The edge has accepted the queue lease for the channel, but the next match needs a token.
      if (has_own_id && state_ == State::connecting && uses_queue_lease_) {
        handle_denial(now, DenialCause::invalid_lease);
      } else if (has_own_id) {
        reset_state();
      }
      break;
    case PacketType::denial:
      if (has_own_id && datagram.size() > prefix_size) {
        handle_denial_packet(now, datagram.subspan(prefix_size));
      }
      break;
    case PacketType::path_challenge:
      if (has_own_id && datagram.size() >= path_challenge_size) handle_path_challenge(datagram);
      break;
    case PacketType::sealed_reply:
      if (has_keys()) return handle_reply(datagram);
      break;
    default:
      break;
  }
  return std::nullopt;
}

std::uint64_t ChannelClient::hash_token() const {
  return compute_short_mac(identity_->nonce_key, to_byte_view(identity_->token));
}

void ChannelClient::reset_state() {
  state_ = State::idle;
  ++generation_;
  nonce_ = compute_short_mac(identity_->nonce_key, to_big_endian(nonce_));
  keys_ = {};
  credential_ = {};
  pending_messages_.clear();
  last_packet_.clear();
}

void ChannelClient::send_hello() {
  if (state_ == State::idle) state_ = State::greeting;
  constexpr std::array<std::uint8_t, hello_size - prefix_size> padding{};
  network_->send(path_.address, make_prefix(PacketType::hello, nonce_), padding);
}

void ChannelClient::handle_cookie(TimePoint now, ByteView datagram) {
  copy_bytes(datagram.subspan(prefix_size, first_message_.size()), first_message_.data());
  if (!exchange_keys()) return;
  set_observed_address(ByteView{first_message_}.last(address_size));
  send_counter_ = 0;
  replay_window_ = {};
  credential_time_ = now;
  state_ = State::connecting;
  for (const Bytes& message : std::exchange(pending_messages_, {})) transmit_message(message);
}

bool ChannelClient::exchange_keys() {
  const ByteView message = first_message_;
  const std::optional<LeaseKey> lease_key = find_lease_key();
  const Key256 server_key = server_kind_ == ServerKind::origin
                                ? derive_origin_exchange_key(identity_->keys.get_origin_key())
                                : identity_->keys.get_server_key();
  noise::Transcript transcript{.prologue = to_byte_view(noise_prologue),
                               .static_public_key = server_key,
                               .payload = message.subspan(noise::public_key_size)};
  copy_bytes(message.first(noise::public_key_size), transcript.ephemeral_public_key.data());
  if (lease_key) transcript.preshared_key = lease_key->key;
  noise::Response response{};
  const std::optional<noise::TransportKeys> transport_keys =
      noise::write_response(transcript, identity_->ephemeral_keys.generate_key_pair(), response);
  if (!transport_keys) return false;

  connect_prefix_ = {static_cast<std::uint8_t>(PacketType::connect)};
  copy_bytes(response, copy_bytes(transcript.payload.first(cookie_size), &connect_prefix_[1]));
  copy_bytes(lease_key ? lease_key->id : make_server_key_id(transcript.static_public_key),
             &connect_prefix_[lease_key_id_offset]);
  connect_prefix_[role_offset] = encode_role_byte(identity_->role);
  keys_ = derive_channel_keys(*transport_keys);
  network_->trace_stripe_key(path_.address, keys_.tag_key);
  select_credential(1, lease_key ? CredentialKind::lease : CredentialKind::token);
  return true;
}

ByteView ChannelClient::get_lease() const {
  return uses_queue_lease_ && !identity_->queue_lease.empty() ? identity_->queue_lease
                                                              : identity_->lease;
}

std::optional<LeaseKey> ChannelClient::find_lease_key() const {
  return is_lease_refused_ ? std::nullopt : parse_lease_key(get_lease());
}

// Anyone on the path can forge a denial without a MAC, so that one must not end a session.
void ChannelClient::handle_denial_packet(TimePoint now, ByteView body) {
  auto cause = static_cast<DenialCause>(body[0]);
  // The key exchange fails at a server of version 2, whose denial has no version.
  if (cause == DenialCause::wrong_server_key && body.size() == 1) cause = DenialCause::old_protocol;
  if (!ends_session(cause)) {
    if (state_ == State::connecting) handle_denial(now, cause);
  } else if (are_secrets_equal(body.subspan(1), compute_denial_mac(keys_, body[0]))) {
    handle_denial(now, cause);
  } else if (state_ == State::connecting) {
    handle_denial(now, DenialCause::not_entitled);
  } else {
    reset_state();
  }
}

// The lease and the token take turns, because a server whose clock was wrong may accept either
// later.
void ChannelClient::handle_denial(TimePoint now, DenialCause cause) {
  const bool is_current_token =
      to_string_view(credential_.bytes) == identity_->get_presented_token();
  // The token precedes a queue lease, because servers do not defer the key exchanges of leases.
  // So does the lease of a returning viewer, which no edge renews while the viewer is queued.
  const bool is_lease = credential_.kind == CredentialKind::lease;
  const bool is_queue_lease_next = identity_->lease.empty() ? is_current_token && !is_lease_refused_
                                                            : is_lease && !uses_queue_lease_;
  uses_queue_lease_ =
      is_queue_lease_next && !identity_->queue_lease.empty() && !ends_session(cause);
  is_lease_refused_ = is_lease && !uses_queue_lease_;
  if ((is_current_token && !uses_queue_lease_) || ends_session(cause)) {
    denial_backoff_end_time_ =
        now + first_denial_backoff * (1 << std::min(denial_count_++, max_denial_doubling_count));
    denied_token_hash_ = hash_token();
    denial_cause_ = cause;
    denial_time_ = state_ == State::connecting ? credential_time_ : now;
    reset_state();
    return;
  }
  // Another credential is untried. The server has opened nothing, so the generation stays.
  const std::uint32_t generation = generation_;
  reset_state();
  generation_ = generation;
  send_hello();
}

void ChannelClient::handle_path_challenge(ByteView datagram) {
  set_observed_address(datagram.subspan(prefix_size + challenge_size, address_size));
  send_sealed(make_prefix(PacketType::path_response, read_identifier(connect_prefix_)),
              datagram.subspan(prefix_size, challenge_size));
  if (!last_packet_.empty()) network_->send(path_.address, std::exchange(last_packet_, {}), {});
}

std::optional<ByteView> ChannelClient::handle_reply(ByteView datagram) {
  const auto packet = open_packet(keys_.server_key, datagram, reply_header_size);
  if (!packet || !replay_window_.accept_counter(packet->counter)) return std::nullopt;
  if (state_ != State::established && datagram[1] == credential_.serial) {
    state_ = State::established;
    credential_.bytes = Bytes{};
    is_lease_refused_ = uses_queue_lease_ = false;
    denial_count_ = 0;
  }
  if (packet->plaintext.empty()) return std::nullopt;
  if (identity_->role != PeerRole::server && is_key_message(packet->plaintext)) {
    handle_key_message(packet->plaintext);
    return std::nullopt;
  }
  network_->trace_message(Direction::received, path_.address, packet->plaintext);
  return packet->plaintext;
}

void ChannelClient::handle_key_message(ByteView bytes) {
  const std::optional<KeyMessage> message = decode_key_message(bytes);
  if (const auto* update = message ? std::get_if<KeyUpdate>(&*message) : nullptr) {
    transmit_message(encode_key_message(identity_->apply_key_update(*update)));
  }
}

void ChannelClient::set_observed_address(ByteView bytes) {
  Address address{.port = read_big_endian<std::uint16_t>(bytes.last(2).data()),
                  .transport = path_.address.transport};
  copy_bytes(bytes.first(address.ip.size()), address.ip.data());
  observed_address_ = address;
}

void ChannelClient::select_credential(std::uint8_t serial, CredentialKind kind) {
  const ByteView bytes =
      kind == CredentialKind::lease ? get_lease() : to_byte_view(identity_->get_presented_token());
  token_version_ = identity_->token_version;
  credential_.serial = serial;
  credential_.kind = kind;
  credential_.bytes.assign(bytes.begin(), bytes.end());
}

void ChannelClient::transmit_message(ByteView message) {
  ByteView packet;
  if (state_ == State::established) {
    const bool has_priority =
        identity_->role == PeerRole::fog && server_kind_ == ServerKind::scheduler;
    const PacketType type = has_priority ? PacketType::priority_sealed : PacketType::sealed;
    packet = send_sealed(make_prefix(type, read_identifier(connect_prefix_)), message);
  } else {
    for (const Bytes& plaintext : split_credential(credential_, message)) {
      packet = send_sealed(connect_prefix_, plaintext);
    }
  }
  last_packet_.assign(packet.begin(), packet.end());
}

ByteView ChannelClient::send_sealed(ByteView prefix, ByteView plaintext) {
  const ByteView packet = seal_packet(keys_.client_key, prefix, send_counter_++, plaintext);
  if (packet.empty() || packet.size() > path_.datagram_limit) {
    report_invariant_failure("a client's message fits into a datagram");
    return {};
  }
  network_->send(path_.address, packet, {});
  return packet;
}

}  // namespace fogrelay::inline transport
