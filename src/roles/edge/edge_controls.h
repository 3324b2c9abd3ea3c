// Passes the operators' controls to an edge.
#pragma once

#include "control/controls.h"
#include "roles/edge/edge.h"

namespace fogrelay::edge {

// reset-reserve restores `configured_reserve`. Throws like Edge::set_site_list.
inline void apply_controls(Edge& edge, const Controls& controls, double configured_reserve) {
  if (!controls.site_list.empty()) edge.set_site_list(controls.site_list);
  edge.set_joins_frozen(controls.are_joins_frozen);
  edge.set_fog_loss_reserve(controls.fog_loss_reserve.value_or(configured_reserve));
  edge.set_revoked_nodes(controls.revoked_node_ids);
  edge.set_overflow_url(controls.overflow_url);
  edge.set_rollout(controls.rollout_fraction.value_or(1));
  edge.set_expected_viewers(controls.expected_viewers);
  edge.set_revoked_viewers(controls.revoked_viewer_ids);
  edge.set_draining(controls.is_draining);
}

}  // namespace fogrelay::edge
