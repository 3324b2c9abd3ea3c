// One server's copy of the cluster's controls: in memory, at its role and in its state directory.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "apps/admin/control_file.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::admin {

// A ControlState, with what derives from it, so that the role's thread has little to compute.
struct PreparedControls {
  ControlState state;
  Controls role_controls;
  std::uint32_t role_digest = 0;  // hash_shared_controls(role_controls).
  std::string snapshot;           // The JSON of the controls that other servers share.
  std::map<std::string, TimePoint> change_times;  // By the names of list_different_controls.
};

// The methods are thread-safe, and not for the loop's own thread.
class ControlStore {
 public:
  // Runs on the loop's thread. If `is_request`, it may throw std::invalid_argument, with no effect.
  using Listener = std::function<void(std::shared_ptr<const PreparedControls>, bool is_request)>;

  // Reads the stored controls, and throws like read_controls. An empty `state_directory` stores
  // nothing. `loop` must outlive *this.
  ControlStore(const std::filesystem::path& state_directory, Role role, const KeyRing& keys,
               posix::EventLoop& loop, Listener listener);

  [[nodiscard]] std::shared_ptr<const PreparedControls> get_controls() const;
  // Both throw std::invalid_argument or nlohmann::json::exception for an invalid argument, and
  // std::runtime_error if the role does not respond; nothing has changed then. After
  // std::system_error, the controls are in force but not stored. The request's command began
  // at `start_time` or later.
  void execute_request(const ControlRequest& request, TimePoint start_time);
  // Returns true if the controls have changed.
  bool merge_snapshot(std::string_view snapshot);
  [[nodiscard]] bool has_write_failed() const { return has_write_failed_; }
  // Writes the present controls. Throws std::system_error.
  void retry_write();
  // Only a server that has caught up forgets versions.
  void set_caught_up(bool is_caught_up) { is_caught_up_ = is_caught_up; }

 private:
  void commit_state(ControlState state, bool is_request);
  void write_state();

  std::filesystem::path path_;
  Role role_;
  posix::EventLoop& loop_;
  Listener listener_;
  std::mutex update_mutex_;   // Held for a whole change.
  mutable std::mutex mutex_;  // Guards controls_.
  std::shared_ptr<const PreparedControls> controls_;
  std::map<std::string, TimePoint> version_times_;  // When each key's version last changed here.
  // A drain has no version. These are the arrival and the time of the last request for one.
  TimePoint drain_arrival_time_ = infinite_past;
  Duration drain_request_time_{};
  std::atomic<bool> has_write_failed_ = false;
  std::atomic<bool> is_caught_up_ = false;
};

}  // namespace fogrelay::admin
