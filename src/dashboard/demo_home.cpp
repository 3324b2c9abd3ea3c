#include "dashboard/demo_home.h"

namespace fogrelay {

DemoHome::DemoHome(const NodeFactory& create_node)
    : node_(create_node(*this, loop_.get_local_address())),
      thread_([this] { loop_.run_node(*node_); }) {}

DemoHome::~DemoHome() {
  loop_.request_stop();
  thread_.join();
}

void DemoHome::send(const Address& destination, ByteView header, ByteView payload) {
  const double loss_rate = loss_rate_;
  if (loss_rate > 0 && random_.generate_fraction() < loss_rate) return;
  loop_.get_network().send(destination, header, payload);
}

}  // namespace fogrelay
