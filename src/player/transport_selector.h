// Chooses between UDP and TCP for a player's sessions at edges.
#pragma once

#include "player/edge_client.h"

namespace fogrelay {

// Falls back to TCP if UDP is silent or loses all large datagrams, and returns if UDP recovers.
class TransportSelector {
 public:
  // The references must outlive *this.
  TransportSelector(const ClientIdentity& identity, Network& network, const EdgeClient& edges,
                    const ChunkAssembler& assembler)
      : identity_(identity), network_(network), edges_(edges), assembler_(assembler) {}

  // Call for every datagram. Returns true if it answers this class's own probe.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // A server has answered over UDP. Returns true if the transport has changed.
  [[nodiscard]] bool handle_udp_answer(TimePoint now);
  // After the player's own pause, the network gets time to answer before it is judged.
  void restart_silence(TimePoint now) { receive_time_ = now; }
  // True if a hello to a scheduler is due.
  [[nodiscard]] bool take_hello(TimePoint now);
  // Returns true if the transport has changed.
  [[nodiscard]] bool check_transport(TimePoint now, bool has_requested_stripes);

  [[nodiscard]] Transport get_transport() const { return transport_; }
  // The reason for a fallback to TCP, once.
  [[nodiscard]] std::optional<std::string_view> take_fallback_reason();

 private:
  [[nodiscard]] bool are_edges_silent(TimePoint now) const;
  [[nodiscard]] bool lacks_large_datagrams(TimePoint now, bool has_requested_stripes);
  [[nodiscard]] bool is_udp_blocked(TimePoint now);
  void start_edge_probe(Transport transport);
  void set_transport(TimePoint now, Transport transport);

  const ClientIdentity& identity_;
  Network& network_;
  const EdgeClient& edges_;
  const ChunkAssembler& assembler_;
  Transport transport_ = Transport::udp;
  std::optional<ChannelClient> edge_probe_;  // To the home edge, over the other transport.
  // An edge has answered over TCP only, so a scheduler's answer over UDP proves nothing.
  bool is_edge_udp_blocked_ = false;
  bool drops_large_datagrams_ = false;
  bool has_received_ = false;  // On the current transport.
  bool has_tried_tcp_ = false;
  bool should_report_tcp_ = false;
  TimePoint probe_answer_time_;
  TimePoint first_request_time_;
  TimePoint receive_time_ = infinite_past;
  TimePoint hello_time_ = infinite_past;
};

}  // namespace fogrelay
