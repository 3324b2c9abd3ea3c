// Runs an origin, edge or scheduler on real sockets and disks until SIGINT or SIGTERM.
#pragma once

#include "apps/server/server_config.h"

namespace fogrelay::server {

// A server follows the key `origins` in the file at `config_path`.
void run_origin(OriginFile file, const std::filesystem::path& config_path);
void run_edge(EdgeFile file, const std::filesystem::path& config_path);
void run_scheduler(SchedulerFile file);
void run_packager(const PackagerFile& file, const std::filesystem::path& config_path);

}  // namespace fogrelay::server
