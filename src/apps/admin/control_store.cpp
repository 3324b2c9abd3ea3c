#include "apps/admin/control_store.h"

#include <fmt/format.h>

#include "apps/admin/json_parser.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::admin {
namespace {

constexpr Duration role_call_timeout = 1s;

std::shared_ptr<const PreparedControls> prepare_controls(ControlState state, Role role) {
  const auto result = std::make_shared<PreparedControls>();
  result->role_controls = select_role_controls(state.controls, role);
  result->role_digest = hash_shared_controls(result->role_controls);
  result->snapshot = nlohmann::json(merge_states({}, state)).dump();
  result->state = std::move(state);
  return result;
}

}  // namespace

std::filesystem::path get_controls_path(const std::filesystem::path& state_directory) {
  return state_directory / "controls.json";
}

ControlState read_controls(const std::filesystem::path& path) {
  constexpr std::size_t max_file_size = 8 << 20;
  if (!std::filesystem::exists(path)) return {};
  try {
    nlohmann::json json = parse_json(posix::read_text_file(path, max_file_size));
    json.update(json.value("other_roles", nlohmann::json::object()));
    return json.get<ControlState>();
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format(
        "cannot read the stored controls in {}: {}. Delete the file to get the controls "
        "from the other servers",
        path.string(), error.what()));
  }
}

// After a rollback, an earlier release would report other roles' controls, and never undo them.
void write_controls(const std::filesystem::path& path, const ControlState& state, Role role) {
  const nlohmann::json all_controls = state.controls;
  nlohmann::json json = ControlState{select_role_controls(state.controls, role), state.versions};
  for (const auto& [key, value] : all_controls.items()) {
    if (value != json.value(key, nlohmann::json{})) json["other_roles"][key] = value;
  }
  std::filesystem::create_directories(path.parent_path());
  posix::write_text_file(path, json.dump() + "\n", posix::FileAccess::owner_only);
}

ControlStore::ControlStore(const std::filesystem::path& state_directory, Role role,
                           posix::EventLoop& loop, Listener listener)
    : path_(state_directory.empty() ? "" : get_controls_path(state_directory)),
      role_(role),
      loop_(loop),
      listener_(std::move(listener)),
      controls_(prepare_controls(read_controls(path_), role)) {}

std::shared_ptr<const PreparedControls> ControlStore::get_controls() const {
  const std::lock_guard lock{mutex_};
  return controls_;
}

void ControlStore::execute_request(const ControlRequest& request) {
  const std::lock_guard lock{update_mutex_};
  commit_state(record_request(get_controls()->state, request), /*is_request=*/true);
}

bool ControlStore::merge_snapshot(std::string_view snapshot) {
  const auto other = parse_json(snapshot).get<ControlState>();
  const std::lock_guard lock{update_mutex_};
  ControlState state = merge_states(get_controls()->state, other);
  if (state == get_controls()->state) return false;
  commit_state(std::move(state), /*is_request=*/false);
  return true;
}

// The role gets the controls before the disk does: a full disk must not prevent a freeze of joins.
void ControlStore::commit_state(ControlState state, bool is_request) {
  const std::shared_ptr<const PreparedControls> controls =
      prepare_controls(std::move(state), role_);
  loop_.call([&](TimePoint) { listener_(controls, is_request); }, role_call_timeout);
  {
    const std::lock_guard lock{mutex_};
    controls_ = controls;
  }
  if (!path_.empty()) write_controls(path_, controls->state, role_);
}

}  // namespace fogrelay::admin
