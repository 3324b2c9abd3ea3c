// Sends the claim of each running stream to the scheduler that counts its account, and to that
// scheduler's successors while it does not answer.
#pragma once

#include "policy/stream_evidence.h"
#include "transport/peer_set.h"

namespace fogrelay::edge {

class StreamReporter {
 public:
  using ExcessHandler = std::function<void(TimePoint now, const StreamClaim& claim)>;

  // With a `max_stream_count` of 0, it sends nothing. The references must outlive *this.
  StreamReporter(const NodeConfig& config, std::uint32_t max_stream_count,
                 const ClientIdentity& identity, Network& network, ExcessHandler handle_excess);

  void set_sites(const ClusterInfo& cluster);
  // Returns false if the datagram is not from a scheduler.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // Queues `claims`, and sends the batches that are due. Call many times per second.
  void send_claims(TimePoint now, const std::vector<RunningStream>& claims);

 private:
  struct SchedulerConnection : PeerConnection {
    std::vector<RunningStream> claims;
    TimePoint due_time;
    Duration clock_offset{};  // The scheduler's clock is at least this far ahead.
  };
  void send_batch(TimePoint now, SchedulerConnection& scheduler);

  std::uint32_t max_stream_count_;
  PeerSet<SchedulerConnection> schedulers_;
  ExcessHandler handle_excess_;
};

}  // namespace fogrelay::edge
