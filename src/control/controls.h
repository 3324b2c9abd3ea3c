// Match-day controls: the requests that an operator makes, and the state that they leave.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "control/server_name.h"
#include "policy/capacity.h"
#include "wire/match.h"

namespace fogrelay::inline control {

// Bounds the size of a request, of the stored state and of a status.
inline constexpr std::size_t max_control_id_count = 10'000;

inline constexpr std::uint64_t max_control_time_us = std::uint64_t{1} << 58;  // No sum overflows.

// What operators have set on one server. An unset optional selects the configured value.
struct Controls {
  bool are_joins_frozen = false;
  std::optional<double> fog_loss_reserve;
  std::map<std::uint16_t, StreamContract> contracts;  // By track id.
  std::set<std::uint32_t> excluded_site_ids;
  std::set<std::uint64_t> revoked_node_ids;
  bool is_draining = false;
  Bytes site_list;                          // From sign_site_list. Empty: the configured sites.
  std::optional<std::string> overflow_url;  // Empty: none.
  std::optional<std::uint32_t> expected_viewers;
  // A repeated control gives the same serial, also on a server that missed the first one.
  MatchTable matches;
  bool is_fleet_idle = false;
  std::map<std::string, std::string> preferred_encoders;  // By stream: "IP" or "IP:PORT".
  std::set<std::uint64_t> revoked_viewer_ids;
  std::set<std::string> revoked_operators;
  // By stream: the wall time at which start-match last followed end-match.
  std::map<std::string, Duration> match_start_times;
  std::optional<double> rollout_fraction;  // Of the accounts. Unset: all.
  bool operator==(const Controls&) const = default;
};

enum class ControlAction : std::uint8_t {
  freeze_joins,
  resume_joins,
  set_reserve,
  reset_reserve,
  set_rate,
  reset_rate,
  exclude_sites,
  include_sites,
  revoke_nodes,
  restore_nodes,
  start_drain,
  cancel_drain,
  set_sites,
  set_overflow_url,
  reset_overflow_url,
  set_expected_viewers,
  reset_expected_viewers,
  start_match,
  end_match,
  wake_fleet,
  idle_fleet,
  switch_encoder,
  reset_encoder,
  revoke_accounts,
  restore_accounts,
  revoke_operator,
  restore_operator,
  set_rollout,
  reset_rollout,
};

// Every request is idempotent, so an operator can repeat one that reached only some servers.
struct ControlRequest {
  ControlAction action{};
  double fraction = 0;             // For set_reserve and set_rollout.
  StreamContract contract;         // For set_rate.
  std::set<std::uint64_t> ids;     // Site ids or fog node ids.
  Bytes site_list;                 // For set_sites.
  std::string url;                 // For set_overflow_url.
  std::uint16_t track_id = 0;      // For set_rate and reset_rate.
  std::uint64_t viewer_count = 0;  // For set_expected_viewers.
  std::string stream_name;         // For the actions on a match or an encoder.
  std::string encoder;             // For switch_encoder.
  std::set<std::string> names;     // Operators, or accounts, which a server converts to `ids`.
  Duration time{};                 // A wall time. assign_version sets it and the rest.
  std::uint64_t version = 0;
  std::uint32_t match_serial = 0;  // After start_match or end_match.
  bool is_new_serial = false;      // It repeats no request, so `time` is when the serial changed.
  bool operator==(const ControlRequest&) const = default;
};

// Returns `name`, or throws std::invalid_argument.
std::string validate_stream_name(const std::string& name);
[[nodiscard]] std::string_view get_action_name(ControlAction action);
[[nodiscard]] bool is_action_for_role(ControlAction action, Role role);

[[nodiscard]] bool is_valid_operator_name(std::string_view name);
// Returns `name`, or throws std::invalid_argument.
std::string validate_operator_name(const std::string& name);

// Returns the first and the last id of "3" or "10-24". Throws like parse_id_ranges.
[[nodiscard]] std::pair<std::uint64_t, std::uint64_t> parse_id_range(const std::string& text);
// Expands texts such as "3" and "10-24". Throws std::invalid_argument, naming the text.
[[nodiscard]] std::set<std::uint64_t> parse_id_ranges(const std::vector<std::string>& texts);

// Throws std::invalid_argument, naming the value, if an argument of `request` is out of range.
[[nodiscard]] Controls apply_request(Controls controls, const ControlRequest& request);

// The from_json functions throw std::invalid_argument or nlohmann::json::exception.
void to_json(nlohmann::json& json, const Controls& controls);
void from_json(const nlohmann::json& json, Controls& controls);
void to_json(nlohmann::json& json, const ControlRequest& request);
void from_json(const nlohmann::json& json, ControlRequest& request);

}  // namespace fogrelay::inline control
