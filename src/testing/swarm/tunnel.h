// One shard's end of the real network.
#pragma once

#include "testing/swarm/host_state.h"
#include "testing/swarm/tunnel_format.h"

namespace fogrelay::swarm {

// Subclasses send the records. Counts them, so that the report shows real losses.
class Tunnel : public harness::PacketCarrier {
 public:
  Tunnel(const HostState& host, harness::ShardIndex index) : host_(host), index_(index) {}

  void carry_packet(const harness::Envelope& envelope, ByteView header, ByteView payload) final;
  // Returns memory for one received bundle. Follow it with accept_bundle.
  [[nodiscard]] MutableByteView get_receive_buffer(const harness::Shard& shard);
  // Adds the packets in the first `size` bytes of the buffer to `shard`. A late packet is handled
  // at once, and counts towards the lateness of the harness.
  void accept_bundle(harness::Shard& shard, std::size_t size);
  // Counts the packets as received, although an overloaded server drops them.
  void discard_bundle(ByteView bundle, TimePoint now);
  void collect_metrics(MetricSink& sink) const final;

 protected:
  // `destination` indexes HostState::get_shard_addresses. `header` starts with the tunnel header.
  virtual void send_record(harness::ShardIndex destination, ByteView header, ByteView payload) = 0;

 private:
  // Packets that are still in flight at the end are neither sent nor received.
  [[nodiscard]] bool is_counted(TimePoint time) const {
    return time < host_.plan.get_end_time() - 1s;
  }

  const HostState& host_;
  harness::ShardIndex index_;
  harness::PacketArena arena_;
  harness::PacketArena::Block* receive_block_ = nullptr;
  Bytes header_;
  std::uint32_t next_order_ = 0;
  std::uint64_t sent_count_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t late_count_ = 0;
  Duration total_lateness_{};
  std::uint64_t sent_size_ = 0;
  std::uint64_t cross_host_count_ = 0;
  std::uint64_t cross_host_size_ = 0;
};

}  // namespace fogrelay::swarm
