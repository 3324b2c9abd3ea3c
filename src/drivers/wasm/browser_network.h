// Carries a player's datagrams over a browser's connections: one RTCPeerConnection for each UDP
// address, and one WebSocket for each TCP address.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <memory>
#include <vector>

#include "base/node.h"
#include "transport/site_probe.h"
#include "wire/rtp_payload.h"

namespace fogrelay::wasm {

using ConnectionId = std::uint32_t;  // Never reused.

inline constexpr Duration nat_probe_timeout = 3s;
inline constexpr Duration site_query_timeout = 3s;

// The arguments of Network::request_introduction.
struct IntroductionRoute {
  Address scheduler;
  ByteView token;
};

// The browser's side. Implementations must not re-enter BrowserNetwork.
class ConnectionHost {
 public:
  virtual ~ConnectionHost() = default;
  virtual void open_connection(ConnectionId id, const Address& peer,
                               const std::optional<IntroductionRoute>& introduction) = 0;
  virtual void send_message(ConnectionId id, ByteView message) = 0;
  virtual void close_connection(ConnectionId id) = 0;
  // Calls BrowserNetwork::handle_nat_behavior within nat_probe_timeout, or not at all.
  virtual void probe_nat(const Address& edge, const Address& scheduler) = 0;
  // Calls BrowserNetwork::handle_site_port within site_query_timeout, or not at all.
  virtual void query_site(const Address& scheduler) = 0;
};

// Opens a connection at the first datagram to its peer, and closes it once it is idle or dead.
// A restarted server cannot signal that it has lost a connection, and looks like a lossy path. The
// replacement of a silent server's connection therefore opens beside it, and the first to work
// stays. Events for a connection that it has closed are ignored. The first site probe of a search
// opens no connection if an ICE check can answer it.
class BrowserNetwork final : public Network {
 public:
  using DatagramHandler = std::function<void(const Address& source, ByteView datagram)>;

  // `host` must outlive *this.
  BrowserNetwork(ConnectionHost& host, DatagramHandler handle_datagram)
      : host_(host), handle_datagram_(std::move(handle_datagram)) {}

  void send(const Address& destination, ByteView header, ByteView payload) override;
  [[nodiscard]] bool has_socket_per_peer() const override { return true; }
  [[nodiscard]] bool is_connected(const Address& destination) const override;
  [[nodiscard]] bool is_reachable(const Address& destination) const override;
  void request_introduction(const Address& fog_node, const Address& scheduler,
                            ByteView token) override;
  [[nodiscard]] std::optional<NatBehavior> detect_nat(const Address& edge,
                                                      const Address& scheduler) override;

  void set_time(TimePoint now);  // For all following calls.
  void handle_ice_success(ConnectionId id);
  void handle_open(ConnectionId id);
  void handle_failure(ConnectionId id);
  void handle_nat_behavior(const NatBehavior& behavior) { nat_behavior_ = behavior; }
  void handle_site_port(std::uint16_t port);  // As for decode_site_port.
  // `message` is an RTP payload if it has a timestamp, and otherwise that of a data channel or a
  // WebSocket.
  void handle_message(ConnectionId id, std::optional<std::uint32_t> rtp_timestamp,
                      ByteView message);
  void check_connections();  // Call it at least four times a second. Calls are cheap.

  [[nodiscard]] std::size_t get_open_count() const;
  [[nodiscard]] std::size_t get_attempt_count() const { return last_id_; }

 private:
  enum class State : std::uint8_t {
    connecting,
    open,
    failed,
    // The host has closed it, and the peer's NAT would refuse a socket without a new introduction.
    unreachable,
  };
  struct Attempt {
    ConnectionId id = 0;
    TimePoint start_time;
  };
  struct PeerConnection {
    ConnectionId id = 0;
    Address peer;
    State state = State::connecting;
    TimePoint start_time;
    Duration rtt = 600ms;  // An upper bound, which each handshake lowers.
    std::optional<Attempt> replacement;
    TimePoint activity_time;
    std::optional<TimePoint> unanswered_time;  // Of the first datagram since the last message.
    TimePoint echo_time = infinite_past;
    bool has_ice_succeeded = false;
    bool is_fog_node = false;
    bool is_introduced = false;
    bool has_only_site_probes = true;
    RtpPayloadDecoder decoder;
    std::vector<Bytes> queued_messages;  // Until it, or its replacement, is open.
  };

  struct SiteQuery {
    Address scheduler;
    SiteProbe probe;
  };

  // Returns false if `datagram` is no site probe, or needs a connection.
  [[nodiscard]] bool try_query_site(const Address& destination, ByteView datagram);
  PeerConnection& open_if_absent(const Address& peer,
                                 const std::optional<IntroductionRoute>& introduction = {});
  [[nodiscard]] PeerConnection* find_connection(ConnectionId id);
  void send_message(PeerConnection& connection, ByteView message);
  void test_connection(PeerConnection& connection);
  void start_replacement(PeerConnection& connection);
  void cancel_replacement(PeerConnection& connection);
  void remove_expired();
  // Returns whether the entry can be removed.
  [[nodiscard]] bool close_if_expired(PeerConnection& connection);
  void close_connection(PeerConnection& connection);
  // How long `connection` has been unanswered, not counting an outage of all connections.
  [[nodiscard]] Duration get_peer_silence(const PeerConnection& connection) const;
  [[nodiscard]] bool has_expired(const PeerConnection& connection) const;

  ConnectionHost& host_;
  DatagramHandler handle_datagram_;
  TimePoint now_;
  TimePoint check_time_ = infinite_past;
  TimePoint receive_time_ = infinite_past;  // On any connection.
  TimePoint outage_time_ = infinite_past;   // When all connections were last silent.
  std::optional<NatBehavior> nat_behavior_;
  TimePoint nat_probe_time_ = infinite_past;
  std::optional<SiteQuery> site_query_;  // Until its answer.
  bool can_query_site_ = true;           // False from a query until an answer names a site.
  ConnectionId last_id_ = 0;
  boost::container::flat_map<Address, std::unique_ptr<PeerConnection>> connections_;
  std::array<PeerConnection*, 128> connection_cache_{};  // Indexed by id, modulo its size.
};

}  // namespace fogrelay::wasm
