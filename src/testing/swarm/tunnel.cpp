#include "testing/swarm/tunnel.h"

namespace fogrelay::swarm {

void Tunnel::carry_packet(const harness::Envelope& envelope, ByteView header, ByteView payload) {
  const Deployment& deployment = host_.deployment;
  const harness::ShardIndex destination = deployment.placement.shard_indices[envelope.destination];
  const std::size_t size = header.size() + payload.size();
  if (is_counted(envelope.time)) ++sent_count_;
  sent_size_ += size;
  const bool is_remote = deployment.shard_hosts[destination] != deployment.options.host_index;
  if (is_remote) {
    ++cross_host_count_;
    cross_host_size_ += size;
  }
  const auto tunnel_header = encode_tunnel_header(envelope, size);
  header_.assign(tunnel_header.begin(), tunnel_header.end());
  header_.insert(header_.end(), header.begin(), header.end());
  send_record(
      is_remote && deployment.options.uses_gateway ? deployment.get_shard_count() : destination,
      header_, payload);
}

MutableByteView Tunnel::get_receive_buffer(const harness::Shard& shard) {
  if (receive_block_ == nullptr ||
      receive_block_->used_size + max_udp_payload_size > harness::PacketArena::Block::capacity) {
    arena_.recycle_blocks(shard.get_time());
    receive_block_ = &arena_.reserve_space(max_udp_payload_size);
  }
  return MutableByteView{receive_block_->bytes}.subspan(receive_block_->used_size,
                                                        max_udp_payload_size);
}

void Tunnel::accept_bundle(harness::Shard& shard, std::size_t size) {
  const std::vector<harness::ShardIndex>& shard_indices = host_.deployment.placement.shard_indices;
  const TimePoint now = shard.get_time();
  ByteView bundle = ByteView{receive_block_->bytes}.subspan(receive_block_->used_size, size);
  receive_block_->used_size += size;
  while (std::optional<harness::Packet> packet = take_tunnel_record(bundle, now)) {
    harness::Envelope& envelope = packet->envelope;
    if (std::max(envelope.source, envelope.destination) >= shard_indices.size() ||
        shard_indices[envelope.destination] != index_) {
      return;
    }
    if (is_counted(envelope.time)) ++received_count_;
    if (const TimePoint node_time = shard.get_node_time(envelope.destination);
        envelope.time < node_time) {
      shard.get_recorder().record_lateness(node_time - envelope.time);
      ++late_count_;
      total_lateness_ += node_time - envelope.time;
      envelope.time = node_time;
    }
    packet->order = next_order_++;
    receive_block_->keep_until(envelope.time);
    shard.add_packet(*packet);
  }
}

void Tunnel::discard_bundle(ByteView bundle, TimePoint now) {
  while (const std::optional<harness::Packet> packet = take_tunnel_record(bundle, now)) {
    if (is_counted(packet->envelope.time)) ++received_count_;
  }
}

void Tunnel::collect_metrics(MetricSink& sink) const {
  const auto add_count = [&](std::string_view name, auto count) {
    sink.add_metric(name, {}, static_cast<double>(count));
  };
  add_count("socket_packets_sent", sent_count_);
  add_count("socket_packets_sent_across_hosts", cross_host_count_);
  add_count("socket_packets_received", received_count_);
  add_count("socket_packets_late", late_count_);
  add_count("socket_lateness_s", to_seconds(total_lateness_));
  add_count("socket_bytes_sent", sent_size_);
  add_count("socket_bytes_sent_across_hosts", cross_host_size_);
}

}  // namespace fogrelay::swarm
