// Keeps a scheduler's limit on the fog nodes that one account learns across restarts.
#pragma once

#include <filesystem>

#include "roles/scheduler/scheduler.h"

namespace fogrelay::server {

// Sets config.disclosure_records from the file at `path`, and config.save_disclosure_records, which
// writes on another thread. Errors are only logged.
void persist_disclosure_records(scheduler::SchedulerConfig& config,
                                const std::filesystem::path& path);

}  // namespace fogrelay::server
