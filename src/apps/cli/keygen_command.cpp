// `fogrelay keygen` and `fogrelay token`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "apps/admin/control_authentication.h"
#include "apps/cli/signing_options.h"
#include "apps/config/cluster_config.h"
#include "apps/launcher/key_directory.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/service.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::cli {
namespace {

struct TokenOptions : SigningOptions {
  std::filesystem::path output_path;
  std::uint64_t node_id = 0;
  std::string subject;
  std::vector<std::string> stream_names;
  double valid_hours = 24;
  std::string operator_name;
};

void write_token(const TokenOptions& options, const std::string& token) {
  if (options.output_path.empty()) {
    fmt::print("{}\n", token);
  } else {
    posix::write_text_file(options.output_path, token + '\n', posix::FileAccess::owner_only);
  }
}

CLI::App* add_token_kind(CLI::App& parent, const std::string& name, const std::string& help,
                         TokenOptions& options) {
  CLI::App* command = parent.add_subcommand(name, help);
  command->add_option("--key-dir", options.key_directory, "Directory from `fogrelay keygen`")
      ->required()
      ->type_name("DIR");
  command->add_option("--output", options.output_path, "Private file; default: standard output")
      ->type_name("FILE");
  return command;
}

}  // namespace

void add_keygen_command(CLI::App& app, int& /*exit_code*/) {
  auto directory = std::make_shared<std::filesystem::path>();
  CLI::App* command = app.add_subcommand(
      "keygen", "Create a cluster's keys, keep any that exist, and print the public keys");
  command->add_option("--key-dir", *directory, "Directory for the private key files")
      ->required()
      ->type_name("DIR");
  command->callback([directory] {
    for (const std::filesystem::path& path : launcher::generate_missing_keys(*directory)) {
      fmt::print(stderr, "created {}\n", path.string());
    }
    fmt::print("{}", config::format_public_keys(launcher::derive_public_keys(*directory)));
  });
}

void add_token_command(CLI::App& app, int& /*exit_code*/) {
  auto options = std::make_shared<TokenOptions>();
  CLI::App* command =
      app.add_subcommand("token", "Issue a token for a fog node, a viewer or an operator");
  command->require_subcommand(1);

  CLI::App* fog = add_token_kind(*command, "fog", "Enrol one fog node", *options);
  fog->add_option("--node-id", options->node_id, "Unique id, by which the node can be revoked")
      ->required()
      ->check(CLI::Range(std::uint64_t{1}, std::uint64_t{INT64_MAX}));
  fog->callback([options] {
    write_token(*options, launcher::issue_fog_token(options->key_directory, options->node_id));
  });

  CLI::App* operator_kind =
      add_token_kind(*command, "operator",
                     "Issue a credential for `control`, `drain`, `sessions` and `audit`", *options);
  CLI::Option* name = operator_kind->add_option(
      "--name", options->operator_name,
      "Adds this operator to DIR/operators; default: the shared control secret");
  operator_kind->callback([options, name] {
    if (!name->empty()) {
      const posix::FileDescriptor lock = posix::lock_directory(options->key_directory);
      admin::add_operator(options->key_directory / admin::operators_file_name,
                          options->operator_name,
                          launcher::read_key_ring(options->key_directory).get_newest_generation(),
                          std::bind_front(write_token, *options));
      return;
    }
    const Key256 seed =
        launcher::read_key_file(options->key_directory / launcher::signing_seed_file_name);
    write_token(*options, admin::format_control_secret(seed));
  });

  CLI::App* viewer = add_token_kind(*command, "viewer", "Sign a viewer token", *options);
  add_signing_options(*viewer, *options);
  viewer->get_option("--private-key-file")
      ->excludes(viewer->get_option("--key-dir")->required(false));
  viewer->add_option("--subject", options->subject, "The viewer's account")->required();
  viewer
      ->add_option("--stream", options->stream_names,
                   "The claim \"streams\": the only streams that the viewer may watch")
      ->type_name("NAME");
  viewer->add_option("--valid-hours", options->valid_hours, "Time until the token expires")
      ->check(CLI::Range(0.001, 1e5))
      ->capture_default_str();
  viewer->callback([options] {
    if (options->key_directory.empty() && options->private_key_path.empty())
      throw CLI::RequiredError("--key-dir or --private-key-file");
    const tokens::ViewerTokenPolicy policy = create_token_policy(*options);
    const Duration expiry = posix::get_wall_time() + from_seconds(options->valid_hours * 3600);
    write_token(*options, tokens::issue_viewer_token(policy, options->subject, expiry,
                                                     options->stream_names, options->key_id));
  });
}

}  // namespace fogrelay::cli
