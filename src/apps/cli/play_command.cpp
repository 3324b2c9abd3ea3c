// `fogrelay play`: receives the stream and writes or serves it.
#include <fmt/format.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "apps/admin/admin_server.h"
#include "apps/cli/commands.h"
#include "apps/cli/gateway_file.h"
#include "apps/cli/listen_flag.h"
#include "apps/player_host/account_check_thread.h"
#include "apps/player_host/player_session.h"
#include "base/random.h"
#include "media/cmaf_gateway/rate_selection.h"
#include "media/playback/page_access.h"
#include "media/playback/play_output.h"

namespace fogrelay::cli {
namespace {

constexpr Duration output_poll_interval = 100ms;
constexpr std::string_view default_listen_address = "127.0.0.1:8080";

std::atomic<bool> is_stop_signalled = false;

struct PlayArguments {
  std::string config_path;
  std::string output_path;
  bool overwrites_output = false;
  std::string listen_address;
  std::vector<std::string> allowed_origins;
  std::optional<std::string> gateway_path;
  std::string events_path;
  std::string admin_address;
  std::optional<std::string> stream_name;
  std::optional<std::uint32_t> max_bitrate_kbps;
};

// Returns a text that is equal for two paths of one file or pipe, whether it exists yet or not. It
// is empty for a device such as /dev/null, which outputs may share.
std::string identify_file(const std::string& path) {
  struct stat status {};
  if ((path == "-" ? fstat(STDOUT_FILENO, &status) : stat(path.c_str(), &status)) == 0) {
    return S_ISCHR(status.st_mode) ? "" : fmt::format("{}:{}", status.st_dev, status.st_ino);
  }
  std::error_code ignored_error;  // Opening the file reports it.
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored_error),
                                           ignored_error);
}

bool is_same_file(const std::string& first_path, const std::string& second_path) {
  const std::string identity = identify_file(first_path);
  return !identity.empty() && identity == identify_file(second_path);
}

playback::PlayOutputOptions get_output_options(const PlayArguments& arguments,
                                               const player_host::PlayerFile& file) {
  if (is_same_file(arguments.output_path, arguments.events_path) ||
      is_same_file(arguments.output_path, arguments.config_path) ||
      is_same_file(arguments.events_path, arguments.config_path)) {
    throw std::runtime_error("--config, --output and --events must name different files");
  }
  if (arguments.output_path == "-" && isatty(STDOUT_FILENO) != 0) {
    throw std::runtime_error("--output - would write video to the terminal; pipe it to a player");
  }
  if (const std::string& path = arguments.output_path;
      !arguments.overwrites_output && path != "-" && path != "/dev/stdout" &&
      std::filesystem::is_regular_file(path) && !std::filesystem::is_empty(path)) {
    throw std::runtime_error(
        fmt::format("--output {} already has data; name another file, or pass --overwrite", path));
  }
  playback::PlayOutputOptions options{.stream_path = arguments.output_path,
                                      .events_path = arguments.events_path,
                                      .is_token_renewable = file.token_file.has_value(),
                                      .max_rate = file.config.max_rate,
                                      .cdn = {file.cdn_routes, file.cdn_ca_path}};
  options.allowed_origins = arguments.allowed_origins;
  options.cdn_fallback =
      playback::create_cdn_fallback(file.config.cluster->settings, file.config.stream_name,
                                    Random{generate_system_seed()}.generate_fraction());
  options.cdn.timeout = file.cdn_timeout + options.cdn_fallback.delay;
  for (const Site& site : file.config.cluster->sites) {
    options.edge_names.push_back(site.edge_hosts.empty() ? format_address(site.edge)
                                                         : site.edge_hosts.front());
  }
  std::string listen_text = arguments.listen_address;
  if (listen_text.empty() && options.stream_path.empty() && options.events_path.empty()) {
    listen_text = default_listen_address;
  }
  if (!listen_text.empty()) {
    options.listen_address = parse_listen_flag("--listen", listen_text);
  }
  return options;
}

void run_play(const PlayArguments& arguments) {
  player_host::PlayerFile file =
      player_host::read_player_config(config_file::ConfigTable::read_file(arguments.config_path));
  if (arguments.stream_name) file.config.stream_name = *arguments.stream_name;
  if (arguments.max_bitrate_kbps) file.config.max_rate = {1000ULL * *arguments.max_bitrate_kbps};
  playback::PlayOutputOptions output_options = get_output_options(arguments, file);
  std::optional<GatewayFile> gateway;
  std::optional<player_host::AccountCheckThread> account_checks;
  if (arguments.gateway_path) {
    gateway = read_gateway_file(*arguments.gateway_path, file.config.stream_name);
    gateway->policy.is_revoked = std::bind_front(&player_host::AccountChecker::is_revoked,
                                                 &account_checks.emplace(file).get_checker());
    gateway->policy.is_verdict_outdated = std::bind_front(
        &player_host::AccountChecker::is_verdict_outdated, &account_checks->get_checker());
    output_options.device_policy = gateway->policy;
  }
  playback::PlayOutput output(output_options);
  const Bitrate configured_rate = file.config.max_rate;
  Bitrate max_rate = configured_rate;
  const std::string stream_name = file.config.stream_name;
  player_host::PlayerSession session(std::move(file), output);
  posix::EventLoop& loop = session.get_loop();
  const std::jthread key_watcher =
      gateway ? gateway->login_keys->watch_keys(gateway->state_directory, loop) : std::jthread{};
  loop.add_periodic_task(output_poll_interval, [&](TimePoint now) {
    player::Player& player = session.get_player();
    const Bitrate rate = cmaf_gateway::select_max_rate(
        player.get_catalog(), output.list_requested_tracks(), configured_rate);
    if (std::exchange(max_rate, rate) != rate) player.set_max_rate(rate);
    if (const CatalogStream* stream = find_stream(player.get_catalog(), stream_name))
      output.set_stream_format(stream->format);
    output.set_servers_unreachable(player.are_servers_unreachable());
    player.set_suspended(now, output.poll_suspension(player.get_downlink_use()));
    if (account_checks) account_checks->get_checker().set_sites(player.get_cluster().sites);
    if (is_stop_signalled) {
      output.request_end(now);
    }
    if (!output.poll_outputs(now)) {
      loop.request_stop();
    }
  });
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_stop_signalled = true; });
  }
  std::unique_ptr<admin::AdminServer> admin_server;
  if (!arguments.admin_address.empty()) {
    admin_server =
        admin::start_admin_server({parse_listen_flag("--admin-listen", arguments.admin_address)},
                                  {Role::player, session.get_player()}, loop);
  }
  session.run_player();
  output.finish_output();
}

}  // namespace

void add_play_command(CLI::App& app, int& /*exit_code*/) {
  auto arguments = std::make_shared<PlayArguments>();
  CLI::App* command = app.add_subcommand("play", "Receive the stream, and write or serve it");
  command->add_option("--config", arguments->config_path, "Player configuration (TOML)")
      ->required()
      ->type_name("FILE");
  command
      ->add_option("--output", arguments->output_path,
                   "Write MPEG-TS to this file, or with - to standard output")
      ->type_name("FILE");
  command->add_flag("--overwrite", arguments->overwrites_output,
                    "Replace the --output file if it has data");
  command
      ->add_option(
          "--listen", arguments->listen_address,
          fmt::format(
              "Serve a page at /, MPEG-TS at /stream.ts and Low-Latency HLS at "
              "/stream.m3u8, or a CMAF stream at its own paths. Without any output option: {}",
              default_listen_address))
      ->type_name("HOST:PORT");
  command
      ->add_option("--allow-origin", arguments->allowed_origins,
                   "Let the web pages of this origin read --listen, besides those on loopback")
      ->check(playback::check_allowed_origin)
      ->type_name("ORIGIN");
  command
      ->add_option("--gateway", arguments->gateway_path,
                   "Serve --listen only to devices with a viewer token that this file's public "
                   "keys verify (TOML)")
      ->needs("--listen")
      ->check(CLI::ExistingFile)
      ->type_name("FILE");
  command
      ->add_option("--events", arguments->events_path,
                   "Append each played and skipped chunk as JSON Lines to this file, or with - to "
                   "standard output")
      ->type_name("FILE");
  command
      ->add_option("--stream", arguments->stream_name,
                   "The stream to watch; default: the configured one, or the cluster's first")
      ->check(player_host::check_stream_name)
      ->type_name("NAME");
  command
      ->add_option("--max-bitrate-kbps", arguments->max_bitrate_kbps,
                   "Play no rendition above this rate, except the lowest; 0: no ceiling")
      ->check(CLI::Range(0U, player_host::max_bitrate_limit_kbps));
  command->add_option("--admin-listen", arguments->admin_address, "Serve metrics and health")
      ->type_name("HOST:PORT");
  command->callback([arguments] { run_play(*arguments); });
}

}  // namespace fogrelay::cli
