// Reads the controls that releases 0.1.0 to 0.3.0 stored, also after a rollback among them, and
// those of a replaced cluster secret.
#pragma once

#include <filesystem>

#include "control/control_state.h"

namespace fogrelay::admin {

// `json` is the contents of controls.json. Release 0.1.0 stored no versions, so they come from the
// audit log; those of accounts need `keys`. Throws std::exception, and changes no file.
[[nodiscard]] ControlState migrate_controls(const nlohmann::json& json,
                                            const std::filesystem::path& state_directory,
                                            const KeyRing* keys);
// Converts `state`, which is of a cluster secret that `keys` has replaced without a rotation. It
// drops the site list, whose signature is void. Unless `keys` has the earlier secret of the
// accounts' ids, the revoked ones are derived again from the names in the audit log.
[[nodiscard]] ControlState rekey_controls(ControlState state,
                                          const std::filesystem::path& state_directory,
                                          const KeyRing& keys);
// Call it once the result of migrate_controls is stored. Throws std::system_error.
void remove_migrated_files(const std::filesystem::path& state_directory);

}  // namespace fogrelay::admin
