// `fogrelay update`: writes the signed files from which fog nodes update themselves.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "apps/cli/commands.h"
#include "apps/config/update_manifest.h"
#include "apps/launcher/key_directory.h"
#include "base/key_text.h"
#include "base/random.h"
#include "drivers/config_file/config_table.h"
#include "drivers/posix/service.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::cli {
namespace {

using config::UpdateManifest;

struct UpdateOptions {
  std::filesystem::path key_path;
  std::filesystem::path directory;
  std::vector<std::filesystem::path> program_paths;
  double percent = 0;
  std::optional<std::int64_t> ready_timeout_s;
};

void print_public_key(const std::filesystem::path& key_path) {
  if (!std::filesystem::exists(key_path)) {
    posix::write_text_file(key_path, format_key(generate_system_seed()) + "\n",
                           posix::FileAccess::owner_only);
  }
  fmt::print("update_public_key = \"{}\"\n",
             format_key(derive_origin_public_key(launcher::read_key_file(key_path))));
}

// Prefixes `path` to the message of an exception of `function`.
auto name_path_in_errors(const std::filesystem::path& path, const auto& function) {
  try {
    return function();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void copy_programs(const UpdateOptions& options, UpdateManifest& manifest) {
  manifest.program_hashes.clear();
  for (const std::filesystem::path& path : options.program_paths) {
    const std::string program = posix::read_text_file(path, config::max_program_size);
    const std::string architecture =
        name_path_in_errors(path, [&] { return config::get_program_architecture(program); });
    const std::string hash = config::hash_program(program);
    if (!manifest.program_hashes.emplace(architecture, hash).second) {
      throw std::runtime_error(
          fmt::format("{}: it is the second program for {}", path.string(), architecture));
    }
    posix::write_text_file(options.directory / hash, program, posix::FileAccess::everyone);
  }
}

void write_manifest(const UpdateOptions& options) {
  const Key256 seed = launcher::read_key_file(options.key_path);
  const std::filesystem::path directory = std::filesystem::weakly_canonical(options.directory) / "";
  if (std::filesystem::canonical(options.key_path).string().starts_with(directory.string())) {
    throw std::runtime_error(fmt::format("--key-file {} is in --directory {}, which is public",
                                         options.key_path.string(), options.directory.string()));
  }
  const std::filesystem::path path = options.directory / config::update_manifest_file_name;
  if (options.program_paths.empty() && !std::filesystem::exists(path)) {
    throw std::runtime_error(fmt::format(
        "{} does not exist; pass the programs to `fogrelay update start`", path.string()));
  }
  std::filesystem::create_directories(options.directory);
  const posix::FileDescriptor lock = posix::lock_directory(options.directory);
  UpdateManifest manifest;
  if (std::filesystem::exists(path)) {
    const std::string text = posix::read_text_file(path, config_file::max_config_size);
    manifest = name_path_in_errors(
        path, [&] { return config::open_update_manifest(text, derive_origin_public_key(seed)); });
  }
  if (!options.program_paths.empty()) copy_programs(options, manifest);
  // The time keeps the serial increasing if the directory is lost.
  manifest.serial = std::max<std::int64_t>(manifest.serial + 1, posix::get_wall_time() / 1s);
  manifest.percent = options.percent;
  if (options.ready_timeout_s) manifest.ready_timeout = 1s * *options.ready_timeout_s;
  posix::write_text_file(path, config::sign_update_manifest(manifest, seed),
                         posix::FileAccess::everyone);
  fmt::print("wrote {} with serial {}, for {}% of the nodes\n", path.string(), manifest.serial,
             manifest.percent);
  for (const auto& [architecture, hash] : manifest.program_hashes)
    fmt::print("{} {}\n", hash, architecture);
}

}  // namespace

void add_update_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand("update", "Update fog nodes in stages");
  command->require_subcommand(1);
  const auto options = std::make_shared<UpdateOptions>();
  const auto add_subcommand = [&](const std::string& name, const std::string& help) {
    CLI::App* subcommand = command->add_subcommand(name, help);
    subcommand->add_option("--key-file", options->key_path, "The private key that signs updates")
        ->required()
        ->type_name("FILE");
    return subcommand;
  };
  add_subcommand("keygen", "Create the key if it is absent, and print its line for fog.toml")
      ->callback([options] { print_public_key(options->key_path); });

  CLI::App* start = add_subcommand("start", "Offer new programs, or the present ones, to nodes");
  CLI::App* halt = add_subcommand("halt", "Offer the programs to no further node");
  for (CLI::App* subcommand : {start, halt}) {
    subcommand->add_option("--directory", options->directory, "What update_url serves")
        ->required()
        ->type_name("DIR");
    subcommand->callback([options] { write_manifest(*options); });
  }
  start->add_option("--percent", options->percent, "Share of the nodes")
      ->required()
      ->check(CLI::Range(0.001, 100.0));
  start
      ->add_option("--ready-timeout-s", options->ready_timeout_s,
                   "A node rolls back a new program that fails for this long; at first 120")
      ->check(CLI::Range(config::min_ready_timeout_s, config::max_ready_timeout_s));
  start->add_option("PROGRAM", options->program_paths, "fogrelay-fog for each architecture");
}

}  // namespace fogrelay::cli
