#include "apps/cli/signing_options.h"

#include <CLI/CLI.hpp>

#include "apps/launcher/key_directory.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::cli {

void add_signing_options(CLI::App& command, SigningOptions& options) {
  command
      .add_option("--private-key-file", options.private_key_path,
                  "Signs with this PEM key (RS256 or ES256), in place of the key of --key-dir")
      ->type_name("FILE");
  command.add_option("--kid", options.key_id, "The id of that key in the JSON Web Key Set");
  command.add_option("--claim", options.claim, "The claim that the servers require")
      ->type_name("NAME=VALUE")
      ->check([](const std::string& claim) {
        const std::size_t index = claim.find('=');
        return index == 0 || index == std::string::npos ? "expected NAME=VALUE" : "";
      });
  command.add_option("--issuer", options.issuer, "The claim \"iss\"");
  command.add_option("--audience", options.audience, "The claim \"aud\"");
}

tokens::ViewerTokenPolicy create_token_policy(const SigningOptions& options) {
  const std::size_t separator_index = options.claim.find('=');
  return {.keys = options.private_key_path.empty()
                      ? launcher::read_viewer_token_policy(options.key_directory).keys
                      : std::vector{posix::read_secret_file(options.private_key_path)},
          .issuer = options.issuer,
          .audience = options.audience,
          .required_claim = options.claim.substr(0, separator_index),
          .required_value = options.claim.substr(separator_index + 1)};
}

}  // namespace fogrelay::cli
