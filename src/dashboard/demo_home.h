// One home of the demo: a real fog node or player, on its own socket and thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "core/random.h"
#include "runtime/event_loop.h"

namespace fogrelay {

class DemoHome final : private Network {
 public:
  using NodeFactory =
      std::function<std::unique_ptr<Node>(Network& network, const Address& local_address)>;

  explicit DemoHome(const NodeFactory& create_node);
  // The node says goodbye to its peers, unless the loss rate is 1.
  ~DemoHome() override;

  // Drops this share of the datagrams that the node sends.
  void set_loss_rate(double loss_rate) { loss_rate_ = loss_rate; }

 private:
  void send(const Address& destination, ByteView header, ByteView payload) override;

  EventLoop loop_{{}};
  Random random_{generate_system_seed()};
  std::atomic<double> loss_rate_ = 0;
  std::unique_ptr<Node> node_;
  std::jthread thread_;
};

}  // namespace fogrelay
