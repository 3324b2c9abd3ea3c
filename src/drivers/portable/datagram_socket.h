// A player's UDP socket. It is bound to no address, so it follows a change of network.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/node.h"
#include "drivers/portable/endpoint.h"
#include "drivers/posix/silence_monitor.h"

namespace fogrelay::portable {

struct Datagram {
  Address source;
  ByteView bytes;  // Valid until the next receive_datagram().
  std::optional<Duration> arrival_wall_time;
};

class DatagramSocket {
 public:
#ifdef _WIN32
  static constexpr bool has_arrival_times = false;
#else
  static constexpr bool has_arrival_times = true;
#endif

  // Throws std::runtime_error if no socket can be opened. `context` must outlive *this.
  explicit DatagramSocket(asio::io_context& context);
  ~DatagramSocket() { set_watched(false); }
  DatagramSocket(const DatagramSocket&) = delete;
  DatagramSocket& operator=(const DatagramSocket&) = delete;

  // Drops the datagram if the system refuses it.
  void send_datagram(const Address& destination, ByteView header, ByteView payload);
  [[nodiscard]] std::optional<Datagram> receive_datagram();
  // While the socket is watched, input completes one handler of the context. Call it before each
  // wait, after receive_datagram() has returned nullopt.
  void set_watched(bool is_watched);
  // Replaces a socket that has failed, as iOS makes those of a suspended app do, or that has had no
  // answer for 10 s, as after a router has lost its mapping. Call it about every second.
  void repair_socket(TimePoint now);
  [[nodiscard]] bool is_silent(TimePoint now) const { return silence_.is_silent(now); }

 private:
  ErrorCode open_socket();

#ifndef _WIN32
  // A reactor wakes for each datagram of a registered socket, even without a pending operation. So
  // the socket belongs to a context that never runs, and watcher_ registers it only when needed.
  asio::io_context idle_context_{1};
  asio::posix::stream_descriptor watcher_;
#endif
  asio::ip::udp::socket socket_;
  std::array<std::uint8_t, max_datagram_size + 1> buffer_{};
  posix::SilenceMonitor silence_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t received_count_ = 0;
  TimePoint repair_time_ = infinite_past;
  bool is_dual_stack_ = false;
  bool is_waiting_ = false;
  bool has_failed_ = false;
};

}  // namespace fogrelay::portable
