// The input of some of a node's clients. A sending thread reads their socket, and runs an input
// filter, such as the WebRTC endpoint, and the node's InputDecoder. The node's thread gets the
// results in batches. See journal/edge-threads.md.
#pragma once

#include <atomic>
#include <mutex>

#include "base/input_decoder.h"
#include "base/node_proxy.h"
#include "base/peer_prefetcher.h"
#include "drivers/posix/input_shedder.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {

class InputShard {
 public:
  // When the reading thread must call read_socket again.
  struct WakeCondition {
    TimePoint time = infinite_future;
    bool includes_input = false;  // It must also do so when the socket becomes readable.
  };
  struct Consumer {
    Node& node;
    Network& network;
    const DatagramHandler& handle_datagram;
  };

  // `socket` must outlive every call. read_socket calls `wake_consumer` when it has queued input.
  InputShard(const UdpSocket& socket, BacklogTolerance get_tolerance,
             std::function<void()> wake_consumer);
  ~InputShard();

  // Thread-safe. Reads one batch of datagrams.
  WakeCondition read_socket();

  // The rest is for the node's thread.

  // For the filter's own datagrams, which the node's thread sends. The filter's reserve_upload
  // always succeeds, and the datagram that follows it is dropped if the node then refuses.
  [[nodiscard]] Network& get_network();
  // Takes the role of `filter`. The socket is read only between these two calls, and both
  // arguments must be valid for that long. `decoder` may be null.
  void start_reading(NodeProxy& filter, InputDecoder* decoder);
  void stop_reading();
  // For a client's datagram that has arrived at another socket.
  void filter_datagram(const Address& source, ByteView datagram);
  // Rethrows an exception of the filter.
  [[nodiscard]] bool has_input();
  // When the oldest input that deliver_input has yet to pass on was queued, or infinite_future.
  [[nodiscard]] TimePoint get_input_time() const;
  // Passes some of the input to the node, and the filter's datagrams to its network. Returns the
  // number of decoded datagrams, which bypass Consumer::handle_datagram.
  std::size_t deliver_input(TimePoint now, const Consumer& consumer);
  // The filter does not run while the result is held.
  [[nodiscard]] std::unique_lock<std::mutex> lock_filter() const {
    return std::unique_lock{filter_mutex_};
  }
  // Needs lock_filter.
  [[nodiscard]] std::uint64_t get_shed_count() const;

 private:
  enum class Action : std::uint8_t { receive, receive_decoded, send, send_alternate, reserve };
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

  [[nodiscard]] WakeCondition filter_datagrams(TimePoint now);
  void publish_batch(TimePoint now);
  void prefetch_input() const;

  const UdpSocket& socket_;
  std::function<void()> wake_consumer_;

  mutable std::mutex filter_mutex_;  // Guards the next eight. It is locked first.
  Node* filter_ = nullptr;
  PeerPrefetcher* prefetcher_ = nullptr;  // The filter, if it is one.
  std::vector<Address> sources_;          // These two hold the datagrams of one read.
  std::vector<ByteView> datagrams_;
  std::unique_ptr<Recorder> recorder_;
  UdpReceiver receiver_;
  InputShedder shedder_;
  TimePoint discard_time_;  // When the socket's queued errors are next discarded.

  alignas(64) std::mutex queue_mutex_;  // Guards writes of the next four.
  Batch queued_batch_;
  std::exception_ptr error_;
  std::atomic<TimePoint> queue_time_ = infinite_future;  // Of the first record or of error_.
  std::atomic<bool> is_queue_full_ = false;

  alignas(64) Batch current_batch_;
  TimePoint current_time_;  // The queue_time_ of current_batch_.
  InputDecoder* decoder_ = nullptr;
  std::vector<DecodedDatagram> decoded_datagrams_;
  std::size_t record_index_ = 0;
  std::size_t byte_offset_ = 0;
  bool is_reservation_refused_ = false;
};

}  // namespace fogrelay::posix
