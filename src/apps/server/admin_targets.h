// Connects each server role's controls and state to the admin server.
#pragma once

#include "apps/admin/admin_server.h"
#include "media/ingest/ingest.h"
#include "roles/edge/edge.h"
#include "roles/origin/origin.h"
#include "roles/scheduler/scheduler.h"

namespace fogrelay::server {

// The arguments must outlive the result.
[[nodiscard]] admin::AdminTarget create_admin_target(
    origin::Origin& origin, const std::vector<origin::TrackConfig>& tracks);
// reset-reserve restores `configured_reserve`.
[[nodiscard]] admin::AdminTarget create_admin_target(edge::Edge& edge, const Settings& settings);
[[nodiscard]] admin::AdminTarget create_admin_target(scheduler::Scheduler& scheduler);
// Adds the encoders to an origin's `target`. `ingest` is null until the input has started.
void add_encoder_controls(admin::AdminTarget& target, const std::unique_ptr<ingest::Ingest>& ingest,
                          std::map<std::string, std::string>& preferred_encoders);

}  // namespace fogrelay::server
