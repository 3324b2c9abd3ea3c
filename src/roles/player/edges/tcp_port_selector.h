// Selects the TCP port of each edge: Settings::edge_web_port, or the port of its site.
#pragma once

#include <map>

#include "base/node.h"

namespace fogrelay::player {

// Many networks allow only web ports, and some intercept those. A datagram to a TCP address goes to
// the web port first, and to both ports while the edge does not answer. The first answer decides.
// The rest of the player sees only the site's port. See journal/irregular-networks.md.
class TcpPortSelector final : public Network {
 public:
  // `network` must outlive *this. With a `web_port` of 0, no address is changed.
  TcpPortSelector(Network& network, std::uint16_t web_port, TimePoint now)
      : network_(network), web_port_(web_port), now_(now) {}

  void set_time(TimePoint now) { now_ = now; }  // Of the following calls.
  // Returns `source` with the site's port, or nullopt if its datagram is from the unselected port.
  [[nodiscard]] std::optional<Address> translate_source(const Address& source);

  void send(const Address& destination, ByteView header, ByteView payload) override;
  [[nodiscard]] std::size_t get_datagram_limit(const Address& destination) const override {
    return network_.get_datagram_limit(translate_destination(destination));
  }
  [[nodiscard]] bool has_socket_per_peer() const override { return network_.has_socket_per_peer(); }
  [[nodiscard]] bool is_connected(const Address& destination) const override {
    return network_.is_connected(translate_destination(destination));
  }
  [[nodiscard]] bool is_reachable(const Address& destination) const override {
    return network_.is_reachable(translate_destination(destination));
  }
  void request_introduction(const Address& fog_node, const Address& scheduler,
                            ByteView token) override {
    network_.request_introduction(fog_node, scheduler, token);
  }
  [[nodiscard]] std::optional<NatBehavior> detect_nat(const Address& edge,
                                                      const Address& scheduler) override {
    return network_.detect_nat(edge, scheduler);
  }
  void trace_message(Direction direction, const Address& peer, ByteView plaintext) override {
    network_.trace_message(direction, peer, plaintext);
  }
  void trace_stripe_key(const Address& peer, const Key128& key) override {
    network_.trace_stripe_key(peer, key);
  }

 private:
  struct EdgePorts {
    std::uint16_t site_port = 0;
    bool uses_web_port = true;
    TimePoint send_time = infinite_past;
    std::optional<TimePoint> unanswered_time;  // Of the first datagram since the last answer.
    TimePoint answer_time = infinite_past;
  };

  [[nodiscard]] bool is_translated(const Address& address) const {
    return web_port_ != 0 && address.transport == Transport::tcp;
  }
  [[nodiscard]] Address translate_destination(const Address& destination) const;
  [[nodiscard]] bool has_recent_answer(const EdgePorts& edge) const;

  Network& network_;
  std::uint16_t web_port_;
  TimePoint now_;
  bool prefers_web_port_ = true;  // For a new edge. It is the latest selection at any edge.
  std::map<decltype(Address::ip), EdgePorts> edges_;
};

}  // namespace fogrelay::player
