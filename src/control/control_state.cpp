#include "control/control_state.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "transport/site_list.h"

namespace fogrelay::inline control {
namespace {

using enum ControlAction;
using Versions = std::map<std::string, std::uint64_t>;

constexpr std::string_view site_list_key = "site_list";
// Stored files and signed checkpoints have the versions of Controls::matches under this name.
constexpr std::string_view matches_name = "ended_streams";

// Calls visit(name, member, action that sets it, action that undoes it) for each shared control.
void visit_controls(const auto& visit) {
  visit("joins_frozen", &Controls::are_joins_frozen, freeze_joins, resume_joins);
  visit("fog_loss_reserve", &Controls::fog_loss_reserve, set_reserve, reset_reserve);
  visit("declared_rates", &Controls::contracts, set_rate, reset_rate);
  visit("excluded_sites", &Controls::excluded_site_ids, exclude_sites, include_sites);
  visit("revoked_nodes", &Controls::revoked_node_ids, revoke_nodes, restore_nodes);
  visit(site_list_key, &Controls::site_list, set_sites, set_sites);
  visit("overflow_url", &Controls::overflow_url, set_overflow_url, reset_overflow_url);
  visit("expected_viewers", &Controls::expected_viewers, set_expected_viewers,
        reset_expected_viewers);
  visit("rollout_fraction", &Controls::rollout_fraction, set_rollout, reset_rollout);
  visit(matches_name, &Controls::matches, end_match, start_match);
  visit("fleet_idle", &Controls::is_fleet_idle, idle_fleet, wake_fleet);
  visit("encoders", &Controls::preferred_encoders, switch_encoder, reset_encoder);
  visit("revoked_viewers", &Controls::revoked_viewer_ids, revoke_accounts, restore_accounts);
  visit("revoked_operators", &Controls::revoked_operators, revoke_operator, restore_operator);
  visit("match_start_times", &Controls::match_start_times, start_match, start_match);
}

// A set or a map has one key for each element.
template <typename Value>
concept Collection = requires {
  typename Value::key_type;
};

template <Collection Value>
std::string format_key(std::string_view name, const typename Value::value_type& element) {
  if constexpr (requires { typename Value::mapped_type; }) {
    return fmt::format("{}/{}", name, element.first);
  } else {
    return fmt::format("{}/{}", name, element);
  }
}

std::string format_match_key(const std::string& stream_name) {
  return fmt::format("{}/{}", matches_name, stream_name);
}

// The higher serial wins. Migrated serials need not have increased, so their versions decide.
void merge_matches(MatchTable& matches, const MatchTable& other, const auto& is_newer) {
  std::map<std::string, MatchId> streams = matches.list_matches();
  streams.merge(other.list_matches());
  for (const auto& [name, match] : streams) {
    const std::uint32_t other_serial = other.get_match(name).serial;
    if (matches.has_assigned_serial(name) || other.has_assigned_serial(name)) {
      matches.set_serial(name, std::max(matches.get_match(name).serial, other_serial));
    } else if (is_newer(format_match_key(name))) {
      matches.set_serial(name, 0);
      if (other_serial > 0) matches.end_migrated_match(name);
    }
  }
}

// The elements of a collection that `request` sets or undoes.
std::vector<std::string> list_elements(const ControlRequest& request, ControlAction set_action) {
  if (set_action == set_rate) return {fmt::to_string(request.track_id)};
  if (set_action == revoke_operator) return {request.names.begin(), request.names.end()};
  if (set_action >= start_match && set_action <= switch_encoder) return {request.stream_name};
  std::vector<std::string> elements;
  for (const std::uint64_t id : request.ids) elements.push_back(fmt::to_string(id));
  return elements;
}

std::uint64_t get_version(const Versions& versions, const std::string& key) {
  const auto entry = versions.find(key);
  return entry == versions.end() ? 0 : entry->second;
}

auto rank_site_list(const ControlState& state) {
  return std::tuple{get_version(state.versions, std::string{site_list_key}), state.site_list_time,
                    state.controls.site_list};
}

bool has_newer_site_list(const ControlState& state, const ControlState& other) {
  return state.versions.contains(std::string{site_list_key}) &&
         rank_site_list(state) > rank_site_list(other);
}

// Only these keys are unlimited in number.
bool is_id_key(std::string_view key) {
  return key.starts_with("revoked_nodes/") || key.starts_with("revoked_viewers/") ||
         key.starts_with("excluded_sites/");
}

// True if `state` has seen the undo of `version` of `key`, and has pruned its tombstone.
bool is_tombstone_pruned(const ControlState& state, const std::string& key, std::uint64_t version) {
  return version > 0 && version <= state.tombstone_watermark && is_id_key(key) &&
         !state.versions.contains(key);
}

template <typename Value>
std::vector<std::string> list_keys(std::string_view name, const ControlRequest& request,
                                   ControlAction set_action) {
  if (!Collection<Value> && !std::same_as<Value, MatchTable>) return {std::string{name}};
  std::vector<std::string> keys = list_elements(request, set_action);
  for (std::string& key : keys) key = fmt::format("{}/{}", name, key);
  return keys;
}

// The list has a version of its own, so a server that accepts an older one cannot spread that.
void set_site_list_version(ControlState& state) {
  const std::string key{site_list_key};
  state.versions[key] = read_site_list_version(state.controls.site_list);
  if (state.versions[key] == 0) state.versions.erase(key);
}

}  // namespace

void reject_superseded_request(const ControlRequest& request) {
  throw std::invalid_argument(fmt::format("{} arrived after a later control, which stays in force",
                                          get_action_name(request.action)));
}

void add_account_ids(ControlRequest& request, const KeyRing& keys) {
  if (request.action != revoke_accounts && request.action != restore_accounts) return;
  for (const std::string& name : request.names) request.ids.insert(keys.derive_viewer_id(name));
}

ControlState merge_request(const ControlState& state, const ControlRequest& request) {
  Controls expected = apply_request(state.controls, request);
  ControlState result = merge_states(state, get_request_state(request));
  result.controls.is_draining = expected.is_draining;
  const bool is_serial_behind =
      (request.action == start_match || request.action == end_match) &&
      std::min(request.match_serial,
               result.controls.matches.get_match(request.stream_name).serial) <
          expected.matches.get_match(request.stream_name).serial;
  expected.matches = result.controls.matches;
  expected.match_start_times = result.controls.match_start_times;
  if (expected.site_list != result.controls.site_list) {
    throw std::invalid_argument(
        fmt::format("site_list_version {} is invalid: another list needs a version above {}",
                    read_site_list_version(request.site_list),
                    read_site_list_version(state.controls.site_list)));
  }
  if (is_serial_behind || expected != result.controls) reject_superseded_request(request);
  return result;
}

bool raise_serials(MatchTable& matches, const MatchTable& other) {
  const MatchTable previous = matches;
  merge_matches(matches, other, [](const std::string& /*key*/) { return false; });
  return matches != previous;
}

bool raise_versions(ControlState& state, const ControlState& other) {
  bool has_changed = has_newer_site_list(other, state);
  if (has_changed) {
    state.controls.site_list = other.controls.site_list;
    state.site_list_time = other.site_list_time;
  }
  const auto raise_value = [&](auto& value, auto other_value) {
    has_changed |= other_value > value;
    value = std::max(value, other_value);
  };
  for (const auto& [key, version] : other.versions) {
    if (!is_tombstone_pruned(state, key, version)) raise_value(state.versions[key], version);
  }
  has_changed |= raise_serials(state.controls.matches, other.controls.matches);
  raise_value(state.tombstone_watermark, other.tombstone_watermark);
  return has_changed;
}

ControlState get_request_state(const ControlRequest& request) {
  ControlState result{apply_request({}, request)};
  Controls& controls = result.controls;
  controls.is_draining = false;
  if (request.action == start_match || request.action == end_match) {
    controls.matches.set_serial(validate_stream_name(request.stream_name), request.match_serial);
  }
  if (request.action == end_match) controls.matches.end_match(request.stream_name);
  if (request.action == start_match && request.is_new_serial) {
    controls.match_start_times[validate_stream_name(request.stream_name)] = request.time;
  }
  visit_controls([&]<typename Value>(std::string_view name, Value Controls::*,
                                     ControlAction set_action, ControlAction undo_action) {
    if (request.action != set_action && request.action != undo_action) return;
    // A repeated start-match must not move the start.
    if (set_action == start_match && !request.is_new_serial) return;
    for (const std::string& key : list_keys<Value>(name, request, set_action)) {
      result.versions[key] = request.version;
    }
  });
  if (request.action == set_sites) result.site_list_time = request.version;
  set_site_list_version(result);
  return result;
}

std::set<std::string> list_set_keys(const Controls& controls) {
  std::set<std::string> keys;
  visit_controls([&]<typename Value>(std::string_view name, Value Controls::*member, auto, auto) {
    if constexpr (std::same_as<Value, MatchTable>) {
      for (const std::string& stream_name : (controls.*member).list_ended_streams())
        keys.insert(format_match_key(stream_name));
    } else if constexpr (Collection<Value>) {
      for (const auto& element : controls.*member) keys.insert(format_key<Value>(name, element));
    } else if (controls.*member != Value{}) {
      keys.emplace(name);
    }
  });
  return keys;
}

std::map<std::string, bool> list_request_keys(const ControlRequest& request) {
  std::map<std::string, bool> keys;
  visit_controls([&]<typename Value>(std::string_view name, Value Controls::*,
                                     ControlAction set_action, ControlAction undo_action) {
    if (set_action == undo_action) return;
    if (request.action != set_action && request.action != undo_action) return;
    for (const std::string& key : list_keys<Value>(name, request, set_action)) {
      keys[key] = request.action == set_action;
    }
  });
  return keys;
}

void forget_oldest_undone_ids(ControlState& state) {
  if (state.versions.size() <= max_version_count) return;
  const std::set<std::string> set_keys = list_set_keys(state.controls);
  std::set<std::pair<std::uint64_t, std::string>> undone_keys;
  for (const auto& [key, version] : state.versions) {
    if (is_id_key(key) && !set_keys.contains(key)) undone_keys.emplace(version, key);
  }
  for (const auto& [version, key] : undone_keys) {
    if (state.versions.size() <= max_version_count) break;
    state.versions.erase(key);
    state.tombstone_watermark = std::max(state.tombstone_watermark, version);
  }
}

ControlState merge_states(ControlState state, const ControlState& other) {
  const auto is_newer = [&](const std::string& key) {
    const std::uint64_t version = get_version(state.versions, key);
    const std::uint64_t other_version = get_version(other.versions, key);
    return other_version > version ? !is_tombstone_pruned(state, key, other_version)
                                   : is_tombstone_pruned(other, key, version);
  };
  if (has_newer_site_list(other, state)) {
    state.controls.site_list = other.controls.site_list;
    state.site_list_time = other.site_list_time;
  }
  std::set<std::string_view> known_names;
  visit_controls([&]<typename Value>(std::string_view name, Value Controls::*member, auto, auto) {
    known_names.insert(name);
    Value& value = state.controls.*member;
    if constexpr (std::same_as<Value, MatchTable>) {
      merge_matches(value, other.controls.*member, is_newer);
    } else if constexpr (Collection<Value>) {
      std::erase_if(
          value, [&](const auto& element) { return is_newer(format_key<Value>(name, element)); });
      for (const auto& element : other.controls.*member) {
        if (is_newer(format_key<Value>(name, element))) value.insert(element);
      }
    } else if (is_newer(std::string{name})) {
      value = other.controls.*member;
    }
  });
  // The version of a later release's control, without its value, would pass for an undo.
  for (const auto& [key, version] : other.versions) {
    if (is_newer(key) && known_names.contains(std::string_view{key}.substr(0, key.find('/')))) {
      state.versions[key] = version;
    }
  }
  std::erase_if(state.versions, [&](const auto& entry) {
    return is_tombstone_pruned(other, entry.first, entry.second);
  });
  state.tombstone_watermark = std::max(state.tombstone_watermark, other.tombstone_watermark);
  return state;
}

Controls select_role_controls(Controls controls, Role role) {
  visit_controls([&](std::string_view, auto member, ControlAction set_action, auto) {
    if (!is_action_for_role(set_action, role)) controls.*member = {};
  });
  return controls;
}

std::uint32_t hash_shared_controls(Controls controls) {
  controls.is_draining = false;
  const std::string text = nlohmann::json(controls).dump();
  return static_cast<std::uint32_t>(compute_short_mac({}, to_byte_view(text)));
}

void to_json(nlohmann::json& json, const ControlState& state) {
  json = state.controls;
  json["versions"] = state.versions;
  // Stored files of released versions use this key.
  if (state.tombstone_watermark > 0) json["forgotten_version"] = state.tombstone_watermark;
  if (state.site_list_time > 0) json["site_list_time"] = state.site_list_time;
}

void from_json(const nlohmann::json& json, ControlState& state) {
  state = {json.get<Controls>(), json.value("versions", Versions{}),
           json.value("forgotten_version", std::uint64_t{0}),
           json.value("site_list_time", std::uint64_t{0})};
  set_site_list_version(state);
}

}  // namespace fogrelay::inline control
