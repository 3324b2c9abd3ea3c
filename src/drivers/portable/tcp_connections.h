// The client's side of Transport::tcp: each datagram is a frame with a 2-byte big-endian size. A
// datagram that cannot be queued is dropped, and the role's retries recover from a lost connection.
#pragma once

#include <boost/asio/io_context.hpp>
#include <map>

#include "base/node.h"
#include "drivers/portable/endpoint.h"

namespace fogrelay::portable {

class TcpConnections {
 public:
  using DatagramHandler = std::function<void(const Address& source, ByteView datagram)>;

  // `context` must outlive *this, and must not run afterwards.
  TcpConnections(asio::io_context& context, DatagramHandler handle_datagram)
      : context_(context), handle_datagram_(std::move(handle_datagram)) {}

  // Connects at the first datagram to `destination`.
  void send_datagram(const Address& destination, ByteView header, ByteView payload);
  void close_idle_connections(TimePoint now);  // Call it about every second.

 private:
  class Connection;
  asio::io_context& context_;
  DatagramHandler handle_datagram_;
  std::map<Address, std::shared_ptr<Connection>> connections_;
};

}  // namespace fogrelay::portable
