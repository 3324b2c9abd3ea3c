// `fogrelay bench`: runs a scenario and checks the promises.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "apps/cli/commands.h"
#include "testing/bench/bench.h"
#include "testing/scenario/scenario_reader.h"

namespace fogrelay::cli {
namespace {

struct BenchArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path report_path;
  std::filesystem::path record_directory;
  std::string mode_name;
  std::vector<std::string> host_texts;
  std::vector<swarm::HostIndex> lost_hosts;
  double warm_up_seconds = to_seconds(harness::RunOptions{}.warm_up);
  double start_time_seconds = 0;
  bool is_merge = false;
  bool is_quiet = false;
  bench::BenchOptions options;
};

bench::BenchOptions create_options(const BenchArguments& arguments) {
  bench::BenchOptions options = arguments.options;
  options.run.mode =
      arguments.mode_name == "sim" ? harness::RunMode::sim : harness::RunMode::sockets;
  options.run.warm_up = from_seconds(arguments.warm_up_seconds);
  options.run.shows_progress = !arguments.is_quiet;
  options.sockets.start_time = from_seconds(arguments.start_time_seconds);
  for (const std::string& text : arguments.host_texts) {
    const std::optional<Address> address = parse_address(text);
    if (!address || address->port == 0) {
      throw std::invalid_argument(fmt::format("--hosts: \"{}\" is not IP:PORT", text));
    }
    options.sockets.hosts.push_back(*address);
  }
  if (!options.sockets.hosts.empty() && options.run.mode == harness::RunMode::sim) {
    throw std::invalid_argument("--hosts needs --mode sockets");
  }
  if (options.run.time_dilation != 1 && options.run.mode == harness::RunMode::sim) {
    throw std::invalid_argument("--time-dilation needs --mode sockets");
  }
  if (options.sockets.start_dilation > options.run.time_dilation) {
    throw std::invalid_argument("--start-dilation must not exceed --time-dilation");
  }
  return options;
}

int run_bench(const BenchArguments& arguments) {
  const bench::BenchOptions options = create_options(arguments);
  const scenario::Scenario scenario = scenario::read_scenario(arguments.scenario_path);
  if (!options.sockets.hosts.empty() && !arguments.is_merge) {
    bench::run_host(scenario, options, arguments.record_directory);
    return 0;
  }
  if (arguments.report_path.empty()) throw std::invalid_argument("--report is required");
  // A wrong path fails now, not after the run.
  std::filesystem::create_directories(
      std::filesystem::absolute(arguments.report_path).parent_path());
  const checker::Report report =
      arguments.is_merge ? bench::merge_records(scenario, options, arguments.record_directory,
                                                arguments.lost_hosts)
                         : bench::run_scenario(scenario, options);
  checker::write_report(report, arguments.report_path);
  fmt::print("{}", report.summary);
  return report.is_passed ? 0 : 1;
}

void add_distributed_options(CLI::App& command, BenchArguments& arguments) {
  swarm::SocketsOptions& sockets = arguments.options.sockets;
  CLI::App* group = command.add_option_group("Several hosts");
  CLI::Option* hosts = group
                           ->add_option("--hosts", arguments.host_texts,
                                        "Each host's IP:PORT; it uses the UDP ports from PORT up")
                           ->delimiter(',')
                           ->allow_extra_args(false);
  group->add_option("--host-index", sockets.host_index, "This host's index in --hosts")
      ->needs(hosts);
  group->add_option("--start-time", arguments.start_time_seconds, "The launch, in Unix seconds")
      ->check(CLI::Range(0.0, 1e11))
      ->needs(hosts);
  hosts->needs(group
                   ->add_option("--record-dir", arguments.record_directory,
                                "Where a host writes its records, and --merge reads all hosts'")
                   ->needs(hosts));
  group
      ->add_option("--server-host-offset", sockets.server_host_offset,
                   "Run each site's servers this many hosts after their pool's host")
      ->needs(hosts);
  group
      ->add_option("--bundle-size", sockets.max_bundle_size,
                   "Largest UDP payload between swarm threads; keep it below the path MTU")
      ->check(CLI::Range(max_datagram_size, std::size_t{65'000}))
      ->capture_default_str();
  group
      ->add_flag("--gateway", sockets.uses_gateway,
                 "Bundle all traffic between hosts, over two hops; for more than about 50 hosts")
      ->needs(hosts);
  group
      ->add_option_function<int>(
          "--max-lag-ms", [&sockets](int milliseconds) { sockets.max_lag = milliseconds * 1ms; },
          "With --time-dilation, the clock waits for a thread that is this far behind; default: 6")
      ->check(CLI::Range(3, 100))
      ->needs(hosts);
  CLI::Option* merge = group
                           ->add_flag("--merge", arguments.is_merge,
                                      "Run nothing; build the report from --record-dir")
                           ->needs(hosts);
  group
      ->add_option("--lost-host", arguments.lost_hosts,
                   "A host that was destroyed and left no record")
      ->allow_extra_args(false)
      ->needs(merge);
}

}  // namespace

void add_bench_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<BenchArguments>();
  harness::RunOptions& run = arguments->options.run;
  CLI::App* command = app.add_subcommand("bench", "Run a scenario, and check every promise");
  command->add_option("scenario", arguments->scenario_path, "The scenario file")->required();
  command->add_option("--mode", arguments->mode_name, "Virtual time, or real time on real UDP")
      ->transform(CLI::IsMember({"sim", "sockets"}, CLI::ignore_case))
      ->required();
  command->add_option("--report", arguments->report_path,
                      "The JSON report; the HTML one is written beside it");
  command->add_option("--seed", run.seed, "Replaces the scenario's seed")
      ->check(CLI::NonNegativeNumber);
  command->add_option("--scale", run.scale, "Multiplies fog nodes, players and edge capacity")
      ->check(CLI::Range(1e-6, 100.0));
  command
      ->add_option("--bitrate-scale", run.bitrate_scale, "Multiplies every rate; packets stay full")
      ->check(CLI::Range(0.01, 1.0));
  command
      ->add_option("--time-dilation", run.time_dilation,
                   "With --mode sockets, every clock runs this many times slower")
      ->check(CLI::Range(1.0, 1000.0));
  command
      ->add_option("--start-dilation", arguments->options.sockets.start_dilation,
                   "The dilation up to time 0; it rises to --time-dilation at the last join")
      ->check(CLI::Range(1.0, 1000.0));
  command
      ->add_flag("--own-signature-checks", arguments->options.sockets.has_own_signature_checks,
                 "With --mode sockets, each player checks each signature even if threads are few")
      ->excludes("--time-dilation");
  command->add_option("--set", run.setting_assignments, "KEY=VALUE: overrides a system setting")
      ->allow_extra_args(false);
  command->add_option("--trace", run.trace_directory, "Writes the full record to this directory");
  command->add_option("--metrics", arguments->options.metrics_path,
                      "Writes the roles' metrics, once a second, to this JSON Lines file");
  command->add_option("--threads", run.thread_count, "Simulator or swarm threads; default: by load")
      ->check(CLI::Range(1, 256));
  command->add_option("--warm-up-s", arguments->warm_up_seconds, "From the launch to time 0")
      ->check(CLI::Range(2.0, 600.0))
      ->capture_default_str();
  command->add_flag_callback(
      "--payloads-off", [&run] { run.has_payloads = false; },
      "Measure only the control plane: players join, and receive no stream");
  command->add_flag("--quiet", arguments->is_quiet, "No progress line");
  add_distributed_options(*command, *arguments);
  command->callback([arguments, &exit_code] { exit_code = run_bench(*arguments); });
}

}  // namespace fogrelay::cli
