#include "testing/harness/link/access_link.h"

namespace fogrelay::harness {
namespace {

constexpr Duration default_queue_limit = 100ms;
// A TCP sender's socket buffer adds to the link's queue. Beyond it, the driver drops frames.
constexpr Duration tcp_send_buffer_duration = 1s;
constexpr int max_retransmission_count = 16;

std::size_t get_wire_size(Transport transport, std::size_t datagram_size) {
  Address address = Address::from_ipv4(0, 0);
  address.transport = transport;
  return datagram_size + address.get_wire_overhead();
}

}  // namespace

AccessLink::AccessLink(const World& world, NodeIndex node, LinkCounters& counters)
    : world_(world),
      counters_(counters),
      node_(node),
      shapes_downlink_(world.get_node(node).role == Role::player),
      is_udp_blocked_(shapes_downlink_ &&
                      world.get_scenario().players[world.get_node(node).group].udp_blocked),
      random_(world.get_scenario().seed, RandomPurpose::link, node),
      queue_limit_(scale_duration(default_queue_limit, 1 / world.get_bitrate_scale())) {
  const NodeSpec& spec = world.get_node(node);
  if (spec.role == Role::fog) {
    queue_limit_ = from_seconds(world.get_scenario().fog[spec.group].queue_ms / 1000);
  }
  if (const scenario::NatKind kind = world.get_access(node).nat; kind != scenario::NatKind::open) {
    nat_.emplace(kind);
  }
  apply_faults({});
}

void AccessLink::apply_faults(const FaultState& faults) {
  const scenario::AccessSpec& access = world_.get_access(node_);
  const double loss = 1 - (1 - access.loss) * (1 - faults.extra_loss);
  uplink_loss_.set_loss(loss, access.loss_burst);
  downlink_loss_.set_loss(loss, access.loss_burst);
  // CpuQuota limits what a node sends. What a player can take in is limited here.
  const double cpu_ratio = shapes_downlink_ ? faults.run_fraction : 1;
  shaper_.set_rate(
      Bitrate::from_mbps(cpu_ratio * std::min(world_.get_node(node_).rate_mbps * faults.rate_ratio,
                                              faults.max_rate_mbps)));
  policer_burst_ = faults.policer_burst;
  if (policer_burst_ > 0us) policer_.set_rate(Bitrate::from_mbps(faults.policed_rate_mbps));
  std::erase_if(peering_shapers_,
                [&](const auto& entry) { return !faults.peering_ratios.contains(entry.first); });
  for (const auto& [isp, ratio] : faults.peering_ratios)
    peering_shapers_[isp].set_rate(Bitrate::from_mbps(world_.get_node(node_).rate_mbps * ratio));
  extra_delay_ = faults.extra_delay;
  unreachable_role_mask_ = faults.unreachable_role_mask;
  max_udp_wire_size_ = faults.max_udp_wire_size;
}

void AccessLink::open_socket(std::uint16_t port) {
  port_ = port;
  tcp_connections_.clear();
  if (nat_) nat_->clear_mappings();
}

std::optional<Envelope> AccessLink::pass_uplink(TimePoint now, Endpoint remote, Transport transport,
                                                std::size_t datagram_size) {
  counters_.count_packet(LinkOutcome::sent);
  const bool is_udp = transport != Transport::tcp;
  const std::size_t wire_size = get_wire_size(transport, datagram_size);
  if (is_udp ? wire_size > max_udp_wire_size_ : datagram_size > max_datagram_size) {
    return drop_packet(LinkOutcome::oversized);
  }
  if (is_udp && is_udp_blocked_) return drop_packet(LinkOutcome::filtered);
  Envelope envelope{
      .time = now,
      .source = node_,
      .destination = remote.node,
      .source_port = is_udp && nat_ ? nat_->translate_outbound(now, remote) : port_,
      .destination_port = remote.port,
      .transport = transport,
  };
  if (!shapes_downlink_) {
    std::optional<TimePoint> departure_time = enqueue_packet(now, transport, wire_size);
    if (departure_time && is_udp)
      departure_time = pass_provider(*departure_time, remote.node, wire_size);
    if (!departure_time) return drop_packet(LinkOutcome::uplink_overflow);
    envelope.time = *departure_time;
  }
  if (is_unreachable(remote.node)) return drop_packet(LinkOutcome::partitioned);
  const Duration path_delay = world_.get_path_delay(node_, remote.node);
  envelope.time += path_delay + extra_delay_ + draw_jitter(remote.node);
  if (is_udp) {
    if (uplink_loss_.draw_loss(random_)) return drop_packet(LinkOutcome::random_loss);
    return envelope;
  }
  const auto [entry, is_new_connection] = tcp_connections_.try_emplace(remote.node);
  if (is_new_connection) envelope.time += 2 * path_delay;
  envelope.time += draw_retransmission_delay(uplink_loss_, remote.node);
  envelope.time = entry->second.last_arrival_time =
      std::max(envelope.time, entry->second.last_arrival_time + 1us);
  return envelope;
}

std::optional<TimePoint> AccessLink::pass_downlink(const Envelope& envelope,
                                                   std::size_t datagram_size) {
  const bool is_udp = envelope.transport != Transport::tcp;
  if (is_unreachable(envelope.source)) return drop_packet(LinkOutcome::partitioned);
  if (is_udp && get_wire_size(envelope.transport, datagram_size) > max_udp_wire_size_) {
    return drop_packet(LinkOutcome::oversized);
  }
  std::optional<TimePoint> time = envelope.time;
  if (shapes_downlink_) {
    // The host has reset the TCP connections of a process that was killed, so their senders stop.
    if (!is_udp && envelope.destination_port != port_) return drop_packet(LinkOutcome::filtered);
    time = enqueue_packet(envelope.time, envelope.transport,
                          get_wire_size(envelope.transport, datagram_size));
    if (!time) return drop_packet(LinkOutcome::downlink_overflow);
  }
  if (is_udp) {
    if (downlink_loss_.draw_loss(random_)) return drop_packet(LinkOutcome::random_loss);
    return time;
  }
  TimePoint& last_delivery_time = tcp_connections_[envelope.source].last_delivery_time;
  last_delivery_time = std::max(last_delivery_time,
                                *time + draw_retransmission_delay(downlink_loss_, envelope.source));
  return last_delivery_time;
}

bool AccessLink::pass_firewall(const Envelope& envelope) {
  bool is_accepted = envelope.destination_port == port_;
  if (envelope.transport != Transport::tcp && is_udp_blocked_) {
    is_accepted = false;
  } else if (envelope.transport != Transport::tcp && nat_) {
    is_accepted = nat_->accepts_inbound(envelope.time, {envelope.source, envelope.source_port},
                                        envelope.destination_port);
  }
  if (!is_accepted) counters_.count_packet(LinkOutcome::filtered);
  return is_accepted;
}

std::optional<TimePoint> AccessLink::pass_provider(TimePoint time, NodeIndex destination,
                                                   std::size_t wire_size) {
  if (policer_burst_ > 0us && !policer_.enqueue_packet(time, wire_size, policer_burst_))
    return std::nullopt;
  if (peering_shapers_.empty() || world_.get_node(destination).role != Role::player) return time;
  const auto entry = peering_shapers_.find(world_.get_node(destination).isp);
  if (entry == peering_shapers_.end()) return time;
  return entry->second.enqueue_packet(
      time, wire_size, scale_duration(default_queue_limit, 1 / world_.get_bitrate_scale()));
}

std::nullopt_t AccessLink::drop_packet(LinkOutcome outcome) {
  counters_.count_packet(outcome);
  return std::nullopt;
}

bool AccessLink::is_unreachable(NodeIndex peer) const {
  return unreachable_role_mask_ != 0 &&
         ((unreachable_role_mask_ >> static_cast<unsigned>(world_.get_node(peer).role)) & 1U) != 0;
}

// Each end adds a uniform delay of up to its jitter_ms to each packet, which reorders packets.
Duration AccessLink::draw_jitter(NodeIndex peer) {
  const double own_ms = world_.get_access(node_).jitter_ms * random_.generate_fraction();
  const double peer_ms = world_.get_access(peer).jitter_ms * random_.generate_fraction();
  return Duration{static_cast<std::int64_t>((own_ms + peer_ms) * 1000)};
}

Duration AccessLink::draw_retransmission_delay(LossModel& loss, NodeIndex peer) {
  int retransmission_count = 0;
  while (retransmission_count < max_retransmission_count && loss.draw_loss(random_)) {
    ++retransmission_count;
  }
  return retransmission_count * 2 * world_.get_path_delay(node_, peer);
}

std::optional<TimePoint> AccessLink::enqueue_packet(TimePoint now, Transport transport,
                                                    std::size_t wire_size) {
  return shaper_.enqueue_packet(
      now, wire_size, queue_limit_ + (transport == Transport::tcp ? tcp_send_buffer_duration : 0s));
}

}  // namespace fogrelay::harness
