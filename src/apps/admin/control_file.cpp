#include "apps/admin/control_file.h"

#include <fmt/format.h>

#include "apps/admin/audit_log.h"
#include "apps/admin/json_parser.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::admin {
namespace {

constexpr std::size_t max_file_size = 16 << 20;
constexpr std::size_t max_compatible_size = 1 << 20;  // The limit of release 0.1.0.
// Marks a controls.json without versions that this release has written. The others drop it.
constexpr const char* overflow_key = "has_overflow_file";

// Holds the whole state while that exceeds max_compatible_size.
std::filesystem::path get_overflow_path(const std::filesystem::path& path) {
  return path.parent_path() / "controls-overflow.json";
}

// Holds a copy of select_matches, because earlier releases drop the serials from controls.json.
std::filesystem::path get_matches_path(const std::filesystem::path& path) {
  return path.parent_path() / "controls-matches.json";
}

struct StoredState {
  ControlState state;
  bool has_versions = false;
  bool has_overflow_file = false;
  Duration write_time{};  // Only in the file of get_matches_path.
};

StoredState read_state(const std::filesystem::path& path) {
  try {
    nlohmann::json json = parse_json(posix::read_text_file(path, max_file_size));
    json.update(json.value("other_roles", nlohmann::json::object()));
    return {json.get<ControlState>(), json.contains("versions"), json.contains(overflow_key),
            Duration{json.value("write_time_us", Duration::rep{0})}};
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format(
        "cannot read the stored controls in {}: {}. Delete the file to get the controls "
        "from the other servers",
        path.string(), error.what()));
  }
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
      if (keys != nullptr) add_account_ids(request, *keys);
    } catch (const std::exception&) {
      return;  // The entry is a query or a rotation.
    }
  });
  return history;
}

void write_json(const std::filesystem::path& path, const nlohmann::json& json) {
  posix::write_text_file(path, json.dump() + "\n", posix::FileAccess::owner_only);
}

}  // namespace

std::filesystem::path get_new_origin_path(const std::filesystem::path& state_directory) {
  return state_directory / "new-origin";
}

std::filesystem::path get_controls_path(const std::filesystem::path& state_directory) {
  return state_directory / "controls.json";
}

ControlState read_controls(const std::filesystem::path& path, const KeyRing* keys) {
  if (!std::filesystem::exists(path)) return {};
  StoredState stored = read_state(path);
  const std::filesystem::path overflow_path = get_overflow_path(path);
  const bool is_overflow_present = std::filesystem::exists(overflow_path);
  if (stored.has_overflow_file && is_overflow_present) return read_state(overflow_path).state;
  // After a rollback, other servers still have the versions from before it.
  std::vector<ControlRequest> history;
  if (!stored.has_versions) {
    history = read_history(path.parent_path(), keys);
    restore_versions(stored.state, history);
  }
  if (stored.state.controls.match_serials.empty() &&
      std::filesystem::exists(get_matches_path(path))) {
    const StoredState matches = read_state(get_matches_path(path));
    std::erase_if(history, [&](const auto& request) { return request.time <= matches.write_time; });
    restore_matches(stored.state, matches.state, history);
  }
  return is_overflow_present ? merge_states(stored.state, read_state(overflow_path).state)
                             : stored.state;
}

bool exceeds_compatible_size(const std::filesystem::path& path) {
  return std::filesystem::exists(path) && std::filesystem::file_size(path) > max_compatible_size;
}

// After a rollback, an earlier release would report other roles' controls, and never undo them.
void write_controls(const std::filesystem::path& path, const ControlState& state, Role role) {
  const Controls role_controls = select_role_controls(state.controls, role);
  const nlohmann::json all_controls = state.controls;
  nlohmann::json json =
      ControlState{role_controls, state.versions, state.forgotten_version, state.site_list_time};
  for (const auto& [key, value] : all_controls.items()) {
    if (value != json.value(key, nlohmann::json{})) json["other_roles"][key] = value;
  }
  std::filesystem::create_directories(path.parent_path());
  if (state.controls.match_serials.empty()) {
    std::filesystem::remove(get_matches_path(path));
  } else {
    nlohmann::json matches = select_matches(state);
    matches["write_time_us"] = posix::get_wall_time().count();
    write_json(get_matches_path(path), matches);
  }
  if (json.dump().size() < max_compatible_size) {
    write_json(path, json);
    std::filesystem::remove(get_overflow_path(path));
    return;
  }
  write_json(get_overflow_path(path), json);
  json = role_controls;
  json[overflow_key] = true;
  write_json(path, json);
}

}  // namespace fogrelay::admin
