#include "apps/launcher/local_cluster.h"

#include <fmt/format.h>

#include <cerrno>
#include <nlohmann/json.hpp>

#include "apps/launcher/cluster_files.h"
#include "apps/launcher/key_directory.h"
#include "apps/launcher/pulled_input.h"
#include "apps/launcher/track_options.h"
#include "apps/server/mixed_ingest.h"
#include "apps/server/server_config.h"
#include "base/address_scope.h"
#include "drivers/posix/service.h"
#include "drivers/posix/tcp_transport.h"
#include "drivers/posix/text_file.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/ingest/source_url.h"
#include "policy/prefix_table.h"

namespace fogrelay::launcher {
namespace {

constexpr Duration readiness_timeout = 90s;

std::string format_url(const Address& address) {
  return fmt::format("http://{}/", format_address(address));
}

void validate_input(const LocalClusterOptions& options) {
  std::vector<ingest::IngestOptions> inputs = list_track_inputs(options);
  for (ingest::IngestOptions& input : inputs) {
    if (options.input_passphrase_path.empty()) break;
    input.srt_passphrase = posix::read_secret_file(options.input_passphrase_path);
  }
  server::validate_inputs(inputs);
}

std::string format_cluster_json(const ServiceSupervisor& supervisor,
                                const LocalClusterOptions& options, const ClusterLayout& layout) {
  nlohmann::ordered_json document{{"web_player_url", get_web_player_url(options, layout)},
                                  {"player_url", format_url(layout.player_page_address)},
                                  {"operations_url", format_url(layout.operations_page_address)}};
  for (const ChildProcess& process : supervisor.get_processes()) {
    const ProcessSpecification& specification = process.specification;
    nlohmann::ordered_json entry{{"role", specification.role},
                                 {"name", specification.name},
                                 {"pid", process.pid},
                                 {"argv", specification.arguments},
                                 {"log", process.log_path}};
    if (!specification.admin_address.empty()) entry["admin"] = specification.admin_address;
    document["processes"].push_back(std::move(entry));
  }
  return document.dump(2) + '\n';
}

void print_input_instructions(const LocalClusterOptions& options, const ingest::SourceUrl& url) {
  if (url.is_srt_caller) return fmt::print("The video starts when the SRT listener answers.\n");
  fmt::print("The video starts when an encoder sends to {}", format_address(url.address));
  if (options.origin_count > 1 && url.needs_own_port()) {
    fmt::print(" and to the next {} ports", options.origin_count - 1);
  }
  fmt::print(".\n");
  if (is_loopback_address(url.address)) return;
  if (uses_generated_passphrase(options)) {
    fmt::print("An encoder on another machine needs the SRT passphrase in {}.\n",
               (options.state_directory / "keys" / input_passphrase_file_name).string());
  } else if (url.allows_any_source && url.rtmp_stream_key.empty()) {
    fmt::print("Anyone who reaches that address can publish; srt:// prevents this.\n");
  }
}

void print_summary(const LocalClusterOptions& options, const ClusterLayout& layout) {
  fmt::print("The cluster is ready. Ctrl-C stops it.\n");
  if (const auto url = find_manifest_url(options)) {
    fmt::print("  Manifest:     http://{}{}\n", format_address(layout.player_page_address),
               url->get_path());
  } else if (cmaf_ingest::is_push_source(options.inputs.front())) {
    const cmaf_ingest::PushUrl push_url = cmaf_ingest::parse_push_url(options.inputs.front());
    const std::string path = push_url.manifest_url.get_path();
    fmt::print("  Manifest:     http://{}{}\n", format_address(layout.player_page_address), path);
    fmt::print("  Upload to:    http://{}/KEY{}{}\n", format_address(push_url.address), path,
               options.origin_count > 1
                   ? fmt::format(", and to the next {} ports", options.origin_count - 1)
                   : "");
  } else {
    fmt::print("  Video:        {}\n", get_web_player_url(options, layout));
    fmt::print("  Native video: {}\n", format_url(layout.player_page_address));
  }
  fmt::print("  Operations:   {}\n", format_url(layout.operations_page_address));
  // In a checkout, the program is not on the PATH.
  fmt::print("  Status:       {} status --config {}\n", program_invocation_name,
             (options.state_directory / "operator.toml").string());
  fmt::print(
      "  More players: {} play --config {} {}\n", program_invocation_name,
      (options.state_directory / "player.toml").string(),
      cmaf_ingest::is_cmaf_source(options.inputs.front()) ? "--listen HOST:PORT" : "--output FILE");
  fmt::print("  Logs:         {}\n", (options.state_directory / "logs").string());
  for (const std::string& input : options.inputs) {
    if (cmaf_ingest::is_cmaf_source(input)) continue;
    if (const auto url = ingest::parse_source_url(input)) print_input_instructions(options, *url);
  }
  std::fflush(stdout);
}

// As in a deployment, if the only edge is reachable from other machines and can bind the port.
std::uint16_t select_web_port(const LocalClusterOptions& options) {
  const std::optional<Address> host = parse_ip_address(options.host);
  if (options.site_count != 1 || !host || is_loopback_address(*host) || is_wildcard_address(*host))
    return 0;
  try {
    posix::TcpTransport{0}.start_listening({host->ip, https_port});
  } catch (const std::system_error&) {
    return 0;
  }
  return https_port;
}

}  // namespace

void run_local_cluster(LocalClusterOptions options) {
  options.state_directory = std::filesystem::absolute(options.state_directory);
  for (std::string& input : options.inputs) input = server::make_source_absolute(input);
  if (!options.input_passphrase_path.empty()) {
    options.input_passphrase_path = std::filesystem::absolute(options.input_passphrase_path);
  }
  Settings settings{.edge_web_port = select_web_port(options)};
  for (const std::string& assignment : options.setting_assignments) {
    config_file::apply_setting_assignment(settings, assignment);
  }
  adopt_source_ladder(options);
  validate_input(options);

  const posix::FileDescriptor lock = posix::lock_directory(options.state_directory);
  const std::filesystem::path json_path = options.state_directory / "cluster.json";
  std::filesystem::remove(json_path);
  const ClusterLayout layout = allocate_cluster_layout(options);
  const std::vector<ProcessSpecification> specifications =
      write_cluster_files(options, settings, layout);

  ServiceSupervisor supervisor{options.state_directory / "logs"};
  fmt::print("Starting {} processes.\n", specifications.size());
  std::fflush(stdout);
  for (const ProcessSpecification& specification : specifications) {
    supervisor.start_process(specification);
  }
  if (!supervisor.wait_until_ready(readiness_timeout)) return;
  posix::write_text_file(json_path, format_cluster_json(supervisor, options, layout),
                         posix::FileAccess::everyone);
  print_summary(options, layout);
  supervisor.wait_for_stop_signal();
  std::filesystem::remove(json_path);
}

}  // namespace fogrelay::launcher
