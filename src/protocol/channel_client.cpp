#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "protocol/channel_packet.h"
#include "protocol/credentials.h"

namespace fogrelay {
namespace {

using namespace channel_packet;

constexpr Duration cookie_reuse_timeout = 4s;
constexpr std::size_t max_pending_count = 3;

}  // namespace

ClientIdentity::ClientIdentity(PeerRole role, std::string token, const Key256& server_public_key,
                               Random& random)
    : role(role), token(std::move(token)), nonce_key(random.generate_key<Key128>()) {
  if (this->token.size() > max_token_size) {
    throw std::invalid_argument(fmt::format("the token has {} bytes, and the limit is {}",
                                            this->token.size(), max_token_size));
  }
  const auto secret_key = random.generate_key<Key256>();
  crypto_scalarmult_base(public_key.data(), secret_key.data());
  if (crypto_scalarmult(shared_secret.data(), secret_key.data(), server_public_key.data()) != 0) {
    throw std::invalid_argument("server_public_key is not a valid X25519 key");
  }
}

ChannelClient::ChannelClient(const ClientIdentity& identity, Network& network,
                             const Address& server_address)
    : identity_(&identity),
      network_(&network),
      server_address_(server_address),
      nonce_(compute_short_mac(identity.nonce_key, server_address.to_bytes())) {}

void ChannelClient::send_message(TimePoint now, ByteView message) {
  network_->trace_message(Direction::sent, server_address_, message);
  if (state_ == State::connecting && now - cookie_time_ > cookie_reuse_timeout) reset_state();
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
  if (has_keys() && recent_tags_ != decltype(recent_tags_){}) {
    send_sealed(*network_, server_address_, keys_, Sender::client,
                make_sealed_header(++send_counter_), {});
  }
  reset_state();
}

bool ChannelClient::is_from_server(const Address& source, ByteView datagram) const {
  if (source == server_address_) return true;
  return datagram.size() == quote_packet_size && has_packet_type(datagram, PacketType::probe) &&
         read_big_endian<std::uint64_t>(&datagram[1]) == nonce_;
}

bool ChannelClient::is_own_cookie(ByteView datagram) const {
  return datagram.size() >= cookie_packet_size && has_packet_type(datagram, PacketType::cookie) &&
         read_big_endian<std::uint64_t>(&datagram[1]) == nonce_;
}

std::optional<ByteView> ChannelClient::handle_datagram(TimePoint now, ByteView datagram) {
  if (datagram.size() < quote_packet_size) return std::nullopt;
  const auto quote = read_big_endian<std::uint64_t>(&datagram[1]);
  switch (static_cast<PacketType>(datagram[0])) {
    case PacketType::cookie:
      if (is_own_cookie(datagram)) handle_cookie(now, datagram);
      break;
    case PacketType::probe:
      has_received_probe_ |= quote == nonce_;
      break;
    case PacketType::reset:
    case PacketType::denial:
      if (has_keys() && quote != 0 &&
          std::ranges::find(recent_tags_, quote) != recent_tags_.end()) {
        is_denied_ = has_packet_type(datagram, PacketType::denial);
        reset_state();
      }
      break;
    case PacketType::sealed:
      if (!has_keys()) break;
      if (const auto message =
              open_sealed(datagram, sealed_header_size, keys_, Sender::server, replay_window_)) {
        state_ = State::established;
        is_denied_ = false;
        network_->trace_message(Direction::received, server_address_, *message);
        return message;
      }
      break;
    default:
      break;
  }
  return std::nullopt;
}

void ChannelClient::reset_state() {
  state_ = State::idle;
  ++generation_;
  nonce_ = compute_short_mac(identity_->nonce_key, to_big_endian(nonce_));
  recent_tags_ = {};
  pending_messages_.clear();
}

void ChannelClient::send_hello() {
  if (state_ == State::idle) state_ = State::greeting;
  std::array<std::uint8_t, hello_size> hello{static_cast<std::uint8_t>(PacketType::hello)};
  write_big_endian(&hello[1], nonce_);
  network_->send(server_address_, hello, {});
}

void ChannelClient::handle_cookie(TimePoint now, ByteView datagram) {
  if (state_ != State::greeting) return;
  std::ranges::copy(datagram.subspan(9, cookie_size), cookie_.begin());
  const ByteView observed = datagram.subspan(9 + cookie_size);
  observed_address_ = Address{.port = read_big_endian<std::uint16_t>(&observed[16]),
                              .transport = server_address_.transport};
  std::ranges::copy(observed.first(16), observed_address_->ip.begin());

  keys_ = derive_channel_keys(identity_->shared_secret, cookie_, identity_->public_key);
  replay_window_ = {};
  cookie_time_ = now;
  state_ = State::connecting;
  for (const Bytes& message : std::exchange(pending_messages_, {})) transmit_message(message);
}

void ChannelClient::transmit_message(ByteView message) {
  std::uint64_t& tag = recent_tags_[++send_counter_ % recent_tags_.size()];
  if (state_ == State::established) {
    tag = send_sealed(*network_, server_address_, keys_, Sender::client,
                      make_sealed_header(send_counter_), message);
    return;
  }
  std::array<std::uint8_t, connect_header_size> header{
      static_cast<std::uint8_t>(PacketType::connect)};
  std::uint8_t* cursor = std::ranges::copy(cookie_, &header[1]).out;
  std::ranges::copy(identity_->public_key, cursor);
  header[role_offset] = static_cast<std::uint8_t>(identity_->role);
  write_big_endian(&header[role_offset + 1], send_counter_);

  const std::string& token = identity_->token;
  const std::size_t credential_size = 2 + token.size();
  // A message that does not fit beside a long token follows in a packet of its own.
  const bool does_fit = connect_header_size + credential_size + message.size() <= max_message_size;
  Bytes plaintext(credential_size + (does_fit ? message.size() : 0));
  write_big_endian(plaintext.data(), static_cast<std::uint16_t>(token.size()));
  cursor = std::ranges::copy(to_byte_view(token), plaintext.data() + 2).out;
  if (does_fit) std::ranges::copy(message, cursor);
  tag = send_sealed(*network_, server_address_, keys_, Sender::client, header, plaintext);
  if (!does_fit) {
    send_sealed(*network_, server_address_, keys_, Sender::client,
                make_sealed_header(++send_counter_), message);
  }
}

}  // namespace fogrelay
