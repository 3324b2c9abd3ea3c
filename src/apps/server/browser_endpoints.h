// A server's WebRTC endpoints: one for each thread that reads its input.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/role.h"
#include "drivers/posix/event_loop.h"
#include "policy/prefix_table.h"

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
  // A scheduler's endpoints answer site queries from `table`. Any thread may call it.
  void set_prefix_table(std::shared_ptr<const PrefixTable> table);

 private:
  void collect_metrics(MetricSink& sink) const;
  [[nodiscard]] std::optional<std::uint32_t> find_site_id(const Address& browser);

  std::mutex prefix_mutex_;
  std::shared_ptr<const PrefixTable> prefix_table_;
  std::vector<std::unique_ptr<NodeProxy>> endpoints_;
};

}  // namespace fogrelay::server
