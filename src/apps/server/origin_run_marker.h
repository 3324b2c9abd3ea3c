// Finds out at an origin's start whether its stored controls can be the cluster's.
#pragma once

#include <filesystem>

namespace fogrelay::server {

// Construct it while `state_directory` is locked, and before the log is opened or the controls are
// read. It must outlive the log. Errors are only logged: an origin must start on a full disk.
class OriginRunMarker {
 public:
  explicit OriginRunMarker(std::filesystem::path state_directory);
  OriginRunMarker(const OriginRunMarker&) = delete;
  OriginRunMarker& operator=(const OriginRunMarker&) = delete;
  ~OriginRunMarker();

 private:
  // True if an earlier release, which leaves stop_path_ alone, has written to the log.
  [[nodiscard]] bool has_log_changed_since_stop() const;

  std::filesystem::path state_directory_;
  std::filesystem::path log_directory_ = state_directory_ / "log";
  std::filesystem::path stop_path_ = state_directory_ / "stopped";
};

}  // namespace fogrelay::server
