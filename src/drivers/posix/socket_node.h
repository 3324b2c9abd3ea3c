// One node on its own UDP socket, for a thread that drives many nodes in turn.
#pragma once

#include <memory>

#include "base/pause_detector.h"
#include "drivers/posix/tcp_transport.h"

namespace fogrelay::posix {

// It opens a TCP connection at the first datagram to a Transport::tcp address.
class SocketNode : public Network {
 public:
  // `sender` must outlive *this. Throws std::system_error if `bind_address` cannot be bound.
  SocketNode(UdpSender& sender, const Address& bind_address)
      : sender_(sender), socket_(bind_address) {}

  [[nodiscard]] const UdpSocket& get_socket() const { return socket_; }
  // Gives `node` its queued datagrams and its timeout, without blocking. It reads the UDP socket
  // only if `is_readable`.
  void poll_node(TimePoint now, Node& node, UdpReceiver& receiver, bool is_readable = true);
  // Calls Node::shut_down, and sends the node's last datagrams.
  void stop_node(TimePoint now, Node& node);

  void send(const Address& destination, ByteView header, ByteView payload) override;

 private:
  void flush_datagrams();

  UdpSender& sender_;
  UdpSocket socket_;
  std::unique_ptr<TcpTransport> tcp_;
  PauseDetector pause_detector_;
  TimePoint now_;
  TimePoint tcp_check_time_;
};

}  // namespace fogrelay::posix
