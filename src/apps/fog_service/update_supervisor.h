// Runs the fog node as a child process, replaces it with the operator's signed updates, and returns
// to the previous program if one fails. See journal/fog-updates.md.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::fog_service {

struct UpdateOptions {
  std::string url;  // Of the directory with the manifest.
  Key256 public_key{};
  Duration poll_interval{};
  std::uint64_t node_id = 0;
  std::filesystem::path state_directory;
};

// True in a downloaded program that a supervisor has started. It must not start another one.
[[nodiscard]] bool is_supervised();

// Returns after SIGINT or SIGTERM. A child process calls `run_installed_node`, or executes a
// downloaded program with `arguments`. The calling process must have no other thread.
void supervise_node(const UpdateOptions& options, const std::vector<std::string>& arguments,
                    const std::function<void()>& run_installed_node);

}  // namespace fogrelay::fog_service
