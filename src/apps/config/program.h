// What main() does in each of the project's programs.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "apps/config/command_line.h"
#include "apps/config/commit.h"
#include "apps/config/logging.h"

namespace fogrelay::config {

// Calls configure(app, exit_code) and runs the selected command, with logs on standard error.
// Returns `exit_code`, 1 after an exception, or 2 for an invalid command line.
template <typename Configure>
int run_program(const char* name, const char* description, int argument_count, char** arguments,
                Configure configure) {
  std::signal(SIGPIPE, SIG_IGN);  // A write to a closed pipe or socket reports EPIPE instead.
  try {
    configure_logging(name);
    CLI::App app{description, name};
    app.set_version_flag("--version",
                         fmt::format("{} {} (commit {})", name, FOGRELAY_VERSION, get_commit()));
    int exit_code = 0;
    configure(app, exit_code);
    try {
      parse_command_line(app, argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? 0 : 2;
    }
    return exit_code;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s%s: error: %s\n", is_logging_to_journal() ? "<3>" : "", name,
                 error.what());
    return 1;
  }
}

}  // namespace fogrelay::config
