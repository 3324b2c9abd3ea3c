// Reads the controls that releases 0.1.0 to 0.3.0 stored, also after a rollback among them.
#pragma once

#include <filesystem>

#include "control/control_state.h"

namespace fogrelay::admin {

// `json` is the contents of controls.json. Release 0.1.0 stored no versions, so they come from the
// audit log; those of accounts need `keys`. Throws std::exception, and changes no file.
[[nodiscard]] ControlState migrate_controls(const nlohmann::json& json,
                                            const std::filesystem::path& state_directory,
                                            const KeyRing* keys);
// Call it once the result of migrate_controls is stored. Throws std::system_error.
void remove_migrated_files(const std::filesystem::path& state_directory);

}  // namespace fogrelay::admin
