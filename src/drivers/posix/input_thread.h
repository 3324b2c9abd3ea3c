// Reads a node's UDP socket on a thread of its own, and runs a filter there, such as the WebRTC
// endpoint. The node's thread gets the plaintext in batches. See journal/site-cores.md.
#pragma once

#include <mutex>
#include <thread>

#include "base/node_proxy.h"
#include "drivers/posix/input_shedder.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {

class InputThread {
 public:
  // `socket` must outlive *this. The thread calls `wake_consumer` when input becomes available.
  InputThread(const UdpSocket& socket, BacklogTolerance get_tolerance,
              std::function<void()> wake_consumer);
  ~InputThread();

  // For the filter's own datagrams, which the node's thread sends. The filter's reserve_upload
  // always succeeds, and the datagram that follows it is dropped if the node then refuses.
  [[nodiscard]] Network& get_network();
  // Takes the role of `filter`, which must outlive the result. The thread ends with the result.
  [[nodiscard]] std::jthread start_thread(NodeProxy& filter);

  // The rest is for the node's thread.

  // Reads the socket once, for a caller that cannot wait until the thread is scheduled.
  // Returns true if more may be queued.
  bool read_socket();
  // Rethrows an exception of the filter.
  [[nodiscard]] bool has_input();
  // Passes some of the input to `handle_datagram`, and the filter's datagrams to `network`.
  void deliver_input(const DatagramHandler& handle_datagram, TimePoint now, Node& node,
                     Network& network);
  // The filter does not run while the result is held.
  [[nodiscard]] std::unique_lock<std::mutex> lock_filter() const {
    return std::unique_lock{filter_mutex_};
  }
  // Needs lock_filter.
  [[nodiscard]] std::uint64_t get_shed_count() const { return shedder_.get_shed_count(); }

 private:
  enum class Action : std::uint8_t { receive, send, reserve };
  struct Record {
    Action action{};
    TrafficClass traffic_class{};
    Address address;
    std::uint32_t size = 0;  // Of the datagram in Batch::bytes, or of the reservation.
  };
  struct Batch {
    std::vector<Record> records;
    Bytes bytes;
  };
  class Recorder;

  void run_thread(const std::stop_token& stop_token);
  [[nodiscard]] bool is_queue_full();

  const UdpSocket& socket_;
  std::function<void()> wake_consumer_;

  mutable std::mutex filter_mutex_;  // Guards the next four. It is locked first.
  Node* filter_ = nullptr;
  std::unique_ptr<Recorder> recorder_;
  UdpReceiver receiver_;
  InputShedder shedder_;

  std::mutex queue_mutex_;  // Guards the next two.
  Batch queued_batch_;
  std::exception_ptr error_;

  Batch current_batch_;
  std::size_t record_index_ = 0;
  std::size_t byte_offset_ = 0;
  bool is_reservation_refused_ = false;
};

}  // namespace fogrelay::posix
