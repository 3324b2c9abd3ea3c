// Turns a control of a match, the fleet or an encoder into the requests that carry it out.
#pragma once

#include "apps/admin/admin_client.h"

namespace fogrelay::admin {

[[nodiscard]] constexpr bool is_match_action(ControlAction action) {
  return action >= ControlAction::start_match && action <= ControlAction::reset_encoder;
}

// Fills in an omitted stream or encoder from the servers' `statuses`. The start of a match also
// wakes the fleet, and the end of the last one idles it; that request is the second. Throws
// std::invalid_argument if the control is ambiguous, names what does not exist, or has a
// precondition that cannot be checked.
[[nodiscard]] std::vector<ControlRequest> plan_match_control(
    ControlRequest request, const std::vector<ServerReply>& statuses);
// True if a scheduler idles its fog nodes, although a match is not known to have ended.
[[nodiscard]] bool is_fleet_idle_during_match(const std::vector<ServerReply>& statuses);

}  // namespace fogrelay::admin
