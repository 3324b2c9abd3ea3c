// Stores the dashboard's MatchHistory, so that it survives a restart.
#pragma once

#include <filesystem>

#include "apps/dashboard/match_history.h"

namespace fogrelay::dashboard {

// The --state-dir of fogrelay-dashboard.service.
inline constexpr std::string_view packaged_state_directory = "/var/lib/fogrelay-dashboard";

[[nodiscard]] std::filesystem::path get_history_path(const std::filesystem::path& state_directory);
// Throws std::runtime_error, naming the file, if it is unreadable or invalid.
[[nodiscard]] MatchHistory read_history_file(const std::filesystem::path& path);
// Returns an empty history if there is no file. An invalid file is renamed, with a logged warning.
[[nodiscard]] MatchHistory read_history(const std::filesystem::path& state_directory);
// Creates `state_directory` if necessary. Throws std::system_error.
void write_history(const std::filesystem::path& state_directory, std::string_view document);

}  // namespace fogrelay::dashboard
