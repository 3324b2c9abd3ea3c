// A browser under the page's real transport driver: its connections have the round trips and the
// retransmission timers of their handshakes.
#pragma once

#include <boost/container/flat_map.hpp>
#include <memory>

#include "base/node_proxy.h"
#include "drivers/wasm/browser_network.h"
#include "testing/harness/browser/nat_probe_model.h"
#include "testing/harness/browser/webrtc_packets.h"

namespace fogrelay::harness {

class BrowserModel final : public NodeProxy, private wasm::ConnectionHost {
 public:
  // `transport` is Transport::webrtc or Transport::data_channel.
  BrowserModel(Network& network, Transport transport);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  // After a long pause the driver closes its connections, before the host asks is_connected.
  void handle_resume(TimePoint now, Duration pause_duration) override {
    driver_.set_time(now_ = now);
    NodeProxy::handle_resume(now, pause_duration);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({next_timeout_, NodeProxy::get_next_timeout(),
                     nat_probe_ ? nat_probe_->get_next_timeout() : infinite_future,
                     site_query_ ? site_query_->get_next_timeout() : infinite_future});
  }
  // True if the browser has an open connection whose packets come from `source`.
  [[nodiscard]] bool has_open_connection(const Address& source) const;

  void send(const Address& destination, ByteView header, ByteView payload) override {
    driver_.send(destination, header, payload);
  }
  [[nodiscard]] bool has_socket_per_peer() const override { return true; }
  [[nodiscard]] bool is_connected(const Address& destination) const override {
    return driver_.is_connected(destination);
  }
  [[nodiscard]] bool is_reachable(const Address& destination) const override {
    return driver_.is_reachable(destination);
  }
  void request_introduction(const Address& fog_node, const Address& scheduler,
                            ByteView token) override {
    driver_.request_introduction(fog_node, scheduler, token);
  }
  [[nodiscard]] std::optional<NatBehavior> detect_nat(const Address& edge,
                                                      const Address& scheduler) override {
    return driver_.detect_nat(edge, scheduler);
  }

 private:
  // Every modelled address is IPv4, which keeps the keys of all connections in few cache lines.
  struct ConnectionKey {
    ConnectionKey(const Address& peer, wasm::ConnectionId connection_id)
        : ip(peer.get_ipv4()), port(peer.port), transport(peer.transport), id(connection_id) {}
    auto operator<=>(const ConnectionKey&) const = default;

    std::uint32_t ip;
    std::uint16_t port;
    Transport transport;
    wasm::ConnectionId id;
  };
  struct PeerConnection {
    wasm::ConnectionId id = 0;
    Address candidate;  // The peer's address, or the one from which its ICE check came.
    WebRtcStep step = WebRtcStep::ice_check;
    TimePoint step_time;  // When the browser next sends `step`.
    TimePoint step_send_time;
    Duration retry_interval{};
    RtpPayloadEncoder encoder;
    std::uint32_t message_count = 0;  // Received on the data channel.
    Address scheduler;
    Bytes introduction;  // The packet for `scheduler`, if the node needs one.

    [[nodiscard]] bool is_open() const { return step == WebRtcStep::consent; }
  };

  void open_connection(wasm::ConnectionId id, const Address& peer,
                       const std::optional<wasm::IntroductionRoute>& introduction) override;
  void send_message(wasm::ConnectionId id, ByteView message) override;
  void close_connection(wasm::ConnectionId id) override;
  void probe_nat(const Address& edge, const Address& scheduler) override {
    nat_probe_ = std::make_unique<NatProbeModel>(socket_, now_, edge, scheduler);
  }
  void query_site(const Address& scheduler) override {
    site_query_ = std::make_unique<SiteQueryModel>(socket_, now_, scheduler);
  }
  // Returns null if no connection expects the datagram. An ICE check from a peer adds a candidate.
  [[nodiscard]] PeerConnection* find_connection(const Address& source, ByteView datagram);
  // True once a replacement has keys. The node has then overwritten those of `connection`.
  [[nodiscard]] bool is_superseded(const PeerConnection& connection) const;
  void start_step(PeerConnection& connection, WebRtcStep step, Duration delay, Duration rtt);
  void send_step(PeerConnection& connection);

  Network& socket_;
  Transport transport_;
  std::unique_ptr<NatProbeModel> nat_probe_;
  std::unique_ptr<SiteQueryModel> site_query_;
  // A connection and its replacement have the same peer, and in the model also the same socket.
  boost::container::flat_map<ConnectionKey, std::unique_ptr<PeerConnection>> connections_;
  boost::container::flat_map<wasm::ConnectionId, ConnectionKey> keys_;
  TimePoint now_;
  TimePoint next_timeout_ = infinite_future;
  wasm::BrowserNetwork driver_;
};

}  // namespace fogrelay::harness
