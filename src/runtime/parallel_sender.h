// Spreads the send system calls of one socket over worker threads.
//
// The kernel needs about five times as long to send a GSO buffer as a role needs to fill it, so one
// role's thread can keep several workers busy. See journal/origin-fan-out.md.
#pragma once

#include <memory>
#include <vector>

#include "runtime/udp_socket.h"

namespace fogrelay {

inline constexpr std::size_t origin_send_thread_count = 4;  // The default.

// For one calling thread. The order per destination is kept.
class ParallelSender {
 public:
  // `socket` must outlive *this. `thread_count` must be at least 1.
  ParallelSender(const UdpSocket& socket, std::size_t thread_count);
  ~ParallelSender();  // Waits until the flushed datagrams are sent.

  // Copies the datagram. Blocks while the destination's worker is a full queue behind.
  void queue_datagram(const Address& destination, ByteView header, ByteView payload);
  // Starts to send all queued datagrams. Sends a few on the calling thread, which wakes no worker.
  void flush_datagrams();
  [[nodiscard]] UdpSendCounters get_counters() const;

 private:
  class Worker;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fogrelay
