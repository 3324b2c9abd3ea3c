// Stores the dashboard's MatchHistory, so that it survives a restart.
#pragma once

#include <filesystem>

#include "apps/dashboard/match_history.h"

namespace fogrelay::dashboard {

// Returns an empty history if there is no file. An invalid file is renamed, with a logged warning.
[[nodiscard]] MatchHistory read_history(const std::filesystem::path& state_directory);
// Creates `state_directory` if necessary. Throws std::system_error.
void write_history(const std::filesystem::path& state_directory, std::string_view document);

}  // namespace fogrelay::dashboard
