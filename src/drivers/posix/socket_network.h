// The Network of one sending thread.
#pragma once

#include "base/node.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {

class SocketNetwork final : public Network {
 public:
  // `socket` must outlive *this.
  explicit SocketNetwork(const UdpSocket& socket) : socket_(socket) {}

  void send(const Address& destination, ByteView header, ByteView payload) override {
    sender_.queue_datagram(socket_, destination, header, payload);
  }
  void flush_datagrams() { sender_.flush_datagrams(); }
  [[nodiscard]] const UdpSocket& get_socket() const { return socket_; }
  [[nodiscard]] const UdpSendCounters& get_counters() const { return sender_.get_counters(); }

 private:
  const UdpSocket& socket_;
  UdpSender sender_;
};

}  // namespace fogrelay::posix
