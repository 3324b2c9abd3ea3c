// Runs one benchmark and prints its figures as JSON. benchmarks/run_benchmarks.py runs them all.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "drivers/webrtc/simd/simd_aead.h"
#include "load/client_namespace.h"
#include "load/options.h"

namespace fogrelay::load {
namespace {

const std::map<std::string, Json (*)(const Options&)> benchmarks{
    {"edge", run_edge_benchmark},
    {"rate_cap", run_rate_cap_benchmark},
    {"handshake", run_handshake_benchmark},
    {"kickoff", run_kickoff_benchmark},
    {"site", run_site_benchmark},
    {"fog", run_fog_benchmark},
    {"player", run_player_benchmark},
    {"scheduler", run_scheduler_benchmark},
    {"origin", run_origin_benchmark},
    {"http", run_http_benchmark},
    {"rtmp", run_rtmp_benchmark},
    {"send_floor", run_send_floor_benchmark},
    {"large_site", run_large_site_benchmark},
    {"half_cpu", run_half_cpu_benchmark},
    {"requests", run_requests_benchmark}};

int run_program(int argument_count, char** arguments) {
  set_aead(webrtc::select_fastest_aead());
  Options options;
  options.program_directory = std::filesystem::canonical("/proc/self/exe").parent_path();
  options.work_directory = options.program_directory.parent_path() / "benchmark-files";
  std::string name;
  CLI::App app{"Load generator for fogrelay's roles and their peers"};
  app.option_defaults()->always_capture_default();
  app.add_option("benchmark", name)->required()->check(CLI::IsMember(benchmarks));
  app.add_option("--program-directory", options.program_directory, "Holds the measured programs");
  app.add_option("--work-directory", options.work_directory, "For keys, logs and the origin's log");
  app.add_option("--set", options.settings, "A system setting and its value");
  app.add_option("--edge-config", options.edge_config_lines, "A further line of the edge's file");
  app.add_option("--seconds", options.seconds, "Measured time")->check(CLI::Range(1, 120));
  app.add_option("--stream-mbps", options.stream_mbps)->check(CLI::Range(1, 40));
  app.add_option("--client-count", options.client_count, "Players, connections or edges");
  app.add_option("--fog-count", options.fog_count);
  app.add_option("--server-thread-count", options.server_thread_count,
                 "The edge's threads and cores")
      ->check(CLI::Range(1, 256));
  app.add_option("--server-pair-count", options.server_pair_count,
                 "The edges, and the schedulers, of `large_site`")
      ->check(CLI::Range(1, 64));
  app.add_option("--client-thread-count", options.client_thread_count)->check(CLI::Range(1, 256));
  app.add_option("--join-rate", options.join_rate, "Joins per second")->check(CLI::PositiveNumber);
  app.add_option("--match-day", options.is_match_day,
                 "`site`, `half_cpu` and `requests` have match day's ladder, stripes and repairs");
  app.add_option("--repair-rates", options.repair_rates,
                 "The steps of `requests`, in requests per player and second")
      ->delimiter(',')
      ->check(CLI::Range(0.0, 30.0));
  app.add_option("--receive-offload", options.has_receive_offload, "Clients use UDP GRO");
  app.add_option("--tls", options.uses_tls);
  app.add_option("--webrtc", options.uses_webrtc,
                 "The clients of `fog`, `edge`, `kickoff` or `site` are browsers");
  app.add_option("--browser-percent", options.browser_percent, "Limits --webrtc to this share")
      ->check(CLI::Range(0, 100));
  app.add_option("--server-ip", options.server_ip, "The address of the edge or of the web server")
      ->check(CLI::ValidIPV4);
  app.add_option("--client-namespace", options.client_namespace,
                 "The clients' network namespace, in which 198.18.0.0/15 must be local")
      ->check(CLI::ExistingFile);
  app.add_option("--port", options.port, "The peer's port");
  app.add_option("--pid", options.pid, "The peer's worker process");
  CLI11_PARSE(app, argument_count, arguments);
  options.program_directory = std::filesystem::absolute(options.program_directory);
  options.work_directory = std::filesystem::absolute(options.work_directory);

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  std::signal(SIGPIPE, SIG_IGN);
  set_client_namespace(options.client_namespace);
  fmt::print("{}\n", benchmarks.at(name)(options).dump());
  return 0;
}

}  // namespace
}  // namespace fogrelay::load

int main(int argument_count, char** arguments) {
  try {
    return fogrelay::load::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "fogrelay-load: %s\n", error.what());
    return 1;
  }
}
