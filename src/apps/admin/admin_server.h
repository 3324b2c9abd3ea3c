// The administrative HTTP interface of one role: /metrics, /healthz, /readyz, /status, /control.
#pragma once

#include <filesystem>
#include <memory>

#include "apps/admin/admin_target.h"
#include "drivers/posix/event_loop.h"
#include "wire/key_ring.h"

namespace fogrelay::admin {

class ReplicaHost;

struct AdminConfig {
  Address listen_address;  // TCP.
  // The rest is for origins, edges and schedulers.
  std::uint32_t server_id = 0;  // The site id, or the index of an origin.
  std::function<std::shared_ptr<const KeyRing>()> get_keys;  // Called on the HTTP thread.
  std::filesystem::path state_directory;                     // Stores the audit log.
  ReplicaHost* replica = nullptr;                            // It must outlive the server.
  std::filesystem::path operators_path;  // Lists the named operators. It may be absent.
  // The queries that need an operator's signature, by action. They run on the HTTP thread.
  std::map<std::string, std::function<nlohmann::json(const nlohmann::json& query)>> queries;
  // These queries and documents read files. They run on a further thread, so that they delay no
  // control and no status.
  std::set<std::string> slow_actions;
};

class AdminServer {
 public:
  virtual ~AdminServer() = default;
  [[nodiscard]] virtual Address get_local_address() const = 0;
};

// Serves HTTP on another thread. Call it before loop.run_node(); `target.node` and `loop` must
// outlive the result. Throws std::runtime_error if the address is in use.
[[nodiscard]] std::unique_ptr<AdminServer> start_admin_server(AdminConfig config,
                                                              AdminTarget target,
                                                              posix::EventLoop& loop);

}  // namespace fogrelay::admin
