// `fogrelay origin`, `edge`, `scheduler`, `packager` and `fog`.
#include "apps/admin/admin_server.h"
#include "apps/cli/commands.h"
#include "apps/config/config_flags.h"
#include "apps/fog_service/fog_command.h"
#include "apps/server/mixed_ingest.h"
#include "apps/server/server_host.h"
#include "drivers/webrtc/simd/simd_aead.h"

namespace fogrelay::cli {
namespace {

std::shared_ptr<config::ConfigFlags> add_server_flags(CLI::App& command) {
  auto flags = std::make_shared<config::ConfigFlags>(command);
  flags->add_string_flag("bind", "HOST:PORT", "Local address, if it differs from the public one");
  flags->add_string_flag("admin_listen", "HOST:PORT", "TCP address for metrics and controls");
  flags->add_path_flag("state_directory", "Directory for the server's stored state");
  return flags;
}

}  // namespace

void add_origin_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand("origin", "Sign, store and publish the encoder's stream");
  const auto flags = add_server_flags(*command);
  auto source = std::make_shared<std::string>();
  command->add_option("--input", *source, "An MPEG-TS file, udp://, srt://, rtmp:// or clock")
      ->type_name("SOURCE");
  flags->add_number_flag("mean_rate_kbps", "Declared rate of the first track");
  flags->add_number_flag("peak_rate_kbps", "Its highest one-second rate");
  flags->add_number_flag("buffer_kbit", "Its encoder's buffer (-bufsize)");
  flags->add_number_flag("origin_index", "Index of this origin in the list of origins");
  command->callback([flags, source, check = config::add_check_flag(*command)] {
    config_file::ConfigTable table = flags->read_config();
    if (!source->empty()) table.override_string("input", server::make_source_absolute(*source));
    server::OriginFile file = server::read_origin_config(table, flags->get_setting_assignments());
    if (*check) return server::validate_inputs(file.inputs);
    server::run_origin(std::move(file), flags->get_config_path());
  });
}

void add_edge_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand("edge", "Feed fog nodes, admit players and fill gaps");
  const auto flags = add_server_flags(*command);
  flags->add_number_flag("site_id", "Id of this edge's site");
  flags->add_number_flag("egress_mbps", "Egress cap in Mbit/s");
  command->callback([flags, check = config::add_check_flag(*command)] {
    set_aead(webrtc::select_fastest_aead());
    const server::EdgeFile file =
        server::read_edge_config(flags->read_config(), flags->get_setting_assignments());
    if (!*check) server::run_edge(file, flags->get_config_path());
  });
}

void add_scheduler_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand("scheduler", "Match players with fog nodes");
  const auto flags = add_server_flags(*command);
  flags->add_number_flag("site_id", "Id of this scheduler's site");
  command->callback([flags, check = config::add_check_flag(*command)] {
    set_aead(webrtc::select_fastest_aead());
    const server::SchedulerFile file =
        server::read_scheduler_config(flags->read_config(), flags->get_setting_assignments());
    if (!*check) server::run_scheduler(file);
  });
}

void add_packager_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command =
      app.add_subcommand("packager", "Serve every rendition to a CDN as Low-Latency HLS");
  const auto flags = std::make_shared<config::ConfigFlags>(*command);
  flags->add_string_flag("listen", "HOST:PORT", "TCP address from which the CDN pulls");
  flags->add_string_flag("admin_listen", "HOST:PORT", "TCP address for metrics and health");
  flags->add_number_flag("packager_index", "Index of this packager in the operator's list");
  command->callback([flags, check = config::add_check_flag(*command)] {
    const server::PackagerFile file =
        server::read_packager_config(flags->read_config(), flags->get_setting_assignments());
    if (!*check) server::run_packager(file, flags->get_config_path());
  });
}

void add_fog_command(CLI::App& app, int& /*exit_code*/) {
  const auto start_fog_admin_server = [](const Address& address, fog::FogNode& node,
                                         posix::EventLoop& loop) {
    return std::shared_ptr<void>{
        admin::start_admin_server({.listen_address = address}, {Role::fog, node}, loop)};
  };
  fog_service::configure_fog_command(
      *app.add_subcommand("fog", "Run a fog node, or control the running one"),
      {.start_admin_server = start_fog_admin_server});
}

}  // namespace fogrelay::cli
