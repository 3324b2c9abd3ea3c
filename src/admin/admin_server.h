// The administrative HTTP interface of one role: /metrics, /healthz, /readyz, /status, /control.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <variant>

#include "core/node.h"

namespace fogrelay {

class Edge;
class Origin;
class Scheduler;

// A plain Node (a fog node or a player) has metrics and health, and no controls.
using AdminTarget = std::variant<Node*, Origin*, Edge*, Scheduler*>;

struct AdminConfig {
  Address listen_address;                 // TCP.
  std::uint32_t server_id = 0;            // The site id, or the index of an origin.
  Key256 cluster_secret{};                // Authenticates controls. Unused for a plain Node.
  std::filesystem::path state_directory;  // Stores the controls. Unused for a plain Node.
};

// Queues a task for the thread that runs the node. Must be thread-safe.
using TaskPoster = std::function<void(std::function<void()>)>;

class AdminServer {
 public:
  virtual ~AdminServer() = default;
};

// Applies the stored controls to `target` and serves HTTP on another thread. Call it on the node's
// thread before the node handles its first event, and destroy the result on that thread before the
// node. Throws std::runtime_error if the address is in use or the stored controls are unreadable.
[[nodiscard]] std::unique_ptr<AdminServer> start_admin_server(AdminConfig config,
                                                              AdminTarget target, TaskPoster post);

}  // namespace fogrelay
