#include "testing/harness/host/server_machine.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "roles/edge/edge_controls.h"
#include "roles/scheduler/scheduler_controls.h"
#include "testing/harness/host/role_factory.h"
#include "testing/harness/world/fast_random.h"

namespace fogrelay::harness {
namespace {

constexpr Duration task_duration = 2ms;  // Of a merge, or of a synced write.

// As `fogrelay control` and `fogrelay drain` send them.
std::vector<ControlAction> list_actions(const checker::ControlCommand& command) {
  using enum ControlAction;
  const bool is_undo = command.is_undo;
  switch (command.kind) {
    case checker::ControlKind::end_match:
      return {is_undo ? wake_fleet : end_match, is_undo ? start_match : idle_fleet};
    case checker::ControlKind::revoke_accounts:
      return {is_undo ? restore_accounts : revoke_accounts};
    case checker::ControlKind::revoke_nodes:
      return {is_undo ? restore_nodes : revoke_nodes};
    case checker::ControlKind::drain:
      return {is_undo ? cancel_drain : start_drain};
    case checker::ControlKind::freeze_joins:
      return {is_undo ? resume_joins : freeze_joins};
    case checker::ControlKind::set_rollout:
      return {is_undo ? reset_rollout : set_rollout};
    case checker::ControlKind::rotate:
      return {};  // See RunPlan::get_origin_keys.
  }
  return {};
}

// What the operator learns from servers that have all earlier commands. A shard cannot read the
// state of another shard's servers.
ControlBasis predict_control_basis(const RunPlan& plan, std::uint32_t command_index) {
  const std::span commands = plan.description.commands;
  ControlBasis basis;
  for (const checker::ControlCommand& command : commands.first(command_index)) {
    if (command.kind != checker::ControlKind::end_match) continue;
    basis.match_serial += basis.has_match_ended == command.is_undo ? 1 : 0;
    basis.has_match_ended = !command.is_undo;
  }
  // The index orders the versions of simultaneous commands.
  basis.wall_time = get_wall_time(plan, commands[command_index].time) + Duration{command_index};
  return basis;
}

}  // namespace

ServerMachine::ServerMachine(const RunPlan& plan, checker::Recorder& recorder, NodeIndex node,
                             Network& network)
    : NodeProxy(network),
      plan_(plan),
      recorder_(recorder),
      node_(node),
      node_role_(plan.world.get_node(node).role),
      disk_(mix_bits(plan.get_scenario().seed + mix_bits(node))) {}

void ServerMachine::start_replica(const ServerConfig& config, Node& role, TimePoint now,
                                  Duration clock_origin) {
  ReplicaConfig replica_config{.server = config,
                               .name = {node_role_, plan_.world.get_role_index(node_)}};
  for (const NodeIndex origin : plan_.world.get_nodes(Role::origin)) {
    if (origin == node_ || node_role_ == Role::scheduler) continue;
    replica_config.origins.push_back(plan_.world.get_address(origin));
  }
  replica_config.apply_controls = [this, &role](const Controls& controls) {
    if (auto* edge = dynamic_cast<edge::Edge*>(&role)) {
      edge::apply_controls(*edge, controls, plan_.cluster->settings.fog_loss_reserve);
    } else if (auto* scheduler = dynamic_cast<scheduler::Scheduler*>(&role)) {
      scheduler::apply_controls(*scheduler, controls);
    }
  };
  if (const auto* origin = dynamic_cast<const origin::Origin*>(&role))
    replica_config.get_committed_matches = [origin] { return origin->get_committed_matches(); };
  clock_origin_ = clock_origin;
  keys_ = std::const_pointer_cast<KeyRing>(config.keys);
  replica_ = std::make_unique<ControlReplica>(std::move(replica_config), role, *this,
                                              static_cast<ControlStorage&>(*this),
                                              static_cast<ReplicaDriver&>(*this), now);
  set_role(*replica_);
}

void ServerMachine::stop_replica() {
  tasks_.clear();
  task_end_time_.reset();
  replica_.reset();
}

void ServerMachine::crash_machine(checker::RunTime time, scenario::DiskState disk) {
  disk_.crash(static_cast<fakes::DiskState>(disk));
  if (disk == scenario::DiskState::kept) return;
  recorder_.record_disk_loss({time, node_});
  if (disk == scenario::DiskState::empty)
    previous_controls_ = {.is_new_origin = node_role_ == Role::origin};
  stored_controls_ = previous_controls_;
  stored_index_ = {};
}

void ServerMachine::persist_index(edge::EdgeConfig& config) {
  config.index = stored_index_;
  config.save_record = [this](const SignedRecord& record) { stored_index_.add_record(record); };
}

void ServerMachine::write_controls(const StoredControls& controls) {
  previous_controls_ = std::exchange(stored_controls_, controls);
}

void ServerMachine::execute_command(TimePoint now, const Action& action) {
  const std::vector<checker::ControlCommand>& commands = plan_.description.commands;
  const auto command = std::ranges::find_if(commands, [&](const checker::ControlCommand& other) {
    return other.event_index == action.event_index &&
           other.is_undo == (action.kind == ActionKind::end_event);
  });
  for (const ControlAction control_action : list_actions(*command)) {
    if (is_action_for_role(control_action, node_role_)) {
      submit_request(now, static_cast<std::uint32_t>(command - commands.begin()), control_action);
    }
  }
}

void ServerMachine::submit_request(TimePoint now, std::uint32_t command_index,
                                   ControlAction action) {
  const checker::ControlCommand& command = plan_.description.commands[command_index];
  ControlRequest request{.action = action, .stream_name = origin::TrackConfig{}.stream_name};
  for (const checker::Account& target : command.targets) {
    if (command.kind == checker::ControlKind::revoke_accounts) {
      request.names.insert(format_account_name(plan_.world, target));
    } else if (command.kind == checker::ControlKind::revoke_nodes) {
      request.ids.insert(get_fog_node_id(plan_.world, target.node));
    }
  }
  if (action == ControlAction::set_rollout)
    request.fraction = 1 - plan_.get_scenario().events[command.event_index].fraction;
  request = assign_version(std::move(request), predict_control_basis(plan_, command_index));
  SignedControl control = sign_request(
      derive_control_secret(plan_.get_origin_keys(command.time).get_active().signing_seed.value()),
      nlohmann::json(request).dump());
  const auto record_receipt = [this, command_index, serial = request.match_serial](
                                  TimePoint time, bool is_confirmed) {
    recorder_.record_control_receipt(
        {plan_.to_run_time(time - clock_origin_), node_, command_index, is_confirmed, serial});
  };
  record_receipt(now, /*is_confirmed=*/false);
  // A server that has only the fleet's control cannot pass on the match's.
  const bool is_main_action =
      action != ControlAction::idle_fleet && action != ControlAction::wake_fleet;
  replica_->execute_request(now, std::move(control), infinite_future,
                            [=](TimePoint time, const std::exception_ptr& error) {
                              if (!error && is_main_action)
                                record_receipt(time, /*is_confirmed=*/true);
                            });
}

void ServerMachine::handle_timeout(TimePoint now) {
  const KeyRing& keys = plan_.get_origin_keys(plan_.to_run_time(now - clock_origin_));
  if (keys.get_version() != keys_->get_version())
    *keys_ = node_role_ == Role::origin ? keys : keys.remove_signing_seeds();
  if (now >= task_end_time_.value_or(infinite_future)) {
    const TaskCompletion complete_task = tasks_.front()();
    tasks_.pop_front();
    task_end_time_.reset();
    complete_task(now);
  }
  NodeProxy::handle_timeout(now);
  if (!tasks_.empty() && !task_end_time_) task_end_time_ = now + task_duration;
}

TimePoint ServerMachine::get_next_timeout() const {
  return std::min(NodeProxy::get_next_timeout(),
                  tasks_.empty() ? infinite_future : task_end_time_.value_or(TimePoint{}));
}

}  // namespace fogrelay::harness
