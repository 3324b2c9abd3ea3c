// Writes the files of every machine of a Deployment. docs/deployment.md describes them.
#pragma once

#include "apps/launcher/deployment.h"

namespace fogrelay::launcher {

// Creates or updates `output_directory`, and keeps its keys. Returns true if the sites may differ
// from those of the last successful call. Throws ConfigError if the file `deployment_path` or a
// role's file is invalid, and std::runtime_error if the keys are not those of that call. Its
// scripts then refuse to run.
bool write_deployment_files(const std::filesystem::path& deployment_path,
                            const std::filesystem::path& output_directory);

}  // namespace fogrelay::launcher
