// Runs a scripted client over WebRTC, with the traffic that Chromium adds to each connection.
#pragma once

#include <map>

#include "base/byte_writer.h"
#include "base/node_proxy.h"
#include "load/options.h"
#include "load/udp_clients.h"
#include "policy/browser_cost.h"
#include "testing/webrtc_client/webrtc_client.h"

namespace fogrelay::load {

class BrowserClient final : public NodeProxy {
 public:
  BrowserClient(const ClientContext& context, const auto& create_client)
      : NodeProxy(context.network),
        network_(context.network),
        client_(create_client(ClientContext{context.index, context.address, *this, context.tally,
                                            context.arrival_time})) {
    set_role(*client_);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    now_ = now;
    const auto entry = connections_.find(source);
    if (entry == connections_.end() || has_packet_type(datagram, PacketType::punch)) return;
    Connection& connection = entry->second;
    if (!connection.client) {  // The datagram answers the ICE check.
      connection.client.emplace(network_, source, client_options);
      return;
    }
    const std::optional<ByteView> content = connection.client->handle_datagram(datagram);
    connection.flush_datagram();
    if (content) NodeProxy::handle_datagram(now, source, *content);
    close_if_left();
  }

  void handle_timeout(TimePoint now) override {
    now_ = now;
    NodeProxy::handle_timeout(now);
    close_if_left();
    if (now < check_time_) return;
    std::erase_if(connections_, [&](const auto& entry) {
      return !entry.second.is_open() && now - entry.second.start_time >= connect_timeout;
    });
    check_time_ = infinite_future;
    for (auto& [address, connection] : connections_) {
      if (now >= connection.check_time) check_connection(address, connection);
      check_time_ = std::min(check_time_, connection.check_time);
    }
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(check_time_, NodeProxy::get_next_timeout());
  }

  void send(const Address& destination, ByteView header, ByteView payload) override {
    const auto [entry, is_new] = connections_.try_emplace(destination);
    Connection& connection = entry->second;
    if (is_new) {
      connection.start_time = now_;
      check_connection(destination, connection);
      check_time_ = std::min(check_time_, connection.check_time);
    }
    connection.queued_datagram.assign(header.begin(), header.end());
    append_bytes(connection.queued_datagram, payload);
    connection.flush_datagram();
  }

 private:
  // Chromium's timers. The last is the page's.
  static constexpr webrtc_client::WebRtcClient::Options client_options{
      .first_retry_interval = 50ms, .uses_independent_libraries = false};
  static constexpr Duration setup_check_interval = 50ms;
  static constexpr Duration connect_timeout = 5s;

  struct Connection {
    [[nodiscard]] bool is_open() const { return client && client->is_open(); }
    void flush_datagram() {
      if (is_open() && !queued_datagram.empty()) {
        client->send_datagram(std::exchange(queued_datagram, {}));
      }
    }

    std::optional<webrtc_client::WebRtcClient> client;  // Once an ICE check has been answered.
    Bytes queued_datagram;
    TimePoint start_time;
    TimePoint check_time;
    std::uint64_t consent_count = 0;
  };

  void check_connection(const Address& address, Connection& connection) {
    connection.check_time = now_ + (connection.is_open() ? consent_interval : setup_check_interval);
    if (connection.client && !connection.is_open())
      return connection.client->retransmit_setup(now_);
    network_.send(address, webrtc_client::write_ice_check(), {});
    if (connection.is_open() && connection.consent_count++ % 2 == 0) {
      network_.send(address, Bytes(46, 0x81), {});  // RTCP.
    }
  }

  void close_if_left() {
    if (!client_->has_left()) return;
    for (auto& [address, connection] : connections_) {
      if (connection.is_open()) connection.client->close_connection();
    }
    connections_.clear();
  }

  Network& network_;
  std::map<Address, Connection> connections_;
  TimePoint now_;
  TimePoint check_time_ = infinite_future;
  std::unique_ptr<Client> client_;
};

// Returns a function like `create_client`, for create_udp_clients.
auto select_transport(const Options& options, auto create_client) {
  return [&options, create_client](const ClientContext& context) -> std::unique_ptr<Node> {
    if (options.uses_webrtc && mix_bits(~context.index) % 100 < options.browser_percent) {
      return std::make_unique<BrowserClient>(context, create_client);
    }
    return create_client(context);
  };
}

}  // namespace fogrelay::load
