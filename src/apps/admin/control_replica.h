// Keeps a server's controls equal to those of the other servers, and keeps viewers out until they
// are. See journal/control-replication.md.
#pragma once

#include <atomic>
#include <future>

#include "apps/admin/control_store.h"
#include "apps/admin/server_status.h"
#include "base/node_proxy.h"
#include "transport/gossip.h"
#include "wire/cluster.h"

namespace fogrelay::admin {

struct ReplicaConfig {
  const ServerConfig& server;  // It must outlive the replica.
  ServerName name;
  std::vector<Address> origins;               // Without this server.
  std::filesystem::path state_directory;      // Empty: nothing is stored.
  std::uint32_t first_site_list_version = 0;  // Of the first deployment.
  // Passes every control on to the role. Throws std::invalid_argument, with no effect, if the role
  // rejects the site list.
  std::function<void(const Controls& controls)> apply_controls;
};

// Stands between the event loop and the role. Unless noted, methods are for the loop's thread.
class ControlReplica final : public NodeProxy {
 public:
  // Applies the stored controls, and throws like read_controls. Construct it before `loop` runs.
  // The references must outlive *this.
  ControlReplica(ReplicaConfig config, Node& role, posix::EventLoop& loop);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override;
  void handle_resume(TimePoint now, Duration pause_duration) override;
  [[nodiscard]] bool is_ready() const override {
    return NodeProxy::is_ready() && !is_gate_closed();
  }

  // The controls of all roles.
  [[nodiscard]] const Controls& get_controls() const { return controls_->state.controls; }
  // They include those that an origin had at this time.
  [[nodiscard]] TimePoint get_confirmation_time() const { return gossip_.get_confirmation_time(); }
  // Adds what depends on the cluster's controls, and on the catch-up.
  void extend_status(ServerStatus& status) const;
  // These three are thread-safe.
  [[nodiscard]] ControlStore& get_store() { return store_; }
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  // True while this server keeps viewers out. Origins and packagers admit none.
  [[nodiscard]] bool is_gate_closed() const {
    return is_catching_up_ &&
           (config_.name.role == Role::edge || config_.name.role == Role::scheduler);
  }

 private:
  void adopt_controls(std::shared_ptr<const PreparedControls> controls, bool is_request);
  void apply_controls(const PreparedControls& controls, bool is_request);
  void update_peers();
  void update_gate();
  void update_replacement_state();
  void retry_failed_write();
  void send_packet(const Address& destination, ByteView packet);
  void merge_snapshot(const std::string& snapshot);  // Runs on a thread of its own.
  void collect_replica_metrics(MetricSink& sink) const;

  ReplicaConfig config_;
  posix::EventLoop& loop_;
  TimePoint now_ = posix::get_monotonic_time();  // Of the latest packet or tick.
  TimePoint change_time_ = now_;
  ControlStore store_;
  std::shared_ptr<const PreparedControls> controls_ = store_.get_controls();
  Gossip gossip_;
  std::uint32_t site_list_version_ = 0;
  std::set<std::uint32_t> site_ids_;
  bool is_new_origin_ = false;  // See get_new_origin_path.
  std::atomic<bool> is_catching_up_ = true;
  // Last, so that their threads end before the other members do.
  std::future<void> write_retry_;
  std::future<void> merge_;
};

}  // namespace fogrelay::admin
