#include "apps/server/origin_run_marker.h"

#include <spdlog/spdlog.h>

#include "apps/admin/control_file.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

namespace fs = std::filesystem;

// Release 0.1.0 gives start-match only to edges, so a stored end-match may be outdated. Without its
// version, the removal undoes nothing, and any edge that still has the control returns it.
void forget_ended_streams(const fs::path& controls_path) {
  admin::ControlState state = admin::read_controls(controls_path);
  if (state.controls.ended_streams.empty()) return;
  for (const std::string& name : std::exchange(state.controls.ended_streams, {})) {
    state.versions.erase("ended_streams/" + name);
  }
  admin::write_controls(controls_path, state, Role::origin);
}

}  // namespace

OriginRunMarker::OriginRunMarker(fs::path state_directory)
    : state_directory_(std::move(state_directory)) {
  const fs::path controls_path = admin::get_controls_path(state_directory_);
  try {
    if (!fs::exists(controls_path) && !fs::exists(log_directory_)) {
      posix::write_text_file(admin::get_new_origin_path(state_directory_), "",
                             posix::FileAccess::owner_only);
    }
    if (has_log_changed_since_stop()) forget_ended_streams(controls_path);
    fs::remove(stop_path_);
  } catch (const std::system_error& error) {
    spdlog::error("cannot record the origin's start: {}", error.what());
  }
}

OriginRunMarker::~OriginRunMarker() {
  try {
    posix::write_text_file(stop_path_, "", posix::FileAccess::owner_only);
  } catch (const std::exception& error) {
    spdlog::warn("cannot record the origin's stop: {}", error.what());
  }
}

bool OriginRunMarker::has_log_changed_since_stop() const {
  if (!fs::exists(stop_path_) || !fs::exists(log_directory_)) return false;
  return std::ranges::any_of(fs::recursive_directory_iterator{log_directory_},
                             [stop_time = fs::last_write_time(stop_path_)](const auto& entry) {
                               return entry.last_write_time() > stop_time;
                             });
}

}  // namespace fogrelay::server
