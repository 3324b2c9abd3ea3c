// The controls of a cluster as a state that servers can merge in any order: for each control, the
// value with the highest version wins. See journal/control-replication.md.
#pragma once

#include "apps/admin/controls.h"

namespace fogrelay::admin {

// Beyond this number of versions, those of the oldest undone controls are forgotten.
inline constexpr std::size_t max_version_count = 6 * max_control_id_count;

struct ControlState {
  Controls controls;
  // By key, such as "joins_frozen" or "revoked_nodes/1701". An undone control keeps its version. A
  // control without one, such as a drain, concerns only this server.
  std::map<std::string, std::uint64_t> versions;
  bool operator==(const ControlState&) const = default;
};

// Throws like apply_request. The new versions exceed those in `state`, whatever request.time is.
[[nodiscard]] ControlState record_request(const ControlState& state, const ControlRequest& request);
[[nodiscard]] ControlState merge_states(ControlState state, const ControlState& other);
// Resets the controls that do not apply to `role`.
[[nodiscard]] Controls select_role_controls(Controls controls, Role role);
// Equal for servers of one role that have the same controls, apart from a drain.
[[nodiscard]] std::uint32_t hash_shared_controls(Controls controls);

// The JSON of Controls, with the further member "versions". from_json throws as for Controls.
void to_json(nlohmann::json& json, const ControlState& state);
void from_json(const nlohmann::json& json, ControlState& state);

}  // namespace fogrelay::admin
