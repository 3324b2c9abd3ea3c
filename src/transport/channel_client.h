// The client's end of a channel; see channel.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "transport/client_identity.h"
#include "transport/path.h"
#include "wire/channel_credential.h"
#include "wire/credentials.h"
#include "wire/denial.h"

namespace fogrelay::inline transport {

// A viewer presents its current token again on an open channel at this interval.
inline constexpr Duration token_presentation_interval = 5min;

class ChannelClient {
 public:
  // `identity` and `network` must outlive *this. The server must prove `server_kind`.
  ChannelClient(const ClientIdentity& identity, Network& network, const Address& server_address,
                ServerKind server_kind = ServerKind::site);

  // Before the handshake completes, only the last few messages are kept. After a denial, messages
  // are discarded for 1 to 8 s, or until the token changes. So is one that exceeds the datagram
  // limit.
  void send_message(TimePoint now, ByteView message);
  // Tells the server to release the channel. A later send_message opens a new one.
  void close_channel();
  // Forgets the channel without telling the server.
  void discard_channel() { *this = {*identity_, *network_, path_.address}; }
  // True if the datagram belongs to this channel's server.
  [[nodiscard]] bool is_from_server(const Address& source, ByteView datagram) const {
    return source == path_.address ||
           (has_packet_type(datagram, PacketType::probe) &&
            std::ranges::equal(datagram, channel_packet::make_prefix(PacketType::probe, nonce_)));
  }
  // Returns the message, if the datagram holds one. It is valid until the thread's next call.
  [[nodiscard]] std::optional<ByteView> handle_datagram(TimePoint now, ByteView datagram);

  [[nodiscard]] const Address& get_server_address() const { return path_.address; }
  [[nodiscard]] const Path& get_path() const { return path_; }
  // True if `datagram` answers a hello of this channel. All new channels of one identity to one
  // address send the same hello.
  [[nodiscard]] bool is_own_cookie(ByteView datagram) const;
  [[nodiscard]] bool has_keys() const { return state_ >= State::connecting; }
  [[nodiscard]] bool is_established() const { return state_ >= State::established; }
  [[nodiscard]] const ChannelKeys& get_keys() const { return keys_; }
  [[nodiscard]] bool is_input_stale(TimePoint now) const {
    return now < identity_->stale_input_end_time;
  }
  [[nodiscard]] const TrustedKeys& get_trusted_keys() const { return identity_->keys; }
  // Increases when the channel is lost or closed: the server has then forgotten the client.
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }
  // True from a refusal of the token until the server next accepts a channel.
  [[nodiscard]] bool is_denied() const { return denial_count_ > 0; }
  // True while a denial makes send_message discard the messages.
  [[nodiscard]] bool is_backing_off(TimePoint now) const {
    return now < denial_backoff_end_time_ && hash_token() == denied_token_hash_;
  }
  // These two require is_denied().
  [[nodiscard]] DenialCause get_denial_cause() const { return denial_cause_; }
  // For a refused handshake, this is the time of its cookie.
  [[nodiscard]] TimePoint get_denial_time() const { return denial_time_; }
  // The client's address as the server sees it.
  [[nodiscard]] const std::optional<Address>& get_observed_address() const {
    return observed_address_;
  }
  // Starts the handshake ahead of the first message. A scheduler also answers each call with a
  // probe from its alternate port.
  void send_hello();
  [[nodiscard]] bool has_received_probe() const { return has_received_probe_; }
  [[nodiscard]] Network& get_network() const { return *network_; }

 private:
  // `renewing` is `established` with a credential that the server has not yet acknowledged.
  enum class State : std::uint8_t { idle, greeting, connecting, established, renewing };
  void reset_state();
  void handle_cookie(TimePoint now, ByteView datagram);
  // Chooses the credential, and derives the keys. Returns false if first_message_ is invalid.
  [[nodiscard]] bool exchange_keys();
  [[nodiscard]] ByteView get_lease() const;
  [[nodiscard]] std::optional<LeaseKey> find_lease_key() const;
  void handle_denial_packet(TimePoint now, ByteView body);
  void handle_denial(TimePoint now, DenialCause cause);
  [[nodiscard]] std::uint64_t hash_token() const;
  void handle_path_challenge(ByteView datagram);
  [[nodiscard]] std::optional<ByteView> handle_reply(ByteView datagram);
  void handle_key_message(ByteView bytes);
  void set_observed_address(ByteView bytes);
  void select_credential(std::uint8_t serial, CredentialKind kind);
  void transmit_message(ByteView message);
  // Returns the packet, which is valid until the thread's next call.
  ByteView send_sealed(ByteView prefix, ByteView plaintext);

  const ClientIdentity* identity_;
  Network* network_;
  Path path_;
  ServerKind server_kind_;
  State state_ = State::idle;
  std::uint64_t nonce_ = 0;
  std::uint32_t generation_ = 0;
  std::array<std::uint8_t, channel_packet::role_offset + 1> connect_prefix_{};
  channel_packet::FirstMessage first_message_{};
  ChannelKeys keys_;
  std::uint64_t send_counter_ = 0;
  ReplayWindow replay_window_;
  Credential credential_;
  std::uint32_t token_version_ = 0;  // Of the identity, when the credential was selected.
  TimePoint credential_time_;        // When the cookie arrived, or the latest renewal began.
  std::vector<Bytes> pending_messages_;
  Bytes last_packet_;  // The server discards it if it comes from a new address.
  std::optional<Address> observed_address_;
  bool has_received_probe_ = false;
  bool is_lease_refused_ = false;
  bool uses_queue_lease_ = false;
  std::uint32_t denial_count_ = 0;
  DenialCause denial_cause_{};
  TimePoint denial_time_;
  std::uint64_t denied_token_hash_ = 0;
  TimePoint denial_backoff_end_time_ = infinite_past;
};

}  // namespace fogrelay::inline transport
