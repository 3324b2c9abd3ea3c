// Chooses between UDP and TCP for a player's sessions at edges.
#pragma once

#include "roles/player/edges/edge_client.h"
#include "roles/player/edges/path_prober.h"
#include "roles/player/edges/tcp_loss_probe.h"
#include "roles/player/renditions/link_estimator.h"

namespace fogrelay::player {

// Until a server first answers, the transports alternate, or in a browser run in parallel. After
// that, a change of transport costs the player its sessions and fog nodes, so it needs a
// measurement: silence alone may be an outage. See journal/transport-selection.md.
class TransportSelector {
 public:
  // The references must outlive *this.
  TransportSelector(const Settings& settings, Network& network, Random& random,
                    const EdgeClient& client, TimePoint now);

  // Call for every datagram. Returns true if it is the reply to a probe.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // A server has answered over `transport`. Returns true if the player changes to that: to UDP if
  // it has no known fault, and to TCP if nothing else has answered yet.
  [[nodiscard]] bool handle_answer(TimePoint now, Transport transport);
  // After the player's own pause, the network gets time to answer before it is judged.
  void restart_silence(TimePoint now);
  // Returns true if the transport has changed.
  [[nodiscard]] bool check_transport(TimePoint now, const LinkEstimator& link);

  [[nodiscard]] Transport get_transport() const { return transport_; }
  [[nodiscard]] bool has_reached_server() const { return has_reached_server_; }
  // True just after a change to TCP. If the fault is short, the fog nodes can supply its backlog.
  [[nodiscard]] bool may_udp_return(TimePoint now) const;
  // True on TCP if the fault may affect only the paths to edges.
  [[nodiscard]] bool may_reach_fog_nodes(TimePoint now) const;
  // True while the player tests whether a downlink that is slow for UDP is also slow for TCP.
  [[nodiscard]] bool is_testing_tcp() const { return loss_probe_ || test_end_time_; }
  // True if nothing plays, and no edge has answered for several seconds.
  [[nodiscard]] bool are_servers_unreachable(TimePoint now) const;
  // The reason for a fallback to TCP, once it is proven and an edge has answered over TCP.
  [[nodiscard]] std::optional<std::string_view> take_fallback_reason();

 private:
  enum class UdpFault : std::uint8_t { blocked, path_mtu, throttled };

  void track_playback(TimePoint now);
  [[nodiscard]] bool has_first_contact_failed(TimePoint now) const;
  [[nodiscard]] bool awaits_webrtc(TimePoint now) const;
  // True if a browser waits for admission, and the edges that it had reached no longer answer.
  [[nodiscard]] bool needs_websockets(TimePoint now) const;
  void send_tcp_hellos(TimePoint now);
  [[nodiscard]] bool are_edges_silent(TimePoint now) const;
  [[nodiscard]] bool is_join_unanswered(TimePoint now) const;
  [[nodiscard]] bool is_udp_silent(TimePoint now) const;
  [[nodiscard]] bool is_playback_impaired(TimePoint now) const;
  [[nodiscard]] Duration get_stall_timeout() const;
  [[nodiscard]] std::optional<UdpFault> probe_udp(TimePoint now);
  [[nodiscard]] bool is_only_udp_lossy(TimePoint now, const LinkEstimator& link);
  [[nodiscard]] bool start_tcp_test(TimePoint now, const LinkEstimator& link);
  [[nodiscard]] bool should_leave_tcp(TimePoint now);
  void switch_transport(TimePoint now, std::optional<UdpFault> fault = std::nullopt);

  Network& network_;
  Random& random_;
  const EdgeClient& client_;
  EdgeSet& edges_ = client_.get_edges();
  const Timeline& timeline_ = client_.get_timeline();
  PathProber prober_;
  std::optional<TcpLossProbe> loss_probe_;
  std::size_t min_full_stripe_size_;
  Duration backlog_budget_;
  Transport transport_ = Transport::udp;
  std::optional<UdpFault> fault_;  // Why the transport is TCP, if that is known.
  bool has_reached_server_ = false;
  bool has_switched_ = false;
  bool has_reported_fault_ = false;
  std::uint64_t played_count_ = 0;
  std::uint64_t skipped_count_ = 0;
  TimePoint switch_time_;
  TimePoint receive_time_;      // On the current transport.
  TimePoint edge_answer_time_;  // Of a control packet, which proves both directions.
  TimePoint full_stripe_time_ = infinite_past;
  // The same, without the stripes of fog nodes while direct stripes should arrive too.
  TimePoint edge_full_stripe_time_ = infinite_past;
  // Of the first full stripe over TCP since the last one over UDP.
  std::optional<TimePoint> tcp_only_stripe_time_;
  TimePoint play_time_;
  TimePoint skip_time_ = infinite_past;
  TimePoint impairment_time_ = infinite_past;
  TimePoint loss_time_ = infinite_past;  // When LinkEstimator::may_be_policed last held.
  TimePoint next_tcp_hello_time_ = infinite_past;
  TimePoint next_probe_time_ = infinite_past;
  std::optional<TimePoint> test_end_time_;
  TimePoint next_test_time_ = infinite_past;
  std::optional<TimePoint> retest_end_time_;  // Until then, throttled UDP is being tried again.
  Duration test_backoff_{};
};

}  // namespace fogrelay::player
