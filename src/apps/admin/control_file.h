// The stored controls of a server, in a form that earlier releases can read and rewrite.
#pragma once

#include <filesystem>

#include "apps/admin/control_state.h"
#include "wire/key_ring.h"

namespace fogrelay::admin {

// This file exists from an origin's first start until it has received the cluster's controls.
[[nodiscard]] std::filesystem::path get_new_origin_path(
    const std::filesystem::path& state_directory);
[[nodiscard]] std::filesystem::path get_controls_path(const std::filesystem::path& state_directory);
// Returns the defaults if `path` does not exist. Throws std::runtime_error, naming the file, if it
// is unreadable or damaged: starting without an operator's controls would silently undo them. If a
// release without versions has written it, the versions come from the audit log in its directory;
// those of accounts need `keys`.
[[nodiscard]] ControlState read_controls(const std::filesystem::path& path,
                                         const KeyRing* keys = nullptr);
// True if release 0.1.0 cannot read the file. Release 0.2.0 writes such files.
[[nodiscard]] bool exceeds_compatible_size(const std::filesystem::path& path);
// Replaces the file atomically and syncs it. Throws std::system_error.
void write_controls(const std::filesystem::path& path, const ControlState& state, Role role);

}  // namespace fogrelay::admin
