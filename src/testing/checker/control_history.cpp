#include "testing/checker/control_history.h"

#include <utility>

#include "testing/checker/match_history.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

bool concerns_control(const ControlCommand& command, Control control) {
  return command.kind == control.kind &&
         (command.targets.empty() || std::ranges::binary_search(command.targets, control.target));
}

}  // namespace

bool has_command(const RunDescription& description, Control control, RunTime time) {
  return std::ranges::any_of(description.commands, [&](const ControlCommand& command) {
    return command.time <= time && !command.is_undo && concerns_control(command, control);
  });
}

ControlHistory::ControlHistory(const RunDescription& description, const Record& record)
    : description_(description),
      record_(record),
      servers_(describe_origins(description, record)),
      received_serials_(description.commands.size()) {
  for (const NodeDescription& node : description.nodes) {
    if (node.role == Role::edge || node.role == Role::scheduler) servers_.push_back(node);
  }
  knowledge_times_.assign(description.commands.size(), std::vector(servers_.size(), never));
  std::vector disk_loss_times(servers_.size(), -never);  // The last of each server.
  for (const DiskLoss& loss : record.access.disk_losses)
    disk_loss_times.at(loss.server) = loss.time;
  for (const ControlReceipt& receipt : record.access.receipts) {
    // A scheduler gets only the command's request for the fleet.
    if (description.commands.at(receipt.command_index).kind == ControlKind::end_match &&
        receipt.match_serial == 0)
      continue;
    std::optional<std::uint32_t>& serial = received_serials_.at(receipt.command_index);
    serial = std::max(serial.value_or(0), receipt.match_serial);
    if (!receipt.is_confirmed || disk_loss_times.at(receipt.server) >= receipt.time) continue;
    for (NodeIndex server = 0; server < servers_.size(); ++server) {
      RunTime& time = knowledge_times_[receipt.command_index][server];
      time = std::min(time, find_propagation_time(receipt, server, disk_loss_times[server]));
    }
  }
}

// The end of the first control_propagation_timeout in which neither server has an outage.
RunTime ControlHistory::find_propagation_time(const ControlReceipt& receipt, NodeIndex server,
                                              RunTime earliest_time) const {
  if (server == receipt.server) return receipt.time;
  std::vector<Outage> outages = servers_[server].outages;
  std::ranges::copy(servers_[receipt.server].outages, std::back_inserter(outages));
  std::ranges::sort(outages, {}, &Outage::start);
  RunTime start = std::max(receipt.time, earliest_time);
  for (const Outage& outage : outages) {
    if (outage.start <= start + control_propagation_timeout) start = std::max(start, outage.end);
  }
  return start + control_propagation_timeout;
}

std::vector<ControlPeriod> ControlHistory::list_periods(Control control) const {
  std::vector<ControlPeriod> periods;
  bool is_set = false;  // By the previous command, whether or not a server received it.
  for (std::size_t index = 0; index < description_.commands.size(); ++index) {
    const ControlCommand& command = description_.commands[index];
    if (!concerns_control(command, control)) continue;
    const bool was_set = std::exchange(is_set, !command.is_undo);
    if (!received_serials_[index]) continue;
    // The harness's start-match has the serial after that of end-match, so it ends the match itself
    // if no server has received end-match.
    const bool ends_match = control.kind == ControlKind::end_match && was_set &&
                            (periods.empty() || periods.back().undo_command_index);
    if (!command.is_undo || ends_match)
      periods.push_back({.start = command.time, .command_index = index});
    if (!command.is_undo) continue;
    for (ControlPeriod& period : periods) {
      if (period.undo_command_index) continue;
      period.undo_time = command.time;
      period.undo_command_index = index;
    }
  }
  return periods;
}

bool ControlHistory::may_be_in_force(const ControlPeriod& control, Period period) const {
  if (control.start > period.end) return false;
  if (!control.undo_command_index || control.undo_time > period.start) return true;
  const std::size_t undo_index = *control.undo_command_index;
  if (description_.commands[undo_index].kind == ControlKind::end_match) {
    return !have_edges_reached_serial(description_, record_, received_serials_[undo_index].value(),
                                      period);
  }
  // Origins do not act on the other controls, and a stale copy cannot override the undo.
  return !is_known(undo_index, Role::edge, period);
}

bool ControlHistory::may_be_in_force(Control control, Period period) const {
  return std::ranges::any_of(list_periods(control), [&](const ControlPeriod& entry) {
    return may_be_in_force(entry, period);
  });
}

bool ControlHistory::is_in_force(Control control, NodeIndex server, Period period) const {
  return std::ranges::any_of(list_periods(control), [&](const ControlPeriod& entry) {
    return period.end < entry.undo_time &&
           knowledge_times_[entry.command_index].at(server) <= period.start;
  });
}

bool ControlHistory::is_in_force(Control control, Role role, Period period) const {
  return std::ranges::any_of(list_periods(control), [&](const ControlPeriod& entry) {
    return period.end < entry.undo_time && is_known(entry.command_index, role, period);
  });
}

bool ControlHistory::is_known(std::size_t command_index, Role role, Period period) const {
  for (NodeIndex server = 0; server < servers_.size(); ++server) {
    if (servers_[server].role == role && knowledge_times_[command_index][server] > period.start &&
        !is_failed_throughout(servers_[server], period.start, period.end)) {
      return false;
    }
  }
  return description_.commands[command_index].time <= period.start;
}

}  // namespace fogrelay::checker
