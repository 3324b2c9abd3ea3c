// The subcommands of `fogrelay`. Each function registers a subcommand whose callback runs it and
// stores its result in `exit_code`. main() prints an exception from a callback and exits with 1.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace fogrelay::cli {

// Roles and the local cluster.
void add_up_command(CLI::App& app, int& exit_code);
void add_origin_command(CLI::App& app, int& exit_code);
void add_edge_command(CLI::App& app, int& exit_code);
void add_scheduler_command(CLI::App& app, int& exit_code);
void add_packager_command(CLI::App& app, int& exit_code);
void add_fog_command(CLI::App& app, int& exit_code);
void add_configure_command(CLI::App& app, int& exit_code);
void add_keygen_command(CLI::App& app, int& exit_code);
void add_token_command(CLI::App& app, int& exit_code);
void add_rotate_command(CLI::App& app, int& exit_code);
void add_settings_command(CLI::App& app, int& exit_code);

// Playback.
void add_play_command(CLI::App& app, int& exit_code);
void add_web_command(CLI::App& app, int& exit_code);

// Measurement and planning.
void add_plan_command(CLI::App& app, int& exit_code);
void add_bench_command(CLI::App& app, int& exit_code);
void add_rehearse_command(CLI::App& app, int& exit_code);

// Operations.
void add_preflight_command(CLI::App& app, int& exit_code);
void add_status_command(CLI::App& app, int& exit_code);
void add_control_command(CLI::App& app, int& exit_code);
void add_drain_command(CLI::App& app, int& exit_code);
void add_sessions_command(CLI::App& app, int& exit_code);
void add_report_command(CLI::App& app, int& exit_code);
void add_audit_command(CLI::App& app, int& exit_code);
void add_dashboard_command(CLI::App& app, int& exit_code);
void add_fetch_command(CLI::App& app, int& exit_code);
void add_locate_command(CLI::App& app, int& exit_code);
void add_enrol_command(CLI::App& app, int& exit_code);
void add_update_command(CLI::App& app, int& exit_code);
void add_fleet_command(CLI::App& app, int& exit_code);

}  // namespace fogrelay::cli
