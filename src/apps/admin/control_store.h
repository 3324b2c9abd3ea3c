// One server's copy of the cluster's controls: in memory, at its role and in its state directory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "apps/admin/control_state.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::admin {

[[nodiscard]] std::filesystem::path get_controls_path(const std::filesystem::path& state_directory);
// Returns the defaults if `path` does not exist. Throws std::runtime_error, naming `path`, if it is
// unreadable or damaged: starting without an operator's controls would silently undo them.
[[nodiscard]] ControlState read_controls(const std::filesystem::path& path);
// Replaces the file atomically and syncs it. Throws std::system_error.
void write_controls(const std::filesystem::path& path, const ControlState& state, Role role);

// A ControlState, with what derives from it, so that the role's thread has little to compute.
struct PreparedControls {
  ControlState state;
  Controls role_controls;
  std::uint32_t role_digest = 0;  // hash_shared_controls(role_controls).
  std::string snapshot;           // The JSON of the controls that other servers share.
};

// The methods are thread-safe, and not for the loop's own thread.
class ControlStore {
 public:
  // Runs on the loop's thread. If `is_request`, it may throw std::invalid_argument, with no effect.
  using Listener = std::function<void(std::shared_ptr<const PreparedControls>, bool is_request)>;

  // Reads the stored controls, and throws like read_controls. An empty `state_directory` stores
  // nothing. `loop` must outlive *this.
  ControlStore(const std::filesystem::path& state_directory, Role role, posix::EventLoop& loop,
               Listener listener);

  [[nodiscard]] std::shared_ptr<const PreparedControls> get_controls() const;
  // Both throw std::invalid_argument or nlohmann::json::exception for an invalid argument, and
  // std::runtime_error if the role does not respond; nothing has changed then. After
  // std::system_error, the controls are in force but not stored.
  void execute_request(const ControlRequest& request);
  // Returns true if the controls have changed.
  bool merge_snapshot(std::string_view snapshot);

 private:
  void commit_state(ControlState state, bool is_request);

  std::filesystem::path path_;
  Role role_;
  posix::EventLoop& loop_;
  Listener listener_;
  std::mutex update_mutex_;   // Held for a whole change.
  mutable std::mutex mutex_;  // Guards controls_.
  std::shared_ptr<const PreparedControls> controls_;
};

}  // namespace fogrelay::admin
