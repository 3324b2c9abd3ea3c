// When each control may be in force, and when a server must enforce it. Both follow from the
// operator's commands, what the servers received and the faults, and not from any server's state.
#pragma once

#include "testing/checker/record.h"

namespace fogrelay::checker {

// Two servers without a fault exchange their controls within this time.
inline constexpr Duration control_propagation_timeout = 10s;
// A server acts on a control within this time.
inline constexpr Duration enforcement_timeout = 1s;

struct Control {
  ControlKind kind{};
  Account target;  // See ControlCommand::targets.
};

// True if a command has set `control` by `time`, whether or not it was undone.
[[nodiscard]] bool has_command(const RunDescription& description, Control control, RunTime time);

// From a command that sets a control until the one that undoes it. Commands that reached no server
// do not count.
struct ControlPeriod {
  RunTime start{};
  RunTime undo_time = never;
  std::size_t command_index = 0;
  std::optional<std::size_t> undo_command_index;
};

class ControlHistory {
 public:
  // The references must outlive *this.
  ControlHistory(const RunDescription& description, const Record& record);

  [[nodiscard]] std::vector<ControlPeriod> list_periods(Control control) const;
  // True if a server that runs may apply `control` at some time in `period`.
  [[nodiscard]] bool may_be_in_force(Control control, Period period) const;
  [[nodiscard]] bool may_be_in_force(const ControlPeriod& control, Period period) const;
  // True if `server` must apply `control` throughout `period`.
  [[nodiscard]] bool is_in_force(Control control, NodeIndex server, Period period) const;
  // The same for each server of `role` that has not failed throughout `period`.
  [[nodiscard]] bool is_in_force(Control control, Role role, Period period) const;
  // True if each such server must have that command, or a later one, when `period` starts.
  [[nodiscard]] bool is_known(std::size_t command_index, Role role, Period period) const;

 private:
  [[nodiscard]] RunTime find_propagation_time(const ControlReceipt& receipt, NodeIndex server,
                                              RunTime earliest_time) const;

  const RunDescription& description_;
  const Record& record_;
  std::vector<NodeDescription> servers_;  // By node.
  // By command. It has a value, which only end-match and start-match use, if a server received it.
  std::vector<std::optional<std::uint32_t>> received_serials_;
  // By command and server: from when the server must have the command for the rest of the run.
  std::vector<std::vector<RunTime>> knowledge_times_;
};

}  // namespace fogrelay::checker
