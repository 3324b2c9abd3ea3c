// Keeps a server's controls equal to those of the other servers, and keeps viewers out until they
// are. See journal/control-replication.md.
#pragma once

#include <deque>
#include <exception>

#include "base/node_proxy.h"
#include "control/announced_sites.h"
#include "control/control_storage.h"
#include "control/signed_controls.h"
#include "transport/gossip.h"
#include "wire/cluster.h"

namespace fogrelay::inline control {

// A SignedState, with what derives from it, so that the role's thread has little to compute.
struct PreparedControls : SignedState {
  Controls role_controls;
  std::uint32_t role_digest = 0;  // hash_shared_controls(role_controls).
  std::string snapshot;           // format_snapshot(entries).
  // The latest earlier values of role_digest, each with the time of its replacement.
  std::vector<std::pair<TimePoint, std::uint32_t>> replaced_digests;
  bool has_unsigned_controls = false;
};
using SharedControls = std::shared_ptr<const PreparedControls>;

// A task shares no mutable state with the replica, so it may run on any thread. The driver calls
// the task's result on the replica's thread, between two calls of the replica.
using TaskCompletion = std::function<void(TimePoint now)>;
using ReplicaTask = std::function<TaskCompletion()>;

enum class ReplicaLogLevel : std::uint8_t { info, warning, error };

struct ReplicaConfig {
  ServerConfig server;  // The replica updates the match state that this shares with the role.
  ServerName name;
  std::vector<Address> origins;  // Without this server.
  AnnouncedSites first_sites;    // Of the first deployment.
  bool is_redeployed = false;    // A later deployment has written this server's files.
  // Passes every control on to the role. Throws std::invalid_argument, with no effect, if the role
  // rejects the site list.
  std::function<void(const Controls& controls)> apply_controls = [](const Controls&) {};
  // Of an origin. Its controls take these serials, so that the next request follows them.
  std::function<MatchTable()> get_committed_matches = [] { return MatchTable{}; };
  // Tasks call it.
  OperatorKeyFinder find_operator_key = [](const std::string&) { return std::nullopt; };
  // Gets what a site's server has passed to set_history_time.
  std::function<void(ServerName name, std::uint64_t time_s)> handle_history_time =
      [](ServerName, std::uint64_t) {};
};

// Implementations must not re-enter the replica.
class ReplicaDriver {
 public:
  virtual ~ReplicaDriver() = default;
  // At most two tasks are pending: a merge and a write.
  virtual void start_task(ReplicaTask task) = 0;
  // Follows the start, and each change of either argument.
  virtual void publish_controls(const SharedControls& /*controls*/, bool /*is_catching_up*/) {}
  virtual void write_log(ReplicaLogLevel /*level*/, std::string_view /*message*/) {}
};

// Stands between the driver and the role.
class ControlReplica final : public NodeProxy {
 public:
  // `error` is null if the request is in force and stored. After std::system_error it is in force
  // but not stored. After any other exception nothing has changed.
  using RequestHandler = std::function<void(TimePoint now, const std::exception_ptr& error)>;

  // Applies the stored controls, and throws like ControlStorage::read_controls. The references must
  // outlive *this.
  ControlReplica(ReplicaConfig config, Node& role, Network& network, ControlStorage& storage,
                 ReplicaDriver& driver, TimePoint now);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  void handle_resume(TimePoint now, Duration pause_duration) override;
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(NodeProxy::get_next_timeout(), tick_time_);
  }
  [[nodiscard]] bool is_ready() const override {
    return NodeProxy::is_ready() && !is_gate_closed();
  }

  // A request that is not in force by
  // `deadline` fails with std::runtime_error.
  void execute_request(TimePoint now, SignedControl request, TimePoint deadline,
                       RequestHandler handle_result);

  // Replaces ReplicaConfig::origins.
  void replace_origins(const std::vector<Address>& origins) {
    config_.origins = origins;
    update_peers();
  }

  // Tells the other servers when the history of this one's delivery files began.
  void set_history_time(std::optional<std::uint64_t> time_s) { gossip_.set_history_time(time_s); }

  [[nodiscard]] const PreparedControls& get_controls() const { return *controls_; }
  // The controls include those that an origin had at this time.
  [[nodiscard]] TimePoint get_confirmation_time() const { return gossip_.get_confirmation_time(); }
  [[nodiscard]] bool is_catching_up() const { return is_catching_up_; }
  // True while this server keeps viewers out. Origins and packagers admit none.
  [[nodiscard]] bool is_gate_closed() const {
    return is_catching_up_ &&
           (config_.name.role == Role::edge || config_.name.role == Role::scheduler);
  }
  [[nodiscard]] std::uint32_t get_site_list_version() const { return site_list_version_; }
  [[nodiscard]] const std::set<std::uint32_t>& get_site_ids() const { return site_ids_; }
  // Empty unless this server is an origin.
  [[nodiscard]] const AnnouncedSites& get_announced_sites() const { return announced_sites_; }
  // Of this server's site in the list of get_site_list_version.
  [[nodiscard]] std::optional<std::uint32_t> get_address_digest() const { return address_digest_; }
  // collect_metrics has only the role's metrics.
  void collect_replica_metrics(MetricSink& sink) const;

 private:
  struct Update {
    std::function<SnapshotMerge(SignedState, const ControlVerifier&)> compute_state;  // In a task.
    RequestHandler handle_result;
    std::optional<TimePoint> request_deadline;  // Unset for another server's snapshot.
  };

  // An edge that is catching up opens channels with Peer::is_provisional.
  [[nodiscard]] bool accepts_viewer_connects(TimePoint now) const;
  void follow_committed_matches();
  void merge_snapshot(std::string snapshot);
  void enqueue_update(Update update);
  void start_update();
  void finish_update(const SharedControls& controls, std::exception_ptr error,
                     const std::string& refusal);
  void adopt_controls(const SharedControls& controls, bool is_request);
  void apply_controls(const PreparedControls& controls, bool is_request);
  void start_due_write();
  void finish_write(const std::exception_ptr& error, const std::vector<RequestHandler>& handlers);
  void update_peers();
  void update_gate();
  void send_packet(const Address& destination, ByteView packet);

  ReplicaConfig config_;
  ControlStorage& storage_;
  ReplicaDriver& driver_;
  TimePoint now_;  // Of the latest gossip packet, tick, request or completion.
  TimePoint tick_time_ = now_;
  TimePoint change_time_ = now_;
  TimePoint signed_time_ = now_;  // When has_unsigned_controls last became true.
  SharedControls controls_;
  Gossip gossip_;
  std::deque<Update> updates_;  // The first one's task is running.
  std::uint32_t site_list_version_ = 0;
  std::set<std::uint32_t> site_ids_;
  AnnouncedSites announced_sites_;
  std::optional<std::uint32_t> address_digest_;
  bool is_new_origin_ = false;
  bool is_catching_up_ = true;
  TimePoint catch_up_start_time_ = now_;  // Valid while is_catching_up_.
  Generation checkpoint_generation_ = config_.server.keys->get_phase().active;
  std::uint64_t refused_snapshot_count_ = 0;
  TimePoint refusal_log_time_ = infinite_past;
  TimePoint write_due_time_ = infinite_future;
  std::vector<RequestHandler> unstored_requests_;  // They wait for the next write.
  bool is_writing_ = false;
  bool has_write_failed_ = false;
};

}  // namespace fogrelay::inline control
