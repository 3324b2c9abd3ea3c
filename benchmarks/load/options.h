// The command line of fogrelay-load, and its benchmarks. Each uses the options that apply to it.
#pragma once

#include <arpa/inet.h>

#include <filesystem>

#include "base/address.h"
#include "load/measurement.h"

namespace fogrelay::load {

struct Options {
  std::filesystem::path program_directory;
  std::filesystem::path work_directory;
  std::vector<std::pair<std::string, std::string>> settings;
  std::vector<std::string> edge_config_lines;
  double seconds = 5;
  double stream_mbps = 4;
  std::size_t client_count = 0;
  std::size_t fog_count = 0;
  std::size_t server_thread_count = 1;
  std::size_t server_pair_count = 1;  // Each is one edge and one scheduler of the same site.
  std::size_t client_thread_count = 2;
  double join_rate = 5000;
  bool is_match_day = false;
  std::vector<double> repair_rates;  // Per player and second, one for each step.
  bool has_receive_offload = true;
  bool uses_tls = false;
  bool uses_webrtc = false;
  std::size_t browser_percent = 100;  // Of the players, if uses_webrtc is set.
  std::string server_ip = "127.0.0.1";
  std::filesystem::path client_namespace;  // Empty: the clients are on loopback.
  std::uint16_t port = 0;                  // Of a peer that is already running.
  pid_t pid = 0;

  [[nodiscard]] Duration get_duration() const { return from_seconds(seconds); }
  [[nodiscard]] Address get_server_address(std::uint16_t server_port) const {
    return Address::from_ipv4(ntohl(inet_addr(server_ip.c_str())), server_port);
  }
};

[[nodiscard]] Json run_edge_benchmark(const Options& options);
[[nodiscard]] Json run_handshake_benchmark(const Options& options);
[[nodiscard]] Json run_kickoff_benchmark(const Options& options);
[[nodiscard]] Json run_rate_cap_benchmark(const Options& options);
[[nodiscard]] Json run_site_benchmark(const Options& options);
[[nodiscard]] Json run_large_site_benchmark(const Options& options);
[[nodiscard]] Json run_requests_benchmark(const Options& options);
[[nodiscard]] Json run_half_cpu_benchmark(const Options& options);
[[nodiscard]] Json run_fog_benchmark(const Options& options);
[[nodiscard]] Json run_send_floor_benchmark(const Options& options);
[[nodiscard]] Json run_player_benchmark(const Options& options);
[[nodiscard]] Json run_scheduler_benchmark(const Options& options);
[[nodiscard]] Json run_origin_benchmark(const Options& options);
[[nodiscard]] Json run_http_benchmark(const Options& options);
[[nodiscard]] Json run_rtmp_benchmark(const Options& options);

}  // namespace fogrelay::load
