// `fogrelay status`: the audience, the supply and the health of every server.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "admin/cluster_summary.h"
#include "cli/operator_options.h"

namespace fogrelay {
namespace {

struct StatusOptions {
  std::filesystem::path config_path;
  bool is_json = false;
};

std::string describe_load(const ServerStatus& status) {
  if (status.name.role == Role::edge) {
    if (status.get_metric("edge_origin_current") == 0) {
      return fmt::format("{:.0f} admitted, not current with an active origin",
                         status.get_metric("edge_players_admitted"));
    }
    return fmt::format("{:.0f} admitted, {:.0f} waiting, {:.0f} feeds, {:.1f} of {:.1f} Mbps spare",
                       status.get_metric("edge_players_admitted"),
                       status.get_metric("edge_players_waiting"),
                       status.get_metric("edge_fog_feeds"),
                       status.get_metric("edge_spare_bytes_per_second") * 8e-6,
                       status.get_metric("edge_egress_cap_bytes_per_second") * 8e-6);
  }
  if (status.name.role == Role::scheduler) {
    return fmt::format(
        "{:.0f} fog nodes, {:.0f} of {:.0f} slots needed", status.get_metric("scheduler_fog_nodes"),
        status.get_metric("scheduler_slots_needed"), status.get_metric("scheduler_slots"));
  }
  return fmt::format("{}, input {:.1f} of {:.1f} Mbps declared{}",
                     status.is_active ? "active" : "standby", get_input_rate(status) / 1e6,
                     status.get_metric("origin_declared_mean_bytes_per_second") * 8e-6,
                     status.get_metric("origin_etcd_failing") > 0 ? ", CANNOT READ etcd" : "");
}

std::string describe_stream(const ClusterSummary& summary) {
  if (summary.input_rate == 0) return "STOPPED: no active origin receives input";
  return fmt::format("{:.1f} Mbps{}", summary.input_rate / 1e6,
                     summary.is_above_declared_rate ? ", ABOVE the declared rate" : "");
}

void print_status(const std::vector<ServerReply>& replies) {
  const ClusterSummary summary = summarize_cluster(replies);
  fmt::print("Stream    {}\n", describe_stream(summary));
  fmt::print("Viewers   {:.0f} playing, {:.0f} waiting, {:.0f} starved\n", summary.playing_count,
             summary.waiting_count, summary.starved_count);
  fmt::print("Delay     {:.0f} ms at p99 on the worst edge\n", summary.delay_p99_seconds * 1000);
  fmt::print("Chunks    {:.0f} played, {:.0f} skipped\n", summary.played_chunk_count,
             summary.skipped_chunk_count);
  fmt::print("Fog       {:.0f}% of stripes, from {:.0f} nodes ({:.0f} demoted, {:.0f} banned)\n",
             summary.fog_share * 100, summary.fog_node_count, summary.demoted_node_count,
             summary.banned_node_count);
  fmt::print("Reserve   {:.1f} Mbps spare, {:.1f} Mbps needed\n", summary.spare_egress / 1e6,
             summary.reserve_needed / 1e6);
  for (const std::string& note : summary.control_notes) fmt::print("Control   {}\n", note);
  fmt::print("\n");
  for (const ServerReply& reply : replies) {
    fmt::print("{:<14} {:<22} {:<12} {}\n", format_server_name(reply.endpoint.name),
               format_address(reply.endpoint.address), get_health_name(get_health(reply)),
               reply.status ? describe_load(*reply.status) : reply.error);
  }
}

int run_status(const StatusOptions& options) {
  const OperatorConfig config = read_operator_config(ConfigTable::read_file(options.config_path));
  const auto replies = fetch_statuses(config.endpoints, admin_request_timeout);
  if (options.is_json) {
    fmt::print("{}\n", describe_cluster(replies).dump(2));
  } else {
    print_status(replies);
  }
  std::fflush(stdout);
  return print_failures(replies) == 0 ? 0 : 1;
}

}  // namespace

void add_status_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App* command = app.add_subcommand(
      "status", "Show the audience and every server's health; exit with 1 if one does not answer");
  add_operator_config_option(*command, options->config_path);
  command->add_flag("--json", options->is_json, "Print JSON, with every metric");
  command->callback([options, &exit_code] { exit_code = run_status(*options); });
}

}  // namespace fogrelay
