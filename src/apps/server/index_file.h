// Keeps an edge's copy of the stream index across restarts.
#pragma once

#include <filesystem>

#include "roles/edge/edge.h"

namespace fogrelay::server {

// Sets config.index from the files in `state_directory`, and config.save_record, which writes on
// another thread. Errors are only logged, because the origins have the index too.
void persist_stream_index(edge::EdgeConfig& config, const std::filesystem::path& state_directory);

}  // namespace fogrelay::server
