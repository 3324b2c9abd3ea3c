// The stored controls of a server: controls.json in its state directory.
#pragma once

#include <filesystem>
#include <memory>

#include "control/control_storage.h"
#include "control/server_name.h"

namespace fogrelay::admin {

inline constexpr std::size_t max_control_file_size = 16 << 20;
// Stands for a replaced cluster secret whose public key nobody has recorded.
inline constexpr std::string_view unknown_secret_text = "unknown";

// Returns the defaults if there is no file. Throws std::runtime_error, naming the file, if it is
// unreadable or damaged: starting without an operator's controls would silently undo them. `keys`
// is for migrate_controls.
[[nodiscard]] ControlState read_control_file(const std::filesystem::path& state_directory,
                                             const KeyRing* keys = nullptr);
// Replaces the file atomically and syncs it. Throws std::system_error.
void write_control_file(const std::filesystem::path& state_directory, const ControlState& state,
                        std::string_view snapshot = "[]");
// Records that `state_directory` belongs to `server` of the cluster of `keys`. If it has belonged
// to another cluster, renames the stored controls. If to one of `replaced_secrets`, which are first
// server public keys, converts them. If to another site, ends the stored drain. Call it before the
// controls are read. Throws like read_control_file and write_control_file.
void adopt_stored_controls(const std::filesystem::path& state_directory, const KeyRing& keys,
                           ServerName server,
                           const std::vector<std::string>& replaced_secrets = {});
// Sets StoredControls::is_new_origin, which also applies to a site's servers, unless there are
// controls or a log. Call it before the log is opened. An error is only logged: an origin must
// start on a full disk.
void mark_new_origin(const std::filesystem::path& state_directory);

[[nodiscard]] std::unique_ptr<ControlStorage> open_control_storage(
    std::filesystem::path state_directory, std::shared_ptr<const KeyRing> keys);

}  // namespace fogrelay::admin
