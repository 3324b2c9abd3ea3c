#include "apps/admin/control_migration.h"

#include <spdlog/spdlog.h>

#include "apps/admin/audit_log.h"
#include "apps/admin/control_file.h"
#include "control/control_basis.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::admin {
namespace {

using enum ControlAction;

// Release 0.3.0 kept the whole state here while it exceeded the 1 MiB that 0.1.0 reads.
constexpr const char* overflow_file_name = "controls-overflow.json";
// It kept a copy of the match controls here, because 0.1.0 and 0.2.0 drop the serials.
constexpr const char* matches_file_name = "controls-matches.json";

nlohmann::json read_json(const std::filesystem::path& path) {
  try {
    return parse_json(posix::read_text_file(path, max_control_file_size));
  } catch (const std::exception& error) {
    throw std::runtime_error(path.filename().string() + ": " + error.what());
  }
}

nlohmann::json merge_roles(nlohmann::json json) {
  json.update(json.value("other_roles", nlohmann::json::object()));
  return json;
}

ControlState parse_state(const nlohmann::json& json) { return merge_roles(json); }

std::uint64_t get_version(const std::map<std::string, std::uint64_t>& versions,
                          const std::string& key) {
  return versions.contains(key) ? versions.at(key) : 0;
}

std::vector<ControlRequest> read_history(const std::filesystem::path& state_directory,
                                         const KeyRing* keys) {
  std::vector<ControlRequest> history;
  AuditLog{state_directory, {}}.visit_entries([&](Duration time, const nlohmann::json& entry) {
    try {
      if (entry.at("result") != "ok") return;
      nlohmann::json json = ControlRequest{};
      json.update(entry.at("arguments"));
      json["action"] = entry.at("action");
      ControlRequest& request = history.emplace_back(json.get<ControlRequest>());
      request.time = time;
      request.version = entry.value("version", std::uint64_t{0});
      if (keys != nullptr) add_account_ids(request, *keys);
    } catch (const std::exception&) {
      return;  // The entry is a query or a rotation.
    }
  });
  return history;
}

// Each control gets the time of its last request in `history`, if its value agrees with that
// request. Otherwise this server may have missed an undo, and only a revocation is safe to spread:
// a stale end-match would end the running match everywhere.
void restore_versions(ControlState& state, const std::vector<ControlRequest>& history) {
  const std::set<std::string> set_keys = list_set_keys(state.controls);
  for (const ControlRequest& request : history) {
    for (const auto& [key, is_set] : list_request_keys(request)) {
      if (set_keys.contains(key) == is_set) {
        state.versions[key] = static_cast<std::uint64_t>(request.time.count());
      } else {
        state.versions.erase(key);
      }
    }
  }
  for (const std::string& key : set_keys) {
    if (key.starts_with("revoked_")) state.versions.emplace(key, 1);
  }
}

// `matches` is from before a rollback, and `history` has the requests since then. Any number of
// matches in between count as one, so that servers which have seen different ones derive the same
// serial.
void restore_matches(ControlState& state, ControlState matches,
                     const std::vector<ControlRequest>& history) {
  const ControlState previous = matches;
  for (const ControlRequest& request : history) {
    if (request.action == start_match || request.action == end_match) {
      matches = record_request(matches, request);
    }
  }
  const ControlState released = state;
  state = merge_states(std::move(state), matches);
  for (const auto& [name, merged_match] :
       std::exchange(state.controls.matches, {}).list_matches()) {
    const auto is_newer = [&name = name](const ControlState& first, const ControlState& second,
                                         const std::string& prefix) {
      return get_version(first.versions, prefix + name) >
             get_version(second.versions, prefix + name);
    };
    MatchId match = previous.controls.matches.get_match(name);
    if (is_newer(state, previous, "match_start_times/")) match = match.get_next_match();
    const ControlState& latest = is_newer(matches, released, "ended_streams/") ? matches : released;
    if (latest.controls.matches.has_ended(name)) match = match.get_break();
    if (match.serial == 1) {
      state.controls.matches.end_migrated_match(name);
    } else {
      state.controls.matches.set_serial(name, match.serial);
    }
  }
}

}  // namespace

ControlState migrate_controls(const nlohmann::json& json,
                              const std::filesystem::path& state_directory, const KeyRing* keys) {
  std::optional<ControlState> overflow_state;
  if (exists(state_directory / overflow_file_name)) {
    overflow_state = parse_state(read_json(state_directory / overflow_file_name));
    if (json.contains("has_overflow_file")) return *overflow_state;
  }
  ControlState state = parse_state(json);
  std::vector<ControlRequest> history;
  if (!json.contains("versions")) {
    history = read_history(state_directory, keys);
    restore_versions(state, history);
  }
  if (!merge_roles(json).contains("match_serials") && exists(state_directory / matches_file_name)) {
    const nlohmann::json matches = read_json(state_directory / matches_file_name);
    const Duration write_time{matches.value("write_time_us", Duration::rep{0})};
    std::erase_if(history, [&](const auto& request) { return request.time <= write_time; });
    restore_matches(state, parse_state(matches), history);
  }
  return overflow_state ? merge_states(std::move(state), *overflow_state) : state;
}

ControlState rekey_controls(ControlState state, const std::filesystem::path& state_directory,
                            const KeyRing& keys) {
  state.versions.erase("site_list");
  state.controls.site_list.clear();
  state.site_list_time = 0;
  if (keys.get_generations().front().viewer_id_secret) return state;
  constexpr std::string_view viewer_prefix = "revoked_viewers/";
  const auto format_key = [&](std::uint64_t id) { return fmt::format("{}{}", viewer_prefix, id); };
  const std::set<std::uint64_t> old_ids = std::exchange(state.controls.revoked_viewer_ids, {});
  std::set<std::uint64_t> revocation_versions;
  for (const std::uint64_t id : old_ids)
    revocation_versions.insert(get_version(state.versions, format_key(id)));
  std::erase_if(state.versions,
                [&](const auto& entry) { return entry.first.starts_with(viewer_prefix); });
  const std::vector<ControlRequest> history = read_history(state_directory, &keys);
  // These requests have arrived only through other servers, or 0.4.0 has logged no version for
  // them. Each may have repeated any earlier revocation.
  std::set<std::uint64_t> unlogged_versions = revocation_versions;
  for (const ControlRequest& request : history) unlogged_versions.erase(request.version);
  for (const ControlRequest& request : history) {
    const bool is_in_force =
        request.action == revoke_accounts &&
        (revocation_versions.contains(request.version) ||
         unlogged_versions.upper_bound(request.version) != unlogged_versions.end());
    for (const std::uint64_t id : request.ids) {
      if (is_in_force) {
        state.controls.revoked_viewer_ids.insert(id);
        state.versions[format_key(id)] = std::max<std::uint64_t>(request.version, 1);
      } else if (request.action == restore_accounts) {
        state.controls.revoked_viewer_ids.erase(id);
        state.versions.erase(format_key(id));
      }
    }
  }
  if (const std::size_t count = state.controls.revoked_viewer_ids.size(); count < old_ids.size()) {
    spdlog::warn("the audit log names only {} of {} revoked accounts; repeat revoke-accounts",
                 count, old_ids.size());
  }
  return state;
}

void remove_migrated_files(const std::filesystem::path& state_directory) {
  // With "stopped", an origin of 0.3.0 detected a rollback.
  for (const char* name : {overflow_file_name, matches_file_name, "stopped"}) {
    remove(state_directory / name);
  }
}

}  // namespace fogrelay::admin
