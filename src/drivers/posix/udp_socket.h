// Non-blocking UDP with batching and segmentation offload. EventLoop uses these classes for one
// node; a driver for many nodes shares one UdpSender and one UdpReceiver per thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"
#include "drivers/posix/file_descriptor.h"

namespace fogrelay::posix {

class CalledAddresses;

struct UdpSocketOptions {
  int receive_buffer_size = 4 << 20;  // Without CAP_NET_ADMIN, net.core.rmem_max limits it.
  int send_buffer_size = 4 << 20;
  bool shares_port = false;           // SO_REUSEPORT.
  bool reuses_address = false;        // SO_REUSEADDR.
  unsigned interface_index = 0;       // Binds the socket to that interface, unless it is 0.
  bool uses_offload = true;           // UDP_SEGMENT and UDP_GRO.
  bool records_arrival_time = false;  // For a node that defers its input.
  // IP_RECVERR, without which Linux reports a datagram that the qdisc drops as sent. It also queues
  // ICMP errors in the receive buffer: call UdpSocket::discard_errors on POLLERR.
  bool reports_send_errors = false;
  // IP_PMTUDISC_DO, with which the kernel computes no IPv4 identification: 5% of a send call.
  // UdpSender lifts it for a datagram above the path MTU, so only one thread may use the socket.
  bool avoids_fragments = false;
  // For wildcard sockets that reply from the address that was called. Several may share it.
  std::shared_ptr<CalledAddresses> called_addresses;
};

class UdpSocket {
 public:
  // Port 0 selects a free port, and "[::]" accepts IPv4 too. Throws std::system_error.
  explicit UdpSocket(const Address& bind_address, const UdpSocketOptions& options = {});

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }
  [[nodiscard]] const Address& get_local_address() const { return local_address_; }
  // False on kernels before 4.18, which many home routers run.
  [[nodiscard]] bool has_segmentation_offload() const { return has_segmentation_offload_; }
  [[nodiscard]] bool avoids_fragments() const { return avoids_fragments_; }
  [[nodiscard]] const std::shared_ptr<CalledAddresses>& get_called_addresses() const {
    return called_addresses_;
  }
  // The granted size for SO_RCVBUF or SO_SNDBUF, comparable to that in UdpSocketOptions.
  [[nodiscard]] int get_buffer_size(int option) const;
  void discard_errors() const;
  // Sends at once, with `hop_limit` as the IP TTL. Returns false if the kernel refuses the
  // datagram.
  [[nodiscard]] bool send_with_hop_limit(const Address& destination, ByteView datagram,
                                         int hop_limit) const;
  // The kernel memory of the datagrams that wait in this host's queues. It exceeds their wire size.
  [[nodiscard]] std::size_t measure_queued_size() const;

 private:
  FileDescriptor descriptor_;
  Address local_address_;
  bool has_segmentation_offload_ = false;
  bool avoids_fragments_ = false;
  std::shared_ptr<CalledAddresses> called_addresses_;
};

// The datagrams that the kernel refused with one errno value.
struct SendFailure {
  int error = 0;
  std::uint64_t count = 0;
  Address destination;  // Of one of the latest.
};

struct UdpSendCounters {
  std::uint64_t datagram_count = 0;
  std::uint64_t dropped_count = 0;  // The kernel refused them: a full buffer or qdisc, or no route.
  std::uint64_t buffer_count = 0;   // One buffer holds up to 64 datagrams to one destination.
  std::array<SendFailure, 12> failures{};  // Further causes are only in dropped_count.

  void add_failure(const SendFailure& failure);
  void add_counters(const UdpSendCounters& other);
};

// Collects datagrams and sends them with one system call. Datagrams of equal size to one
// destination share a GSO buffer. The order per destination is kept. Allocates only at creation.
class UdpSender {
 public:
  explicit UdpSender(std::size_t capacity_bytes = 256 << 10);
  ~UdpSender();

  // Copies the datagram. Flushes first if the queue is full or holds another socket's datagrams.
  // `socket` must stay open until the next flush_datagrams().
  void queue_datagram(const UdpSocket& socket, const Address& destination, ByteView header,
                      ByteView payload);
  void flush_datagrams();
  [[nodiscard]] const UdpSendCounters& get_counters() const;

 private:
  class Queue;
  std::unique_ptr<Queue> queue_;
};

// The datagram is valid only during the call.
using DatagramHandler = std::function<void(const Address& source, ByteView datagram)>;

// Receives with recvmmsg and splits GRO buffers. Allocates only at creation.
class UdpReceiver {
 public:
  // Each buffer reserves 64 KiB of address space; only the pages that are written are resident.
  explicit UdpReceiver(std::size_t buffer_count = 32);
  ~UdpReceiver();

  // Returns true if more may be queued. Each datagram remains valid until the next call.
  bool receive_datagrams(const UdpSocket& socket, const DatagramHandler& handle_datagram);
  // When the datagram that is being handled reached the socket, since the Unix epoch. nullopt
  // without UdpSocketOptions::records_arrival_time.
  [[nodiscard]] std::optional<Duration> get_arrival_wall_time() const { return arrival_wall_time_; }

 private:
  struct Buffers;
  std::unique_ptr<Buffers> buffers_;
  std::optional<Duration> arrival_wall_time_;
};

}  // namespace fogrelay::posix
