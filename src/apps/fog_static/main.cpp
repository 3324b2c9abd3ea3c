#include "apps/config/program.h"
#include "apps/fog_service/fog_command.h"

int main(int argument_count, char** arguments) {
  return fogrelay::config::run_program(
      "fogrelay-fog", "Runs a fog node, or controls the running one.", argument_count, arguments,
      [&](CLI::App& app, int& /*exit_code*/) {
        fogrelay::fog_service::configure_fog_command(
            app, {.arguments = {arguments, arguments + argument_count}});
      });
}
