// One node's connection to the network: rate, queue, loss, jitter, NAT and partitions.
#pragma once

#include <map>
#include <optional>

#include "testing/harness/link/fault_state.h"
#include "testing/harness/link/nat.h"
#include "testing/harness/link/packet.h"
#include "testing/harness/link/shaper.h"

namespace fogrelay::harness {

enum class LinkOutcome : std::uint8_t {
  sent,
  delivered,
  uplink_overflow,
  downlink_overflow,
  random_loss,
  partitioned,
  filtered,  // By a NAT or a UDP block, or the port is closed.
  oversized,
  unroutable,
  receiver_down,
  socket_overflow,
  tampered_drop,
};
inline constexpr std::array<std::string_view, 12> link_outcome_names{
    "sent",        "delivered",     "uplink_overflow", "downlink_overflow",
    "random_loss", "partitioned",   "filtered",        "oversized",
    "unroutable",  "receiver_down", "socket_overflow", "tampered_drop"};

struct LinkCounters {
  std::array<std::uint64_t, link_outcome_names.size()> packet_counts{};
  void count_packet(LinkOutcome outcome) { ++packet_counts[static_cast<std::size_t>(outcome)]; }
};

// TCP is reliable and ordered: a lost segment costs its connection one RTT.
class AccessLink {
 public:
  // The references must outlive *this.
  AccessLink(const World& world, NodeIndex node, LinkCounters& counters);

  void apply_faults(const FaultState& faults);
  // The node's process has started, and listens on `port`.
  void open_socket(std::uint16_t port);

  // Returns nullopt if the packet is lost. `datagram_size` excludes IP and transport headers.
  [[nodiscard]] std::optional<Envelope> pass_uplink(TimePoint now, Endpoint remote,
                                                    Transport transport, std::size_t datagram_size);
  // Returns when the packet reaches the home, or nullopt if it is lost. Call it in time order.
  [[nodiscard]] std::optional<TimePoint> pass_downlink(const Envelope& envelope,
                                                       std::size_t datagram_size);
  // True if a packet that has passed the downlink reaches the socket.
  [[nodiscard]] bool pass_firewall(const Envelope& envelope);

 private:
  struct TcpConnection {
    TimePoint last_arrival_time;
    TimePoint last_delivery_time;
  };
  std::nullopt_t drop_packet(LinkOutcome outcome);
  [[nodiscard]] bool is_unreachable(NodeIndex peer) const;
  [[nodiscard]] Duration draw_jitter(NodeIndex peer);
  [[nodiscard]] Duration draw_retransmission_delay(LossModel& loss, NodeIndex peer);
  [[nodiscard]] std::optional<TimePoint> enqueue_packet(TimePoint now, Transport transport,
                                                        std::size_t wire_size);

  // Returns when a packet that leaves the uplink at `time` has passed the policer and the link to
  // the ISP of `destination`, or nullopt if either drops it.
  [[nodiscard]] std::optional<TimePoint> pass_provider(TimePoint time, NodeIndex destination,
                                                       std::size_t wire_size);

  const World& world_;
  LinkCounters& counters_;
  NodeIndex node_;
  std::uint16_t port_ = 0;
  bool shapes_downlink_;  // Players; every other role shapes its uplink.
  bool is_udp_blocked_;
  std::uint8_t unreachable_role_mask_ = 0;
  std::size_t max_udp_wire_size_ = path_mtu;
  FastRandom random_;
  Shaper shaper_;
  Shaper policer_;  // It meters packets, and delays none.
  Duration policer_burst_{};
  std::map<std::uint32_t, Shaper> peering_shapers_;  // By destination ISP.
  Duration queue_limit_;
  Duration extra_delay_{};
  LossModel uplink_loss_;
  LossModel downlink_loss_;
  std::optional<Nat> nat_;
  std::map<NodeIndex, TcpConnection> tcp_connections_;
};

}  // namespace fogrelay::harness
