// Everything that the scenario does to its nodes, in time order.
#pragma once

#include <vector>

#include "testing/harness/world/world.h"

namespace fogrelay::harness {

inline constexpr Duration fog_downtime = 10s;

enum class ActionKind : std::uint8_t {
  leave_silently,  // A viewer's session ends. The order lets a join at the same time follow it.
  leave_politely,
  join,
  stop,  // A fog node's uptime ends.
  start,
  begin_event,
  end_event,
};

struct Action {
  Duration time{};  // Since time 0.
  NodeIndex node = 0;
  std::uint16_t event_index = 0;  // Into Scenario::events, for begin_event and end_event.
  ActionKind kind{};
  auto operator<=>(const Action&) const = default;
};

// The share of a group's join window within which the share `rank` of its players join.
[[nodiscard]] double get_join_position(scenario::JoinShape shape, double rank);

// The players, fog nodes or edges that a control event names. Its actions are for the servers.
[[nodiscard]] std::vector<NodeIndex> list_control_targets(const World& world,
                                                          std::uint16_t event_index);

// An action on an origin names the origin by rank: rank 0 is whichever origin is active when the
// event begins. OriginHarness maps ranks to nodes during the run.
[[nodiscard]] std::vector<Action> build_schedule(const World& world);

}  // namespace fogrelay::harness
