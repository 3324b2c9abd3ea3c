#include "load/test_cluster.h"

#include <fmt/format.h>

#include "apps/config/cluster_config.h"
#include "apps/launcher/key_directory.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::load {
namespace {

constexpr Duration start_timeout = 30s;

double to_mbps(Bitrate rate) { return static_cast<double>(rate.bits_per_second) / 1e6; }

StreamShape create_stream_shape(const Options& options) {
  if (!options.is_match_day) return {{Bitrate::from_mbps(options.stream_mbps)}};
  // That of scenarios/match-day.toml.
  StreamShape shape{.peak_ratio = 1.25, .keyframe_interval = 2s, .keyframe_ratio = 8};
  for (const double ratio : {1.0, 0.6, 0.3, 0.125})
    shape.rates.push_back(Bitrate::from_mbps(ratio * options.stream_mbps));
  return shape;
}

}  // namespace

TestCluster::TestCluster(const Options& options)
    : options_(options), directory_(options.work_directory / fmt::format("cluster-{}", getpid())) {
  launcher::generate_missing_keys(directory_);
  cluster_secret_ = launcher::read_key_file(directory_ / launcher::cluster_secret_file_name);
  token_policy_ = launcher::read_viewer_token_policy(directory_);
  ClusterInfo info = launcher::derive_public_keys(directory_);
  for (std::uint32_t id = 0; id < options.server_pair_count; ++id) {
    info.sites.push_back({.id = id,
                          .edge = options.get_server_address(ports_.get_port(2 * id)),
                          .scheduler = Address::from_ipv4(0x7f000001, ports_.get_port(2 * id + 1)),
                          .parent_id = id == 0 ? std::nullopt : std::optional{0U}});
  }
  for (const auto& [key, value] : options.settings) apply_setting(info.settings, key, value);
  posix::write_text_file(directory_ / "cluster.toml", config::format_cluster_info(info),
                         posix::FileAccess::owner_only);
  info_ = std::make_shared<const ClusterInfo>(std::move(info));
  processes_ = std::make_unique<launcher::ServiceSupervisor>(directory_);

  origin::OriginConfig config;
  config.cluster = info_;
  config.random_seed = generate_system_seed();
  config.keys = std::make_shared<KeyRing>(launcher::read_key_ring(directory_));
  config.get_wall_clock_offset = posix::get_wall_clock_offset;
  origin_ = std::make_unique<TestOrigin>(std::move(config), create_stream_shape(options),
                                         directory_ / "log");
}

TestCluster::~TestCluster() {
  processes_.reset();
  origin_.reset();
  std::error_code error;
  if (std::uncaught_exceptions() == 0) std::filesystem::remove_all(directory_, error);
}

pid_t TestCluster::start_edge(Bitrate egress_cap, std::size_t thread_count, std::uint32_t site_id) {
  return start_process(
      {"fogrelay", "edge", "--config"},
      fmt::format(
          "origins = [\"{}\"]\negress_mbps = {}\n{}{}\n{}", format_address(origin_->get_address()),
          to_mbps(egress_cap),
          thread_count <= 1 ? "" : fmt::format("send_thread_count = {}\n", thread_count - 1),
          fmt::join(options_.edge_config_lines, "\n"), format_server_config("edge", site_id)));
}

pid_t TestCluster::start_scheduler(std::uint32_t site_id) {
  return start_process({"fogrelay", "scheduler", "--config"},
                       format_server_config("scheduler", site_id));
}

pid_t TestCluster::start_fog(Bitrate upload_cap) {
  return start_process({"fogrelay-fog", "--config"},
                       fmt::format("token = \"{}\"\nupload_mbps = {}\nstate_directory = \"fog\"\n",
                                   create_token(PeerRole::fog, 1), to_mbps(upload_cap)));
}

pid_t TestCluster::start_player() {
  return start_process({"fogrelay-library-player"},
                       fmt::format("token = \"{}\"\n", create_token(PeerRole::viewer, 1)), false);
}

std::string TestCluster::create_token(PeerRole role, std::uint64_t id) const {
  if (role == PeerRole::server) return derive_server_token(cluster_secret_);
  if (role == PeerRole::fog) return issue_fog_token(cluster_secret_, id);
  return tokens::issue_viewer_token(token_policy_, std::to_string(id), posix::get_wall_time() + 1h);
}

ClientIdentity TestCluster::create_identity(PeerRole role, std::uint64_t id) const {
  Random random(generate_system_seed());
  return {role, create_token(role, id), info_->server_public_key, random, info_->origin_public_key};
}

Bytes TestCluster::create_lease(std::uint64_t id) const {
  return issue_lease(cluster_secret_,
                     {.viewer_id = derive_viewer_id(cluster_secret_, std::to_string(id)),
                      .expiry = posix::get_wall_time() + 1h,
                      .access_expiry = posix::get_wall_time() + 1h});
}

std::string TestCluster::format_server_config(const std::string& role,
                                              std::uint32_t site_id) const {
  return fmt::format(
      "site_id = {}\nstate_directory = \"{}-{}\"\ncluster_secret_file = \"{}\"\n"
      "[viewer_tokens]\nkey_file = \"{}\"\n",
      site_id, role, site_id, launcher::cluster_secret_file_name,
      launcher::viewer_token_secret_file_name);
}

pid_t TestCluster::start_process(std::vector<std::string> arguments, const std::string& config,
                                 bool reports_readiness) {
  const std::string name = fmt::format("process-{}", processes_->get_processes().size());
  const std::filesystem::path path = directory_ / (name + ".toml");
  posix::write_text_file(path, "cluster_file = \"cluster.toml\"\n" + config,
                         posix::FileAccess::owner_only);
  arguments[0] = options_.program_directory / arguments[0];
  arguments.push_back(path);
  processes_->start_process(
      {.name = name, .arguments = std::move(arguments), .reports_readiness = reports_readiness});
  if (!processes_->wait_until_ready(start_timeout)) throw std::runtime_error("interrupted");
  return processes_->get_processes().back().pid;
}

}  // namespace fogrelay::load
