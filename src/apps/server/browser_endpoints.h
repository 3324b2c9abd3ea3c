// A server's WebRTC endpoints: one for each thread that reads its input.
#pragma once

#include <memory>
#include <vector>

#include "base/role.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::server {

class BrowserEndpoints {
 public:
  // Sets the input filters of `loop` and adds a metric source, so *this must outlive run_node.
  // `role` is Role::edge or Role::scheduler.
  BrowserEndpoints(posix::EventLoop& loop, Role role);
  BrowserEndpoints(const BrowserEndpoints&) = delete;
  BrowserEndpoints& operator=(const BrowserEndpoints&) = delete;

  // The role's network, which reaches the browsers of all endpoints.
  [[nodiscard]] Network& get_network() { return *endpoints_.front(); }

 private:
  void collect_metrics(MetricSink& sink) const;

  std::vector<std::unique_ptr<NodeProxy>> endpoints_;
};

}  // namespace fogrelay::server
