// Passes the operators' controls to a scheduler.
#pragma once

#include "control/controls.h"
#include "roles/scheduler/fog_node_registry.h"
#include "roles/scheduler/scheduler.h"

namespace fogrelay::scheduler {

// Throws like Scheduler::set_site_list.
inline void apply_controls(Scheduler& scheduler, const Controls& controls) {
  if (!controls.site_list.empty()) scheduler.set_site_list(controls.site_list);
  scheduler.set_excluded_sites(controls.excluded_site_ids);
  scheduler.set_revoked_nodes(controls.revoked_node_ids);
  scheduler.get_registry().set_fleet_idle(controls.is_fleet_idle);
  scheduler.set_revoked_viewers(controls.revoked_viewer_ids);
  scheduler.set_draining(controls.is_draining);
}

}  // namespace fogrelay::scheduler
