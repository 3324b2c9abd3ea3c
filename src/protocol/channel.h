// An encrypted, authenticated datagram channel from a client to an origin, edge or scheduler.
//
// The client sends a padded hello, and the server answers with a cookie that proves the client's
// address. The client then sends connect packets (cookie, ephemeral X25519 key, sealed token and
// message) until the first sealed reply arrives. Messages may be lost or reordered, but are never
// delivered twice. The channel has no timers: the role's own retries drive the handshake.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "core/node.h"
#include "core/random.h"
#include "core/token_bucket.h"
#include "protocol/cluster.h"

namespace fogrelay {

// The largest message that keeps a sealed IPv6 packet within 1,280 bytes.
inline constexpr std::size_t max_message_size = 1200;
inline constexpr std::size_t max_token_size = 1000;
// A server closes a channel on which it has received nothing for this long.
inline constexpr Duration channel_idle_timeout = 7s;

enum class PeerRole : std::uint8_t { viewer, fog, server };

// Accepts each counter once, up to 64 behind the highest.
class ReplayWindow {
 public:
  [[nodiscard]] bool accept_counter(std::uint64_t counter);

 private:
  std::uint64_t highest_counter_ = 0;
  std::uint64_t seen_bits_ = 0;
};

struct ChannelKeys {
  Key256 secret{};   // Encrypts messages, and derives subscription keys.
  Key128 tag_key{};  // Tags the stripe packets that accompany the channel.
};

// One client's credentials and key exchange, shared by all its channels.
struct ClientIdentity {
  ClientIdentity(PeerRole role, std::string token, const Key256& server_public_key, Random& random);

  PeerRole role;
  std::string token;
  Key256 public_key{};
  Key256 shared_secret{};
  Key128 nonce_key{};
};

class ChannelClient {
 public:
  // `identity` and `network` must outlive *this.
  ChannelClient(const ClientIdentity& identity, Network& network, const Address& server_address);

  // Before the handshake completes, only the last few messages are kept.
  void send_message(TimePoint now, ByteView message);
  // Tells the server to release the channel. A later send_message opens a new one.
  void close_channel();
  // True if the datagram belongs to this channel's server.
  [[nodiscard]] bool is_from_server(const Address& source, ByteView datagram) const;
  // Returns the message, if the datagram holds one. It is valid until the thread's next call.
  [[nodiscard]] std::optional<ByteView> handle_datagram(TimePoint now, ByteView datagram);

  [[nodiscard]] const Address& get_server_address() const { return server_address_; }
  // True if `datagram` answers a hello of this channel. All new channels of one identity to one
  // address send the same hello.
  [[nodiscard]] bool is_own_cookie(ByteView datagram) const;
  [[nodiscard]] bool has_keys() const { return state_ >= State::connecting; }
  [[nodiscard]] bool is_established() const { return state_ == State::established; }
  [[nodiscard]] const ChannelKeys& get_keys() const { return keys_; }
  // Increases when the channel is lost or closed: the server has then forgotten the client.
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }
  [[nodiscard]] bool is_denied() const { return is_denied_; }
  // The client's address as the server sees it.
  [[nodiscard]] const std::optional<Address>& get_observed_address() const {
    return observed_address_;
  }
  // Starts the handshake ahead of the first message. A scheduler also answers each call with a
  // probe from its alternate port.
  void send_hello();
  [[nodiscard]] bool has_received_probe() const { return has_received_probe_; }

 private:
  enum class State : std::uint8_t { idle, greeting, connecting, established };
  void reset_state();
  void handle_cookie(TimePoint now, ByteView datagram);
  void transmit_message(ByteView message);

  const ClientIdentity* identity_;
  Network* network_;
  Address server_address_;
  State state_ = State::idle;
  TimePoint cookie_time_;
  std::uint64_t nonce_ = 0;
  std::uint64_t send_counter_ = 0;
  std::uint32_t generation_ = 0;
  std::array<std::uint8_t, 24> cookie_{};
  std::array<std::uint64_t, 4> recent_tags_{};  // A reset must quote one of them.
  ChannelKeys keys_;
  ReplayWindow replay_window_;
  std::vector<Bytes> pending_messages_;
  std::optional<Address> observed_address_;
  bool has_received_probe_ = false;
  bool is_denied_ = false;
};

// A small index that is reused after the channel closes.
using PeerIndex = std::uint32_t;

struct Peer {
  Address address;
  PeerRole role{};
  std::uint64_t id = 0;  // The fog node id, or a hash of the viewer's subject.
  ChannelKeys keys;
};

// Implementations may send on and close any channel from these calls.
class ChannelListener {
 public:
  virtual ~ChannelListener() = default;
  virtual void handle_open(TimePoint now, PeerIndex peer) = 0;
  virtual void handle_message(TimePoint now, PeerIndex peer, ByteView message) = 0;
  virtual void handle_close(TimePoint now, PeerIndex peer) = 0;
};

struct ChannelServerOptions {
  bool sends_probes = false;
  bool accepts_homes = true;  // False: only other servers may connect.
  Duration idle_timeout = channel_idle_timeout;
  std::size_t max_peer_count = 400'000;
  // Key exchanges per second, each for viewers and for other roles. A further connect is dropped.
  double max_handshake_rate = 8'000;
};

class ChannelServer {
 public:
  // `config`, `network` and `listener` must outlive *this.
  ChannelServer(const ServerConfig& config, ChannelServerOptions options, Network& network,
                ChannelListener& listener, Random& random);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  void send_message(PeerIndex peer, ByteView message);
  // Calls ChannelListener::handle_close.
  void close_channel(TimePoint now, PeerIndex peer);
  // Call about every second. Time in which the server itself was paused does not count as idle.
  void close_idle_channels(TimePoint now);

  [[nodiscard]] const Peer& get_peer(PeerIndex peer) const { return channels_[peer].peer; }
  [[nodiscard]] std::uint64_t get_denied_count() const { return denied_count_; }

 private:
  struct Channel {
    Peer peer;
    bool is_open = false;
    std::uint64_t cookie_time = 0;
    std::uint64_t send_counter = 0;
    ReplayWindow replay_window;
    TimePoint receive_time;
  };
  void handle_hello(TimePoint now, const Address& source, ByteView datagram);
  void handle_connect(TimePoint now, const Address& source, ByteView datagram);
  void handle_sealed(TimePoint now, const Address& source, ByteView datagram);
  void deliver_message(TimePoint now, PeerIndex peer, ByteView message);
  [[nodiscard]] std::array<std::uint8_t, 24> make_cookie(std::uint64_t time,
                                                         const Address& source) const;
  [[nodiscard]] std::optional<std::uint64_t> authenticate_peer(TimePoint now, PeerRole role,
                                                               std::string_view token) const;
  [[nodiscard]] TokenBucket& get_failure_limit(const Address& source);

  const ServerConfig& config_;
  ChannelServerOptions options_;
  Network& network_;
  ChannelListener& listener_;
  Key256 secret_key_;
  Key256 cookie_key_;
  std::vector<Channel> channels_;
  std::vector<PeerIndex> free_indices_;
  std::unordered_map<Address, PeerIndex> indices_;
  std::array<TokenBucket, 2> handshake_limits_;
  std::vector<TokenBucket> failure_limits_;  // Indexed by a keyed hash of the source IP address.
  TimePoint sweep_time_ = infinite_past;
  std::uint64_t denied_count_ = 0;
};

}  // namespace fogrelay
