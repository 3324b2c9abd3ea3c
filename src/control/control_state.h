// The controls of a cluster as a state that servers can merge in any order: for each control, the
// value with the highest version wins, and for a match the highest serial. See
// journal/control-replication.md.
#pragma once

#include "control/controls.h"
#include "wire/key_ring.h"

namespace fogrelay::inline control {

// Beyond this number of versions, those of the oldest undone ids are forgotten.
inline constexpr std::size_t max_version_count = 6 * max_control_id_count;

struct ControlState {
  Controls controls;
  // By key, such as "joins_frozen" or "revoked_nodes/1701". An undone control keeps its version. A
  // control without one, such as a drain, concerns only this server.
  std::map<std::string, std::uint64_t> versions;
  // An id that `versions` lacks counts as undone at this version.
  std::uint64_t tombstone_watermark = 0;
  // Orders the signatures of one version of the site list, which a rotation makes differ.
  std::uint64_t site_list_time = 0;
  bool operator==(const ControlState&) const = default;
};

// Throws std::invalid_argument.
[[noreturn]] void reject_superseded_request(const ControlRequest& request);
// Converts the names of a request that revokes or restores accounts to their ids.
void add_account_ids(ControlRequest& request, const KeyRing& keys);

// The controls that `request` sets or undoes, at its version. Throws like apply_request.
[[nodiscard]] ControlState get_request_state(const ControlRequest& request);
// Throws like apply_request, and std::invalid_argument if a later control contradicts `request`.
[[nodiscard]] ControlState merge_request(const ControlState& state, const ControlRequest& request);
// Raises the serials of `matches` to the assigned ones of `other`. Returns true if one has changed.
bool raise_serials(MatchTable& matches, const MatchTable& other);
// Raises the versions and serials of `state` to those of `other`, without the other
// values. Returns true if one has changed. Unlike merge_states, it takes no time in proportion to
// `state`.
bool raise_versions(ControlState& state, const ControlState& other);
// The keys that have a value other than the default.
[[nodiscard]] std::set<std::string> list_set_keys(const Controls& controls);
// The keys that `request` sets (true) or undoes (false), without the controls that have no undo.
[[nodiscard]] std::map<std::string, bool> list_request_keys(const ControlRequest& request);
// Enforces max_version_count. `state` must include the cluster's controls, because a merge then
// removes each older id that it lacks.
void forget_oldest_undone_ids(ControlState& state);
[[nodiscard]] ControlState merge_states(ControlState state, const ControlState& other);
// Resets the controls that do not apply to `role`.
[[nodiscard]] Controls select_role_controls(Controls controls, Role role);
// Equal for servers of one role that have the same controls, apart from a drain.
[[nodiscard]] std::uint32_t hash_shared_controls(Controls controls);

// The JSON of Controls, with the versions as further members. from_json throws as for Controls.
void to_json(nlohmann::json& json, const ControlState& state);
void from_json(const nlohmann::json& json, ControlState& state);

}  // namespace fogrelay::inline control
