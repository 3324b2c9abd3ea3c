// What a command learns from the servers before it signs a request. The signature covers the
// request's version and match serial, so no server can choose them. See journal/signed-controls.md.
#pragma once

#include "control/control_state.h"

namespace fogrelay::inline control {

struct ControlBasis {
  Duration wall_time{};
  std::uint64_t version = 0;       // The highest of any control.
  std::uint32_t match_serial = 0;  // Of the request's stream.
  bool has_match_ended = false;
  bool is_origin = false;  // The command sets it, from the operator file.
};

[[nodiscard]] std::uint64_t find_highest_version(const ControlState& state);
// Leaves wall_time zero.
[[nodiscard]] ControlBasis get_control_basis(const ControlState& state,
                                             const std::string& stream_name);
// Follows the origins and the majority of `reports`. Any other server may be slightly ahead, but
// has no further influence. The result has `operator_time`, unless that clock is wrong.
[[nodiscard]] ControlBasis combine_control_bases(const std::vector<ControlBasis>& reports,
                                                 Duration operator_time);
// Sets the time, the version and the match serial of `request`.
[[nodiscard]] ControlRequest assign_version(ControlRequest request, const ControlBasis& basis);
// True for the JSON keys of the members that assign_version sets.
[[nodiscard]] bool is_assigned_key(std::string_view key);
// Describes a version or a serial of `change` that is too far ahead of `state`. Empty: none is.
[[nodiscard]] std::string find_excessive_step(const ControlState& state,
                                              const ControlState& change);
// merge_request, with the version that follows `state` at request.time.
[[nodiscard]] ControlState record_request(const ControlState& state, const ControlRequest& request);

void to_json(nlohmann::json& json, const ControlBasis& basis);
// Throws nlohmann::json::exception.
void from_json(const nlohmann::json& json, ControlBasis& basis);

}  // namespace fogrelay::inline control
