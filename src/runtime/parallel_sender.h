// Spreads one socket's send calls over threads. They are about 90% of an edge's CPU time, so one
// state machine, with one ledger and one deadline order, can use several cores. Unlike FanOutPool,
// it lets the node carry on while the threads send. See journal/data-plane-speed.md.
#pragma once

#include <memory>
#include <vector>

#include "runtime/udp_socket.h"

namespace fogrelay {

// For one calling thread. A destination always maps to one thread, so its order is kept.
class ParallelSender {
 public:
  // `socket` must outlive *this. `thread_count` is at least 1.
  ParallelSender(const UdpSocket& socket, std::size_t thread_count);
  ~ParallelSender();  // Waits until the flushed datagrams are sent.

  // Copies the datagram. Blocks while its thread is more than a few milliseconds behind, so that a
  // backlog stays in the node's own queue, which knows the priorities.
  void queue_datagram(const Address& destination, ByteView header, ByteView payload);
  void flush_datagrams();
  [[nodiscard]] UdpSendCounters get_counters() const;

 private:
  class Worker;
  // Returns an immutable copy of `payload`, or nullptr if it is too small to be worth sharing.
  [[nodiscard]] const std::shared_ptr<const Bytes>* share_payload(ByteView payload);

  const UdpSocket& socket_;
  UdpSender local_sender_;
  std::vector<std::shared_ptr<const Bytes>> shared_payloads_;  // By the caller's address.
  std::vector<std::unique_ptr<Worker>> workers_;
  Address previous_destination_;
  Worker* previous_worker_ = nullptr;
};

}  // namespace fogrelay
