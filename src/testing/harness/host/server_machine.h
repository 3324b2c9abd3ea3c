// What surrounds a server's role: its disk, its replica of the controls, and the operator.
#pragma once

#include <deque>

#include "control/control_replica.h"
#include "roles/edge/edge.h"
#include "testing/checker/recorder.h"
#include "testing/fakes/virtual_disk.h"
#include "testing/harness/run/run_plan.h"

namespace fogrelay::harness {

// It outlives the server's processes. As a Node, it drives the replica of the running one.
class ServerMachine final : public NodeProxy, ReplicaDriver, ControlStorage {
 public:
  // The references must outlive *this.
  ServerMachine(const RunPlan& plan, checker::Recorder& recorder, NodeIndex node, Network& network);

  // The disk of an edge or a scheduler. An origin's log is in its OriginBackend.
  [[nodiscard]] Storage& get_disk() { return disk_; }
  // Sets config.index and config.save_record, as the state directory of an edge does.
  void persist_index(edge::EdgeConfig& config);
  // `config` is that of `role`. The process's clock is the harness's plus `clock_origin`.
  void start_replica(const ServerConfig& config, Node& role, TimePoint now, Duration clock_origin);
  // Discards the pending merges and writes.
  void stop_replica();
  // Call it after stop_replica.
  void crash_machine(checker::RunTime time, scenario::DiskState disk);
  // Sends the requests of the command that `action` begins or undoes to the running replica.
  void execute_command(TimePoint now, const Action& action);

  void handle_timeout(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;

 private:
  void submit_request(TimePoint now, std::uint32_t command_index, ControlAction action);
  void start_task(ReplicaTask task) override { tasks_.push_back(std::move(task)); }
  [[nodiscard]] StoredControls read_controls() override { return stored_controls_; }
  void write_controls(const StoredControls& controls) override;

  const RunPlan& plan_;
  checker::Recorder& recorder_;
  NodeIndex node_;
  Role node_role_;
  fakes::VirtualDisk disk_;
  StoredControls stored_controls_{.is_new_origin = node_role_ == Role::origin};
  StoredControls previous_controls_ = stored_controls_;  // What a stale disk has.
  StreamIndex stored_index_;
  Duration clock_origin_{};
  std::shared_ptr<KeyRing> keys_;  // Of the running process.
  std::unique_ptr<ControlReplica> replica_;
  std::deque<ReplicaTask> tasks_;
  std::optional<TimePoint> task_end_time_;  // Of the first task, once it has started.
};

}  // namespace fogrelay::harness
