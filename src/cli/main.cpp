#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/commands.h"

namespace fogrelay {
namespace {

int run_command(int argument_count, char** arguments) {
  CLI::App app{"Relays one live stream through edges and home fog nodes.", "fogrelay"};
  app.set_version_flag("--version", "fogrelay " FOGRELAY_VERSION);
  app.require_subcommand(1);
  int exit_code = 0;

  // Roles and the local cluster.

  // Playback.
  add_play_command(app, exit_code);

  // Measurement and planning.
  add_bench_command(app, exit_code);

  // Operations.
  add_status_command(app, exit_code);
  add_control_command(app, exit_code);
  add_drain_command(app, exit_code);
  add_fetch_command(app, exit_code);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return exit_code;
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // A write to a closed pipe or socket reports EPIPE instead.
  try {
    return fogrelay::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "fogrelay: error: {}\n", error.what());
    return 1;
  }
}
