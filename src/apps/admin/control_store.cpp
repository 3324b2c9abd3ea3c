#include "apps/admin/control_store.h"

#include <spdlog/spdlog.h>

#include "apps/admin/json_parser.h"
#include "drivers/posix/clock.h"

namespace fogrelay::admin {
namespace {

constexpr Duration role_call_timeout = 1s;

std::shared_ptr<PreparedControls> prepare_controls(ControlState state, Role role) {
  const auto result = std::make_shared<PreparedControls>();
  result->role_controls = select_role_controls(state.controls, role);
  result->role_digest = hash_shared_controls(result->role_controls);
  result->snapshot = nlohmann::json(merge_states({}, state)).dump();
  result->state = std::move(state);
  return result;
}

}  // namespace

ControlStore::ControlStore(const std::filesystem::path& state_directory, Role role,
                           const KeyRing& keys, posix::EventLoop& loop, Listener listener)
    : path_(state_directory.empty() ? "" : get_controls_path(state_directory)),
      role_(role),
      loop_(loop),
      listener_(std::move(listener)),
      controls_(prepare_controls(read_controls(path_, &keys), role)) {
  try {
    if (exceeds_compatible_size(path_)) write_state();
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

std::shared_ptr<const PreparedControls> ControlStore::get_controls() const {
  const std::lock_guard lock{mutex_};
  return controls_;
}

void ControlStore::execute_request(const ControlRequest& request, TimePoint start_time) {
  const std::lock_guard lock{update_mutex_};
  if (const bool is_start = request.action == ControlAction::start_drain;
      is_start || request.action == ControlAction::cancel_drain) {
    if (drain_arrival_time_ <= start_time || drain_request_time_ <= request.time) {
      drain_arrival_time_ = posix::get_monotonic_time();
      drain_request_time_ = request.time;
    } else if (is_start != get_controls()->state.controls.is_draining) {
      reject_superseded_request(request);
    }
  }
  const auto is_concurrent = [&](const std::string& key) {
    const auto entry = version_times_.find(key);
    return entry != version_times_.end() && entry->second > start_time;
  };
  commit_state(record_request(get_controls()->state, request, is_concurrent), /*is_request=*/true);
}

void ControlStore::retry_write() {
  const std::lock_guard lock{update_mutex_};
  write_state();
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
  if (is_caught_up_) forget_oldest_undone_ids(state);
  const TimePoint now = posix::get_monotonic_time();
  const std::shared_ptr<const PreparedControls> previous = get_controls();
  const std::shared_ptr<PreparedControls> controls = prepare_controls(std::move(state), role_);
  controls->change_times = previous->change_times;
  for (const std::string& name :
       list_different_controls(previous->state.controls, controls->state.controls)) {
    controls->change_times[name] = now;
  }
  loop_.call([&](TimePoint) { listener_(controls, is_request); }, role_call_timeout);
  {
    const std::lock_guard lock{mutex_};
    controls_ = controls;
  }
  const auto& versions = controls->state.versions;
  std::vector<std::pair<std::string, std::uint64_t>> new_versions;
  std::ranges::set_difference(versions, previous->state.versions, std::back_inserter(new_versions));
  for (const auto& [key, version] : new_versions) version_times_[key] = now;
  if (version_times_.size() > versions.size()) {
    std::erase_if(version_times_,
                  [&](const auto& entry) { return !versions.contains(entry.first); });
  }
  write_state();
}

void ControlStore::write_state() {
  try {
    if (!path_.empty()) write_controls(path_, get_controls()->state, role_);
  } catch (const std::system_error&) {
    has_write_failed_ = true;
    throw;
  }
  has_write_failed_ = false;
}

}  // namespace fogrelay::admin
