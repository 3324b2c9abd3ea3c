// Spreads one socket's send calls over threads. They are most of an edge's CPU time, so one state
// machine, with one ledger and one deadline order, can use several cores. Unlike FanOutPool, it
// lets the node carry on while the threads send. See journal/data-plane-speed.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/udp_socket.h"

namespace fogrelay {

// For one calling thread. Batches start in order, but run at the same time, so datagrams that are
// queued within about a millisecond can be reordered, as they can on any network.
class ParallelSender {
 public:
  // `socket` must outlive *this. `thread_count` is at least 1.
  ParallelSender(const UdpSocket& socket, std::size_t thread_count);
  ~ParallelSender();  // Waits until the flushed datagrams are sent.

  // Copies the datagram. While the threads are more than a few milliseconds behind, the caller
  // sends too, so a backlog stays in the node's own queue, which knows the priorities.
  void queue_datagram(const Address& destination, ByteView header, ByteView payload);
  void flush_datagrams();
  [[nodiscard]] UdpSendCounters get_counters() const;

 private:
  class Batch;
  // Returns an immutable copy of `payload`, or nullptr if it is too small to be worth sharing.
  [[nodiscard]] const std::shared_ptr<const Bytes>* share_payload(ByteView payload);
  void submit_batch();
  void send_batches(const std::stop_token& stop_token, UdpSendCounters& counters);

  const UdpSocket& socket_;
  UdpSender local_sender_;
  std::vector<std::shared_ptr<const Bytes>> shared_payloads_;  // By the caller's address.
  std::unique_ptr<Batch> open_batch_;
  Address previous_destination_;

  // The threads share the members from here on, which therefore start a cache line.
  alignas(64) mutable std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<std::unique_ptr<Batch>> queued_batches_;
  std::atomic<std::size_t> queued_count_ = 0;  // Its size, for reading without the lock.
  std::vector<std::unique_ptr<Batch>> unused_batches_;
  std::vector<UdpSendCounters> thread_counters_;
  std::vector<std::jthread> threads_;
};

}  // namespace fogrelay
