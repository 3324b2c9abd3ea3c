// The calls that the admin server makes on a role. They must run on the role's thread.
#pragma once

#include "admin/admin_server.h"
#include "admin/server_status.h"

namespace fogrelay {

[[nodiscard]] Role get_target_role(const AdminTarget& target);
// Passes on every control that the role has; `config` supplies the values that are not set.
// Throws std::invalid_argument, with no effect, if an edge rejects the site list.
void apply_controls(const AdminTarget& target, const Controls& controls, const AdminConfig& config);
// Adds the role's state and metrics, and the metrics of `loop`, to `status`.
void collect_status(const AdminTarget& target, const EventLoop& loop, ServerStatus& status);

}  // namespace fogrelay
