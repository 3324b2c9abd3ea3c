#include "drivers/posix/socket_node.h"

namespace fogrelay::posix {
namespace {

constexpr std::size_t max_tcp_connection_count = 16;
constexpr Duration tcp_check_interval = 1s;

}  // namespace

void SocketNode::poll_node(TimePoint now, Node& node, UdpReceiver& receiver, bool is_readable) {
  now_ = now;
  pause_detector_.advance_time(node, now);
  const DatagramHandler handle_datagram = [this, &node](const Address& source, ByteView datagram) {
    node.handle_datagram(now_, source, datagram);
  };
  while (is_readable && receiver.receive_datagrams(socket_, handle_datagram)) continue;
  if (tcp_) tcp_->handle_events(now, handle_datagram);
  if (tcp_ && now >= tcp_check_time_) {
    tcp_check_time_ = now + tcp_check_interval;
    tcp_->close_idle_connections(now);
    if (tcp_->get_connection_count() == 0) tcp_.reset();
  }
  if (node.get_next_timeout() <= now) node.handle_timeout(now);
  flush_datagrams();
}

void SocketNode::stop_node(TimePoint now, Node& node) {
  now_ = now;
  node.shut_down(now);
  flush_datagrams();
}

void SocketNode::send(const Address& destination, ByteView header, ByteView payload) {
  if (destination.transport == Transport::udp)
    return sender_.queue_datagram(socket_, destination, header, payload);
  if (destination.transport != Transport::tcp) return;
  if (!tcp_) tcp_ = std::make_unique<TcpTransport>(max_tcp_connection_count);
  tcp_->queue_datagram(now_, destination, header, payload);
}

void SocketNode::flush_datagrams() {
  sender_.flush_datagrams();
  if (tcp_) tcp_->flush_datagrams();
}

}  // namespace fogrelay::posix
