#include "apps/cli/commands.h"
#include "apps/config/program.h"

namespace fogrelay::cli {
namespace {

void add_commands(CLI::App& app, int& exit_code) {
  app.require_subcommand(1);

  // Roles and the local cluster.
  add_up_command(app, exit_code);
  add_origin_command(app, exit_code);
  add_edge_command(app, exit_code);
  add_scheduler_command(app, exit_code);
  add_packager_command(app, exit_code);
  add_fog_command(app, exit_code);
  add_configure_command(app, exit_code);
  add_keygen_command(app, exit_code);
  add_token_command(app, exit_code);
  add_rotate_command(app, exit_code);
  add_settings_command(app, exit_code);

  // Playback.
  add_play_command(app, exit_code);
  add_web_command(app, exit_code);

  // Measurement and planning.
  add_plan_command(app, exit_code);
  add_bench_command(app, exit_code);
  add_rehearse_command(app, exit_code);

  // Operations.
  add_status_command(app, exit_code);
  add_preflight_command(app, exit_code);
  add_control_command(app, exit_code);
  add_drain_command(app, exit_code);
  add_sessions_command(app, exit_code);
  add_report_command(app, exit_code);
  add_audit_command(app, exit_code);
  add_dashboard_command(app, exit_code);
  add_fetch_command(app, exit_code);
  add_locate_command(app, exit_code);
  add_enrol_command(app, exit_code);
  add_fleet_command(app, exit_code);
  add_update_command(app, exit_code);
}

}  // namespace
}  // namespace fogrelay::cli

int main(int argument_count, char** arguments) {
  return fogrelay::config::run_program("fogrelay",
                                       "Relays one live stream through edges and home fog nodes.",
                                       argument_count, arguments, fogrelay::cli::add_commands);
}
