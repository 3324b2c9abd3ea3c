#include "apps/dashboard/demo_home.h"

#include "drivers/posix/clock.h"

namespace fogrelay::dashboard {

DemoHome::DemoHome(posix::UdpSender& sender, const NodeFactory& create_node)
    : SocketNode(sender, Address::from_ipv4(0x7f000001, 0)),
      role_(create_node(*node_, get_socket().get_local_address())) {
  node_->set_role(*role_);
}

DemoHome::~DemoHome() { stop_node(posix::get_monotonic_time(), *node_); }

void DemoHome::poll_node(posix::UdpReceiver& receiver) {
  SocketNode::poll_node(posix::get_monotonic_time(), *node_, receiver);
}

void DemoHome::send(const Address& destination, ByteView header, ByteView payload) {
  const bool is_lost = loss_rate_ > 0 && random_.generate_fraction() < loss_rate_;
  if (!is_lost) SocketNode::send(destination, header, payload);
}

}  // namespace fogrelay::dashboard
