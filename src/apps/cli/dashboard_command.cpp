// `fogrelay dashboard`: serves the operations page.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "apps/cli/listen_flag.h"
#include "apps/cli/operator_options.h"
#include "apps/config/cluster_config.h"
#include "apps/config/config_flags.h"
#include "apps/dashboard/dashboard_server.h"
#include "apps/launcher/key_directory.h"
#include "drivers/posix/service.h"

namespace fogrelay::cli {
namespace {

struct DashboardOptions {
  std::filesystem::path config_path;
  std::string listen_address;
  std::string video_url;
  std::filesystem::path state_directory;
  std::filesystem::path demo_path;
};

dashboard::DemoConfig read_demo_config(const std::filesystem::path& path) {
  const config_file::ConfigTable table = config_file::ConfigTable::read_file(path);
  const std::filesystem::path key_directory = table.get_path("key_directory");
  const auto get_count = [&](std::string_view key) {
    return static_cast<std::size_t>(table.get_integer(key, 0, 200));
  };
  dashboard::DemoConfig config{
      .cluster = config::read_cluster_info(table),
      .issue_fog_token = std::bind_front(launcher::issue_fog_token, key_directory),
      .issue_viewer_token =
          [policy = launcher::read_viewer_token_policy(key_directory)](const std::string& subject) {
            return tokens::issue_viewer_token(policy, subject, posix::get_wall_time() + 24h * 365);
          },
      .fog_node_count = get_count("fog_node_count"),
      .fog_upload_cap = Bitrate::from_mbps(table.get_number("fog_upload_mbps", 0.1, 1000)),
      .base_viewer_count = get_count("base_viewer_count"),
      .surge_viewer_count = get_count("surge_viewer_count")};
  table.reject_unknown_keys();
  return config;
}

void run_dashboard(const DashboardOptions& options, bool is_check) {
  config_file::ConfigTable table = config_file::ConfigTable::read_file(options.config_path);
  if (!options.video_url.empty()) table.override_string("video_url", options.video_url);
  const admin::OperatorConfig config = admin::read_operator_config(table);
  const Address address = options.listen_address.empty()
                              ? config.dashboard_address
                              : parse_listen_flag("--listen", options.listen_address);
  if (is_check) return;
  std::filesystem::path state_directory = options.state_directory;
  if (state_directory.empty()) state_directory = config.dashboard_state_directory;
  if (state_directory.empty()) state_directory = options.config_path.parent_path() / "dashboard";

  posix::block_stop_signals();
  std::unique_ptr<dashboard::DemoAudience> demo;
  if (!options.demo_path.empty()) {
    demo = std::make_unique<dashboard::DemoAudience>(read_demo_config(options.demo_path));
  }
  const dashboard::DashboardServer server{
      {address, config.endpoints, config.video_url, state_directory}, demo.get()};
  fmt::print("operations page: http://{}/\n", format_address(server.get_local_address()));
  std::fflush(stdout);
  bool has_notified = false;
  while (!posix::wait_for_stop_signal(100ms)) {
    has_notified = has_notified || posix::notify_supervisor();
    if (demo) demo->check_threads();
  }
}

}  // namespace

void add_dashboard_command(CLI::App& app, int& /*exit_code*/) {
  const auto options = std::make_shared<DashboardOptions>();
  CLI::App* command = app.add_subcommand("dashboard", "Serve the operations page");
  add_operator_config_option(*command, options->config_path);
  command->add_option("--listen", options->listen_address, "Replaces dashboard_listen")
      ->type_name("IP:PORT");
  command->add_option("--state-dir", options->state_directory, "Replaces dashboard_state_directory")
      ->type_name("DIRECTORY");
  command->add_option("--video-url", options->video_url, "Page of `fogrelay web` or `play`")
      ->type_name("URL");
  command
      ->add_option("--demo-config", options->demo_path,
                   "Run the fog nodes and viewers of `fogrelay up --demo`, and show its buttons")
      ->type_name("FILE");
  command->callback([options, check = config::add_check_flag(*command)] {
    run_dashboard(*options, check->count() > 0);
  });
}

}  // namespace fogrelay::cli
