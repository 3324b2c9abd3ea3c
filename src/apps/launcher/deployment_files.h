// Writes the files of every machine of a Deployment. docs/deployment.md describes them.
#pragma once

#include "apps/launcher/deployment.h"

namespace fogrelay::launcher {

// Creates or updates `output_directory`, and keeps its keys. Returns true if the sites differ from
// those of an earlier call. Throws ConfigError if a role rejects its file.
bool write_deployment_files(const Deployment& deployment,
                            const std::filesystem::path& output_directory);

}  // namespace fogrelay::launcher
