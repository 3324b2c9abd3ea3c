// Keeps an edge's copy of the origin's choice of programs across restarts.
#pragma once

#include <filesystem>

#include "roles/edge/edge.h"

namespace fogrelay::server {

// Sets config.program_choices from the file at `path`, and config.save_program_choices, which
// writes on another thread. Errors are only logged, because the origins have the choices too.
void persist_program_choices(edge::EdgeConfig& config, const std::filesystem::path& path);

}  // namespace fogrelay::server
