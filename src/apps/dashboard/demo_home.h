// One home of the demo: a real fog node or player on its own socket. Several homes share a thread,
// which polls them in turn. See journal/demo-audience.md.
#pragma once

#include <functional>
#include <memory>

#include "base/random.h"
#include "drivers/posix/socket_node.h"
#include "drivers/webrtc/endpoint.h"

namespace fogrelay::dashboard {

class DemoHome final : private posix::SocketNode {
 public:
  using NodeFactory =
      std::function<std::unique_ptr<Node>(Network& network, const Address& local_address)>;

  // `sender` must outlive *this.
  DemoHome(posix::UdpSender& sender, const NodeFactory& create_node);
  // The node tells its peers that it leaves, unless the loss rate is 1.
  ~DemoHome() override;

  // Gives the node its queued datagrams and its timeout. Does not block.
  void poll_node(posix::UdpReceiver& receiver);
  // Drops this share of the datagrams that the node sends.
  void set_loss_rate(double loss_rate) { loss_rate_ = loss_rate; }

 private:
  void send(const Address& destination, ByteView header, ByteView payload) override;

  Random random_{generate_system_seed()};
  double loss_rate_ = 0;
  std::unique_ptr<NodeProxy> node_ = webrtc::create_endpoint({}, *this);
  std::unique_ptr<Node> role_;
};

}  // namespace fogrelay::dashboard
