// The server's end of all its channels; see channel.h.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/prefetch.h"
#include "base/random.h"
#include "base/token_bucket.h"
#include "transport/channel_authentication.h"
#include "transport/channel_handshake.h"
#include "transport/datagram_deferrer.h"
#include "transport/denial_counters.h"
#include "transport/index_set.h"
#include "transport/key_announcer.h"
#include "transport/path.h"

namespace fogrelay::inline transport {

// A small index that is reused after the channel closes.
using PeerIndex = std::uint32_t;

// The server's end of a connection. The address is validated, and changes when the client's NAT
// rebinds.
struct Peer : Path, Principal {
  PeerRole role{};
  ChannelKeys keys;
  // A viewer whose channel opened during ServerConfig::is_catching_up, so that its account may be
  // revoked. It must get no access. The revocation is checked when the server has caught up.
  bool is_provisional = false;
};

// Implementations may send on and close any channel from these calls.
class ChannelListener {
 public:
  virtual ~ChannelListener() = default;
  virtual void handle_open(TimePoint now, PeerIndex peer) = 0;
  virtual void handle_message(TimePoint now, PeerIndex peer, ByteView message) = 0;
  virtual void handle_close(TimePoint now, PeerIndex peer) = 0;
};

using ReplyPrefix = std::array<std::uint8_t, 2>;

// Seals and sends a server's replies later. The arguments are those of channel_packet::seal_packet.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  virtual void add_reply(const Peer& peer, ReplyPrefix prefix, std::uint64_t counter,
                         ByteView message) = 0;
};

struct ChannelServerOptions {
  bool sends_probes = false;
  bool accepts_clients = true;  // False: only other servers may connect.
  Duration idle_timeout = channel_idle_timeout;
  std::size_t max_peer_count = 400'000;
  // Key exchanges per second, each for viewers and for other roles. A further connect is dropped.
  double max_handshake_rate = 8'000;
  // Credentials that lack a fragment, each of at most 6 KiB. A further one evicts the oldest.
  std::size_t max_reassembly_count = 4'096;
};

class ChannelServer {
 public:
  // A PacketType::sealed packet with a message, which the client key of channel `id` has opened.
  struct OpenedMessage {
    PeerIndex peer = 0;  // The channel's index at that time.
    ConnectionId id = 0;
    channel_packet::OpenedPacket packet;
  };

  // `config`, `network` and `listener` must outlive *this. `defer_datagram` takes the key exchanges
  // of a surge of new viewers.
  ChannelServer(const ServerConfig& config, ChannelServerOptions options, Network& network,
                ChannelListener& listener, Random& random, DatagramDeferrer defer_datagram = {});
  ChannelServer(const ChannelServer&) = delete;
  ChannelServer& operator=(const ChannelServer&) = delete;

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // Equivalent to handle_datagram with the sealed packet. No effect if the channel has closed
  // since.
  void handle_opened(TimePoint now, const Address& source, const OpenedMessage& message);
  void send_message(PeerIndex peer, ByteView message);
  // While it is not null, `sink` gets the replies to peers that can_send_in_background.
  void set_reply_sink(ReplySink* sink) { reply_sink_ = sink; }
  // Calls ChannelListener::handle_close.
  void close_channel(TimePoint now, PeerIndex peer);
  // Closes the channel, and tells its client why. For an open one, ends_session(cause) must hold.
  void deny_channel(TimePoint now, PeerIndex peer, DenialCause cause);
  // Applies authorize_viewer to the viewer of an open channel.
  [[nodiscard]] MatchAccess authorize_peer(TimePoint now, PeerIndex peer, std::uint64_t stream_id,
                                           ByteView lease = {}) {
    return authorize_viewer(config_, now, channels_[peer].peer, stream_id, lease);
  }
  // Closes the viewer's channel. Its next one needs a token, or a lease of another match.
  void request_token(TimePoint now, PeerIndex peer);
  // Counts a refusal that the role answers itself, on the open channel.
  void record_forbidden_stream(TimePoint now, PeerIndex peer) {
    const Peer& viewer = channels_[peer].peer;
    record_denial(now, viewer.address, {DenialCause::not_entitled, viewer.id});
  }
  void set_revoked_viewers(std::set<std::uint64_t> ids);
  // Call about every second. It also closes the channels of revoked viewers and retired tokens.
  void close_idle_channels(TimePoint now);
  // Gives clients time to be heard, because the server's own pause does not make them idle.
  void handle_resume(TimePoint now, Duration pause_duration);

  [[nodiscard]] const Peer& get_peer(PeerIndex peer) const { return channels_[peer].peer; }
  [[nodiscard]] ConnectionId get_connection_id(PeerIndex peer) const { return channels_[peer].id; }
  void prefetch_channel(PeerIndex peer) const { prefetch_object(channels_[peer]); }
  // The open channel of `address`.
  [[nodiscard]] std::optional<PeerIndex> find_peer(const Address& address) const {
    return indices_by_address_.find_index(address);
  }
  // The names of the metrics start with `role_name`.
  void collect_metrics(std::string_view role_name, MetricSink& sink) const;

 private:
  struct Reassembly {
    PeerIndex peer = 0;
    CredentialAssembler assembler;
    Bytes message;  // The latest that arrived before the channel was open.
  };
  enum class State : std::uint8_t { closed, authenticating, open };
  struct Channel {
    Peer peer;
    ConnectionId id = 0;
    State state = State::closed;
    std::uint8_t credential_serial = 0;  // Of the last credential that was verified.
    std::uint32_t migration_count = 0;
    TimePoint cookie_time;
    std::uint64_t send_counter = 0;
    ReplayWindow replay_window;
    TimePoint receive_time;
    KeyAnnouncer announcer{0};

    [[nodiscard]] const Address& get_address() const { return peer.address; }
  };

  struct Exchange {
    TimePoint cookie_time;
    Bytes header;                    // Of the connect packet, without the counter.
    std::size_t deferred_count = 1;  // Of packets.
    // The exchange's thread sets these two.
    std::optional<ServerHandshake::KeyExchange> result;
    std::atomic<bool> has_ended = false;
  };

  void handle_hello(TimePoint now, const Address& source, ByteView datagram);
  void refuse_old_protocol(TimePoint now, const Address& source, ByteView datagram);
  void handle_sealed(TimePoint now, const Address& source, ByteView datagram,
                     std::size_t header_size);
  void handle_plaintext(TimePoint now, PeerIndex peer, const Address& source, PacketType type,
                        std::size_t header_size, const channel_packet::OpenedPacket& packet);
  // Completes the key exchange of a connect packet whose connection id is unknown.
  [[nodiscard]] std::optional<PeerIndex> accept_handshake(TimePoint now, const Address& source,
                                                          ByteView datagram);
  // Both return nullptr if the packet is dropped, or is deferred and thus arrives again.
  [[nodiscard]] std::shared_ptr<Exchange> start_exchange(TimePoint now, const Address& source,
                                                         ByteView datagram, TimePoint cookie_time);
  [[nodiscard]] std::shared_ptr<Exchange> resume_exchange(const Address& source, ByteView datagram);
  [[nodiscard]] PeerIndex add_channel(const Channel& channel);
  void handle_fragment(TimePoint now, PeerIndex peer, ByteView plaintext);
  [[nodiscard]] Reassembly& get_reassembly(TimePoint now, PeerIndex peer);
  void discard_reassembly(PeerIndex peer);
  void open_channel(TimePoint now, PeerIndex peer, const Credential& credential);
  void renew_access(TimePoint now, Channel& channel, const Credential& credential);
  void validate_path(TimePoint now, PeerIndex peer, const Address& source, PacketType type,
                     std::size_t datagram_size, const channel_packet::OpenedPacket& packet);
  // Closes any other channel of `address`: its client has restarted or moved.
  void bind_address(TimePoint now, PeerIndex peer, const Address& address);
  void deliver_message(TimePoint now, PeerIndex peer, ByteView message);
  void handle_key_message(TimePoint now, PeerIndex peer, ByteView bytes);
  void send_key_update(Channel& channel);
  [[nodiscard]] bool is_revoked(PeerRole role, std::uint64_t id) const {
    return role == PeerRole::viewer && revoked_viewer_ids_.contains(id);
  }
  void enforce_access(TimePoint now, PeerIndex peer);
  void send_reply(Channel& channel, ByteView message);
  [[nodiscard]] Authentication authenticate_client(TimePoint now, PeerRole role,
                                                   const Credential& credential) const;
  void close_with_denial(TimePoint now, PeerIndex peer, const Denial& denial);
  void record_denial(TimePoint now, const Address& source, const Denial& denial);
  // Sends a denial, or a reset if `denial_body` is empty.
  void send_stateless_reject(const Address& destination, ConnectionId id,
                             ByteView denial_body = {});
  [[nodiscard]] TokenBucket& get_failure_limit(const Address& source);

  const ServerConfig& config_;
  ChannelServerOptions options_;
  DatagramDeferrer defer_datagram_;
  Network& network_;
  ChannelListener& listener_;
  ReplySink* reply_sink_ = nullptr;
  ServerHandshake handshake_;
  Key128 source_hash_key_;
  std::vector<Channel> channels_;
  std::vector<PeerIndex> free_indices_;
  IndexSet<Channel, &Channel::id> indices_by_id_{channels_};
  IndexSet<Channel, &Channel::get_address> indices_by_address_{channels_};  // Of open channels.
  // The latest message of each client that does not yet trust the active keys.
  std::unordered_map<PeerIndex, Bytes> held_messages_;
  std::list<Reassembly> reassemblies_;  // The oldest first.
  boost::unordered_flat_map<PeerIndex, std::list<Reassembly>::iterator> reassemblies_by_peer_;
  // Closed channels whose cookie may still be valid, with the body of their denial, if any. A
  // replayed connect must not derive their keys again. max_handshake_rate bounds their number.
  std::unordered_map<ConnectionId, Bytes> retired_ids_;
  std::deque<std::pair<TimePoint, ConnectionId>> retired_id_expiries_;
  std::unordered_map<ConnectionId, std::shared_ptr<Exchange>> pending_exchanges_;
  std::array<TokenBucket, 2> handshake_limits_;
  TokenBucket undeferred_limit_;
  TokenBucket renewal_limit_;
  std::vector<TokenBucket> failure_limits_;  // Indexed by a keyed hash of the source IP address.
  std::vector<TokenBucket> account_failure_limits_;  // Indexed by the viewer id.
  std::set<std::uint64_t> revoked_viewer_ids_;
  LeaseRefusals lease_refusals_;
  DenialCounters denials_;
  std::uint64_t refused_renewal_count_ = 0;
  std::uint64_t migration_count_ = 0;
};

}  // namespace fogrelay::inline transport
