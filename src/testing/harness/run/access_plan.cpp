#include "testing/harness/run/access_plan.h"

#include <algorithm>

namespace fogrelay::harness {
namespace {

using checker::ControlKind;

// A restarted player asks only this many edges for its predecessor's admission.
constexpr std::size_t restart_edge_count = 4;

class AccountTimeline {
 public:
  AccountTimeline(const World& world, const std::vector<Action>& actions) {
    for (const Action& action : actions) {
      if (action.kind == ActionKind::leave_silently || action.kind == ActionKind::leave_politely ||
          (action.kind == ActionKind::begin_event &&
           world.get_scenario().events[action.event_index].kind ==
               scenario::EventKind::change_account)) {
        change_times_[action.node].push_back(action.time);
      }
    }
  }

  [[nodiscard]] checker::Account get_account(NodeIndex node, Duration time) {
    const std::vector<Duration>& times = change_times_[node];
    return {node,
            static_cast<std::uint32_t>(std::ranges::upper_bound(times, time) - times.begin())};
  }

 private:
  std::map<NodeIndex, std::vector<Duration>> change_times_;
};

void add_commands(const World& world, std::uint16_t event_index, AccountTimeline& accounts,
                  checker::RunDescription& description) {
  const scenario::Event& event = world.get_scenario().events[event_index];
  checker::ControlCommand command{.time = from_seconds(event.at_s),
                                  .kind = static_cast<ControlKind>(event.action),
                                  .event_index = event_index};
  const checker::RunTime undo_time =
      event.duration_s > 0 ? command.time + from_seconds(event.duration_s) : checker::never;
  if (command.kind == ControlKind::revoke_accounts || command.kind == ControlKind::revoke_nodes ||
      command.kind == ControlKind::drain) {
    for (const NodeIndex node : list_control_targets(world, event_index)) {
      command.targets.push_back(accounts.get_account(node, command.time));
      if (command.kind == ControlKind::revoke_accounts) continue;
      description.nodes[node].degradations.push_back(
          {command.time, undo_time + from_seconds(event.spread_s), 0});
    }
    if (command.targets.empty()) return;
    std::ranges::sort(command.targets);
  }
  description.commands.push_back(command);
  command.time = undo_time;
  command.is_undo = true;
  if (undo_time != checker::never) description.commands.push_back(command);
}

}  // namespace

std::map<checker::RunTime, KeyRing> plan_key_rings(const scenario::Scenario& scenario,
                                                   const KeyRing& first_ring) {
  std::multimap<double, double> durations_s;  // By start.
  for (const scenario::Event& event : scenario.events) {
    if (event.kind == scenario::EventKind::control && event.action == scenario::ControlKind::rotate)
      durations_s.emplace(event.at_s, event.duration_s);
  }
  std::map<checker::RunTime, KeyRing> rings{{-checker::never, first_ring}};
  for (const auto& [start_s, duration_s] : durations_s) {
    const auto& [previous_time, previous] = *rings.rbegin();
    const checker::RunTime start = std::max(from_seconds(start_s), previous_time + 1us);
    const Duration step_duration = std::max(1us, from_seconds(duration_s / 2));
    const KeyRing staged = previous.stage_generation(derive_key(previous.get_secret(), "secret"),
                                                     derive_key(previous.get_secret(), "seed"));
    rings.emplace(start, staged);
    rings.emplace(start + step_duration, staged.activate_generation());
    rings.emplace(start + 2 * step_duration, staged.activate_generation().retire_generations());
  }
  return rings;
}

void describe_access(const World& world, const std::vector<Action>& actions,
                     checker::RunDescription& description) {
  const scenario::Scenario& scenario = world.get_scenario();
  if (!scenario::has_access_events(scenario)) return;
  description.do_restarts_keep_admission = world.get_nodes(Role::edge).size() <= restart_edge_count;
  AccountTimeline accounts{world, actions};
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    if (scenario.events[index].kind != scenario::EventKind::control) continue;
    add_commands(world, static_cast<std::uint16_t>(index), accounts, description);
  }
  std::ranges::stable_sort(description.commands, {}, &checker::ControlCommand::time);
  for (const Action& action : actions) {
    if (action.kind == ActionKind::begin_event &&
        scenario.events[action.event_index].kind == scenario::EventKind::token_expiry) {
      // A token states whole seconds.
      description.token_expiry_times.emplace(accounts.get_account(action.node, action.time),
                                             std::chrono::floor<std::chrono::seconds>(action.time));
    }
  }
}

}  // namespace fogrelay::harness
