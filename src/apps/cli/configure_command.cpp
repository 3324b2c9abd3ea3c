// `fogrelay configure`: writes the keys and the files of every machine from one description.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "apps/cli/commands.h"
#include "apps/launcher/deployment_files.h"

namespace fogrelay::cli {
namespace {

struct ConfigureOptions {
  std::filesystem::path deployment_path;
  std::filesystem::path output_directory;
};

void run_configure(const ConfigureOptions& options) {
  const bool has_new_sites =
      launcher::write_deployment_files(options.deployment_path, options.output_directory);
  fmt::print("Run {} to copy the files to the machines, and to start their services.\n",
             (options.output_directory / "deploy").string());
  if (has_new_sites)
    fmt::print("The list of sites has a new version: then run `fogrelay control set-sites`.\n");
}

}  // namespace

void add_configure_command(CLI::App& app, int& /*exit_code*/) {
  const auto options = std::make_shared<ConfigureOptions>();
  CLI::App* command =
      app.add_subcommand("configure", "Write the keys and files of every machine of a cluster");
  command->add_option("deployment", options->deployment_path, "The file that lists the machines")
      ->type_name("FILE")
      ->required();
  command
      ->add_option("--output-dir", options->output_directory,
                   "Created or updated; the keys in it are kept")
      ->type_name("DIR")
      ->required();
  command->callback([options] { run_configure(*options); });
}

}  // namespace fogrelay::cli
