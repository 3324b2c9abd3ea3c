// Transport::tcp: each datagram is a frame with a 2-byte big-endian size. As with UDP, a datagram
// that cannot be queued is dropped, and the roles' own retries recover from a lost connection.
#pragma once

#include <list>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/units.h"
#include "drivers/posix/stream_filter.h"
#include "drivers/posix/task_queue.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {

class TcpTransport {
 public:
  static constexpr std::size_t max_queue_size = 256 << 10;  // Per connection, in bytes.
  static constexpr Duration idle_timeout = 10s;
  static constexpr Duration first_frame_timeout = 3s;

  // One IP address (IPv6: one /64 prefix) has a share of 1/16 of `max_connection_count`, and at
  // least
  // 4. It may exceed that with connections whose clients have opened a channel, while a quarter of
  // the count is free. At that count, a listener closes the oldest connection without a channel.
  explicit TcpTransport(std::size_t max_connection_count);

  // Accepts connections on `address` and the addresses of earlier calls, and opens none. Throws
  // std::system_error.
  void start_listening(Address address);
  // Accepts other protocols too. A connection is closed if `reserve_upload` refuses the size of one
  // of its filter's replies.
  void accept_protocols(StreamFilterFactory create_filter,
                        std::function<bool(std::size_t wire_size)> reserve_upload);
  // Readable when handle_events has work.
  [[nodiscard]] int get_descriptor() const { return epoll_.get_value(); }
  void handle_events(TimePoint now, const DatagramHandler& handle_datagram);
  void queue_datagram(TimePoint now, const Address& destination, ByteView header, ByteView payload);
  void flush_datagrams();
  // Call about every second.
  void close_idle_connections(TimePoint now);

  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }
  [[nodiscard]] std::uint64_t get_refused_count() const { return refused_count_; }

 private:
  struct SourceCounts {
    std::size_t total = 0;
    std::size_t served = 0;
  };
  struct Connection {
    Address address;
    FileDescriptor descriptor;
    TimePoint expiry_time;
    Bytes input;  // An incomplete frame.
    Bytes output;
    std::unique_ptr<StreamFilter> filter;
    Bytes unfiltered_output;
    std::optional<std::list<Address>::iterator> unserved_position;
    bool is_served = false;
    bool has_input = false;
    bool is_blocked = false;  // EPOLLOUT is requested.
  };

  void accept_connections(TimePoint now, int listener);
  Connection* open_connection(TimePoint now, const Address& destination);
  Connection* add_connection(TimePoint now, const Address& address, FileDescriptor descriptor);
  void remove_connection(Address address);
  [[nodiscard]] bool is_over_share(const Address& prefix) const;
  void remove_from_unserved(Connection& connection);
  // These five return false if the connection has failed.
  bool read_frames(TimePoint now, Connection& connection, const DatagramHandler& handle_datagram);
  bool decode_frames(TimePoint now, Connection& connection, ByteView bytes,
                     const DatagramHandler& handle_datagram);
  // Keeps what follows the last whole frame of `bytes`.
  static bool deliver_frames(TimePoint now, Connection& connection, ByteView bytes,
                             const DatagramHandler& handle_datagram);
  bool filter_input(Connection& connection, ByteView bytes);
  bool write_frames(Connection& connection);
  void watch_listeners();
  void resume_filters(TimePoint now, const DatagramHandler& handle_datagram);

  std::size_t max_connection_count_;
  StreamFilterFactory create_filter_;
  std::function<bool(std::size_t)> reserve_upload_;
  FileDescriptor epoll_;
  std::vector<FileDescriptor> listeners_;
  std::unordered_map<Address, Connection> connections_;
  std::unordered_map<Address, SourceCounts> connection_counts_;  // By IP address or prefix.
  // Accepted connections that have carried no PacketType::sealed_reply, the oldest first.
  std::list<Address> unserved_addresses_;
  std::vector<Address> unflushed_addresses_;
  // The filters' threads may outlive *this. Their tasks fill resumed_addresses_.
  std::shared_ptr<TaskQueue> filter_tasks_;
  std::vector<Address> resumed_addresses_;
  std::uint64_t dropped_count_ = 0;
  std::uint64_t refused_count_ = 0;  // Of accepted connections.
};

}  // namespace fogrelay::posix
