// The stored controls of a server, in a form that earlier releases can read and rewrite.
#pragma once

#include <filesystem>

#include "apps/admin/control_state.h"
#include "wire/key_ring.h"

namespace fogrelay::admin {

[[nodiscard]] std::filesystem::path get_controls_path(const std::filesystem::path& state_directory);
// Returns the defaults if `path` does not exist. Throws std::runtime_error, naming the file, if it
// is unreadable or damaged: starting without an operator's controls would silently undo them. If a
// release without versions has written it, the versions come from the audit log in its directory;
// those of accounts need `keys`.
[[nodiscard]] ControlState read_controls(const std::filesystem::path& path,
                                         const KeyRing* keys = nullptr);
// Replaces the file atomically and syncs it. Throws std::system_error.
void write_controls(const std::filesystem::path& path, const ControlState& state, Role role);

}  // namespace fogrelay::admin
