// Keeps an edge's record of where recent matches ended across restarts.
#pragma once

#include <filesystem>

#include "roles/edge/edge.h"

namespace fogrelay::server {

// Sets config.breaks from the file at `path`, and config.save_breaks. Errors are only logged.
void persist_match_breaks(edge::EdgeConfig& config, const std::filesystem::path& path);

}  // namespace fogrelay::server
