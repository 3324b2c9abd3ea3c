// The flags with which `token viewer` and `rehearse` sign viewer tokens.
#pragma once

#include <filesystem>

#include "apps/cli/commands.h"
#include "drivers/tokens/viewer_token.h"

namespace fogrelay::cli {

struct SigningOptions {
  std::filesystem::path key_directory;
  std::filesystem::path private_key_path;  // If set, it replaces the key of key_directory.
  std::string key_id;
  std::string claim;
  std::string issuer;
  std::string audience;
};

// Adds a flag for each member except key_directory.
void add_signing_options(CLI::App& command, SigningOptions& options);
// Throws std::runtime_error, naming the file, if the key is unreadable.
[[nodiscard]] tokens::ViewerTokenPolicy create_token_policy(const SigningOptions& options);

}  // namespace fogrelay::cli
